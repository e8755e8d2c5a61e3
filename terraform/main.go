// This is Palisade's provider for Terraform and OpenTofu. It is a module of its own, so that the plugin framework stays out of the product.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"github.com/hashicorp/terraform-plugin-framework/datasource"
	"github.com/hashicorp/terraform-plugin-framework/provider"
	"github.com/hashicorp/terraform-plugin-framework/provider/schema"
	"github.com/hashicorp/terraform-plugin-framework/providerserver"
	"github.com/hashicorp/terraform-plugin-framework/resource"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"github.com/hashicorp/terraform-plugin-go/tfprotov6"
	"github.com/hashicorp/terraform-plugin-go/tfprotov6/tf6server"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/release"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

// address is the provider's source. Its domain is reserved, so no registry can ever answer for it.
const address = "palisade.internal/palisade/palisade"

// retryFor outlasts a restart of every controller. A write that is given up on may be left in doubt.
const retryFor = 2 * time.Minute

func main() {
	p := palisade{resourceTypes()}
	if err := tf6server.Serve(address, func() tfprotov6.ProviderServer { return loadWatcher{providerserver.NewProtocol6(p)(), p.types} }); err != nil {
		log.Fatal(err)
	}
}

type palisade struct{ types map[string]resourceType }

type settings struct {
	Config types.String `tfsdk:"config"`
	Tenant types.String `tfsdk:"tenant"`
	Token  types.String `tfsdk:"token"`
}

func (palisade) Metadata(_ context.Context, _ provider.MetadataRequest, out *provider.MetadataResponse) {
	out.TypeName, out.Version = "palisade", release.Number
}

func (palisade) Schema(_ context.Context, _ provider.SchemaRequest, out *provider.SchemaResponse) {
	out.Schema.Attributes = map[string]schema.Attribute{
		"config": schema.StringAttribute{Optional: true, Description: "The config file. Default: the one that the CLI would use."},
		"tenant": schema.StringAttribute{Optional: true, Description: "The tenant, with an operator's token. Default: $PALISADE_TENANT."},
		"token":  schema.StringAttribute{Optional: true, Sensitive: true, Description: "Default: $PALISADE_TOKEN, or else the file's."},
	}
}

func (palisade) Configure(ctx context.Context, in provider.ConfigureRequest, out *provider.ConfigureResponse) {
	var s settings
	out.Diagnostics = in.Config.Get(ctx, &s)
	if out.Diagnostics.HasError() {
		return
	}
	tenant, err := s.connect(ctx)
	if err == nil {
		err = warnOfRetired(ctx, &call{connection: tenant, diagnostics: &out.Diagnostics})
	}
	report(&out.Diagnostics, "Cannot use the cluster", err)
	out.ResourceData, out.DataSourceData = tenant, tenant
}

// connection is what the provider gives its resources.
type connection struct {
	*client.TenantClient
	cluster *client.Client
	// tenant tells the tenant from any other. Its id would not: every cluster issues the same ones.
	tenant string
	// datedTenant has the forms of that in earlier releases' states.
	datedTenant []string
	// token says whose idempotency keys it has: operators have their own, and a read-only token has none.
	token               *client.Token
	groupNames, vmNames newNames
	listNames           newNames
	quota               client.Quota
	sets                setsSeen
	deletedSets         deletedSets
	outgoingRules       outgoingRules
	planLog             planLog
	newObjects          newObjects
	// policyMembers says, by a group's id, whether a policy has its members. Only refreshes use it.
	policyMembers sync.Map
	replacements  replacements
	retirements   retirements
}

func (s settings) connect(ctx context.Context) (*connection, error) {
	for _, value := range []types.String{s.Config, s.Tenant, s.Token} {
		if !value.IsNull() && value.ValueString() == "" { // the default could be another cluster or tenant
			return nil, errors.New("a setting of the provider is empty, or not known until the apply: give its value, or leave it out")
		}
	}
	a, err := access.LoadForUser(cmp.Or(s.Config.ValueString(), access.DefaultPath()))
	if err != nil {
		return nil, err
	}
	c, err := a.WithToken(cmp.Or(s.Token.ValueString(), a.Token)).Client()
	if err != nil {
		return nil, err
	}
	// A tenant that is missing must fail here. Later it would make every resource seem deleted.
	tenant, err := c.Tenant(cmp.Or(client.TenantID(s.Tenant.ValueString()), client.TenantID(os.Getenv("PALISADE_TENANT")), client.Self)).Get(ctx)
	if err != nil {
		return nil, err
	}
	token, err := c.WhoAmI(ctx)
	if err != nil {
		return nil, err
	}
	c = c.WithRetryFor(retryFor)
	identity := fmt.Sprintf("%s (%s, mark %s)", tenant.Name, tenant.ID, tenant.Mark)
	made := &connection{
		TenantClient: c.Tenant(tenant.ID), cluster: c, tenant: identity, datedTenant: datedIdentities(tenant), token: token, quota: tenant.Quota,
		groupNames: newNamesOf(identity, "group"), vmNames: newNamesOf(identity, "vm"), deletedSets: deletedSets{runFolderOf(identity, "set")},
		listNames:     newNamesOf(identity, "address list"),
		outgoingRules: outgoingRules{runFolderOf(identity, "outgoing rules")},
		planLog:       planLog{runFolder: runFolderOf(identity, "plan")},
		newObjects:    newObjectsOf(identity),
		replacements:  replacements{runFolderOf(identity, "replacement")}, retirements: retirements{vmMarks{runFolderOf(identity, "retirement")}},
	}
	return made, made.readClock(ctx)
}

func (palisade) DataSources(context.Context) []func() datasource.DataSource {
	return []func() datasource.DataSource{func() datasource.DataSource { return new(zones) }}
}

func (p palisade) Resources(context.Context) (all []func() resource.Resource) {
	for _, t := range p.types {
		all = append(all, t.instance)
	}
	return all
}

// resourceTypes are by their names in a configuration.
func resourceTypes() map[string]resourceType {
	byName := map[string]resourceType{}
	for _, t := range []resourceType{
		newResource[group]("group"), newResource[ruleSet]("rules"), newResource[vm]("vm"), newResource[floatingAddress]("floating_address"),
		newResource[snapshot]("snapshot"), newResource[vmLimits]("vm_limits"), newResource[addressList]("address_list"), newResource[ownRange]("range"),
		newResource[groupPolicy]("policy"), &blocklistResource{*newResource[blocklist]("blocklist")}, newResource[formerBlocks]("blocks"),
	} {
		byName[t.typeName()] = t
	}
	return byName
}
