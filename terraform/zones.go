package main

import (
	"context"

	"github.com/hashicorp/terraform-plugin-framework/datasource"
	"github.com/hashicorp/terraform-plugin-framework/datasource/schema"
	"github.com/hashicorp/terraform-plugin-framework/path"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
)

// zones is the data source palisade_zones.
type zones struct{ *connection }

func (*zones) Metadata(_ context.Context, in datasource.MetadataRequest, out *datasource.MetadataResponse) {
	out.TypeName = in.ProviderTypeName + "_zones"
}

func (*zones) Schema(_ context.Context, _ datasource.SchemaRequest, out *datasource.SchemaResponse) {
	out.Schema.Attributes = map[string]schema.Attribute{
		// It is a set and not a list, since a new zone would shift a list's indexes, and so replace the VMs that use them.
		"names": schema.SetAttribute{ElementType: types.StringType, Computed: true, Description: "Every zone that has a host, even while it is down."},
	}
}

func (z *zones) Configure(_ context.Context, in datasource.ConfigureRequest, _ *datasource.ConfigureResponse) {
	z.connection, _ = in.ProviderData.(*connection) // nil during validation
}

func (z *zones) Read(ctx context.Context, _ datasource.ReadRequest, out *datasource.ReadResponse) {
	all, err := client.All(z.cluster.Zones(ctx))
	report(&out.Diagnostics, "Cannot list the zones", err)
	var names []string
	for _, zone := range all {
		names = append(names, zone.Name)
	}
	out.Diagnostics.Append(out.State.SetAttribute(ctx, path.Root("names"), setOf(names))...)
}
