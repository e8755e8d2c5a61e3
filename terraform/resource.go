package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-framework/path"
	"github.com/hashicorp/terraform-plugin-framework/resource"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/planmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/stringplanmodifier"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// model is a resource's attributes. Each write is one change, and returns when that is enforced.
type model[M any] interface {
	*M
	schema() schema.Schema
	// create says whether the object now exists, which it may do in spite of an error.
	create(context.Context, *client.TenantClient) (exists bool, _ error)
	// read keeps the user's spelling of whatever has not changed. After an import, only the id is set.
	read(context.Context, *client.TenantClient) error
	update(_ context.Context, _ *client.TenantClient, was *M) error
	delete(context.Context, *client.TenantClient) error
}

// managed makes a resource of a model.
type managed[M any, P model[M]] struct {
	name string
	*connection
}

func newResource[M any, P model[M]](name string) func() resource.Resource {
	return func() resource.Resource { return &managed[M, P]{name: name} }
}

func (r *managed[M, P]) Metadata(_ context.Context, in resource.MetadataRequest, out *resource.MetadataResponse) {
	out.TypeName = in.ProviderTypeName + "_" + r.name
}

func (r *managed[M, P]) Schema(_ context.Context, _ resource.SchemaRequest, out *resource.SchemaResponse) {
	out.Schema = P(new(M)).schema()
}

func (r *managed[M, P]) Configure(_ context.Context, in resource.ConfigureRequest, _ *resource.ConfigureResponse) {
	r.connection, _ = in.ProviderData.(*connection) // nil during validation
}

func (r *managed[M, P]) Create(ctx context.Context, in resource.CreateRequest, out *resource.CreateResponse) {
	var m M
	if out.Diagnostics = in.Plan.Get(ctx, &m); out.Diagnostics.HasError() {
		return
	}
	exists, err := P(&m).create(ctx, r.tenant)
	if exists {
		out.Diagnostics = append(out.State.Set(ctx, &m), r.claim(ctx, out.Private)...)
	}
	report(&out.Diagnostics, "Cannot create palisade_"+r.name, err)
}

func (r *managed[M, P]) Read(ctx context.Context, in resource.ReadRequest, out *resource.ReadResponse) {
	var m M
	if out.Diagnostics = append(in.State.Get(ctx, &m), r.claim(ctx, out.Private)...); out.Diagnostics.HasError() {
		return
	}
	if err := P(&m).read(ctx, r.tenant); isMissing(err) {
		out.State.RemoveResource(ctx)
	} else if report(&out.Diagnostics, "Cannot read palisade_"+r.name, err); err == nil {
		out.Diagnostics = out.State.Set(ctx, &m)
	}
}

func (r *managed[M, P]) Update(ctx context.Context, in resource.UpdateRequest, out *resource.UpdateResponse) {
	var was, m M
	if out.Diagnostics = slices.Concat(in.State.Get(ctx, &was), in.Plan.Get(ctx, &m), r.claim(ctx, out.Private)); out.Diagnostics.HasError() {
		return
	}
	err := P(&m).update(ctx, r.tenant, &was)
	if report(&out.Diagnostics, "Cannot update palisade_"+r.name, err); err == nil {
		out.Diagnostics = out.State.Set(ctx, &m)
	}
}

func (r *managed[M, P]) Delete(ctx context.Context, in resource.DeleteRequest, out *resource.DeleteResponse) {
	var m M
	if out.Diagnostics = append(in.State.Get(ctx, &m), r.claim(ctx, out.Private)...); out.Diagnostics.HasError() {
		return
	}
	if err := P(&m).delete(ctx, r.tenant); !isMissing(err) {
		report(&out.Diagnostics, "Cannot delete palisade_"+r.name, err)
	}
}

// ownerKey holds, in a resource's private state, the connection.owner that it was created or imported under.
const ownerKey = "owner"

type privateState interface {
	GetKey(ctx context.Context, key string) ([]byte, diag.Diagnostics)
	SetKey(ctx context.Context, key string, value []byte) diag.Diagnostics
}

// claim refuses a resource of another tenant or cluster. There it would seem deleted, or its id would be some other object's.
func (r *managed[M, P]) claim(ctx context.Context, private privateState) diag.Diagnostics {
	was, diagnostics := private.GetKey(ctx, ownerKey)
	now, _ := json.Marshal(r.owner) // strings always encode
	if was != nil && !slices.Equal(was, now) {
		diagnostics.AddError("This state is another tenant's", fmt.Sprintf("The resource belongs to tenant %s, and the provider acts for %s. "+
			"Check the config file and the token. If that tenant is gone, remove the resource from the state.", was, now))
		return diagnostics
	}
	return append(diagnostics, private.SetKey(ctx, ownerKey, now)...)
}

// importedKey marks, in a resource's private state, that this provider did not create it.
const importedKey = "imported"

func (r *managed[M, P]) ImportState(ctx context.Context, in resource.ImportStateRequest, out *resource.ImportStateResponse) {
	resource.ImportStatePassthroughID(ctx, path.Root("id"), in, out)
	out.Diagnostics.Append(out.Private.SetKey(ctx, importedKey, []byte("true"))...)
}

func isMissing(err error) bool { return client.CodeOf(err) == client.CodeNotFound }

func report(diagnostics *diag.Diagnostics, summary string, err error) {
	if e, ok := errors.AsType[*client.Error](err); ok {
		detail := strings.Replace(err.Error(), e.Error(), e.Message, 1) // the field is the API's, which the user did not write
		if e.InDoubt {
			detail += "\n\nThe change may yet be made. If it creates something, look for that and import it."
		}
		diagnostics.AddError(summary, detail)
	} else if err != nil {
		diagnostics.AddError(summary, err.Error())
	}
}

// constant is an attribute that the cluster chooses once.
func constant(description string) schema.StringAttribute {
	return schema.StringAttribute{Computed: true, Description: description, PlanModifiers: []planmodifier.String{stringplanmodifier.UseStateForUnknown()}}
}

// text is what the cluster holds, as the user wrote it if the cluster only trimmed that.
func text(written types.String, held string) types.String {
	if strings.TrimSpace(written.ValueString()) == held {
		return written
	}
	if held == "" {
		return types.StringNull()
	}
	return types.StringValue(held)
}

// names reports whether a reference, which may be an id or a name in any case, is to that object.
func names[ID ~string](ref string, id ID, name string) bool {
	return fold.Text(ref) == string(id) || fold.Text(ref) == fold.Text(name)
}

const defaultGroup = "default"

// groupReference is how a group that the user did not name is written. The default group has no resource to take an id from.
func groupReference(id client.GroupID, name string) string {
	if name == defaultGroup {
		return name
	}
	return string(id)
}
