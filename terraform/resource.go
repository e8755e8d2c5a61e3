package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-framework/path"
	"github.com/hashicorp/terraform-plugin-framework/resource"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/planmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/stringplanmodifier"
	"github.com/hashicorp/terraform-plugin-framework/tfsdk"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"github.com/hashicorp/terraform-plugin-go/tfprotov6"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// common is the attributes that every resource has.
type common struct {
	ID types.String `tfsdk:"id"`
	// Tenant is set by the plan, so that Terraform refuses to apply a saved one elsewhere.
	Tenant types.String `tfsdk:"tenant"`
	// ReferencesPin is set by the plan, so that Terraform refuses to apply it if an unknown id was wrongly taken for a new one.
	ReferencesPin types.Int64 `tfsdk:"references_pin"`
}

func (c *common) shared() *common { return c }

func (c *common) isUnanswered() bool { return strings.HasPrefix(c.ID.ValueString(), unanswered) }

// model is a resource's attributes. Each write is one change, and returns when that is enforced.
type model[M any] interface {
	*M
	shared() *common
	schema() schema.Schema
	// plan is called on what Terraform proposes, in which values may be unknown. It refuses what the apply could not do,
	// and makes unknown whatever the apply must work out. For a create, and the second half of a replacement, was is nil.
	plan(_ context.Context, _ *planning, was *M) error
	// create leaves the id unknown only if it certainly made nothing.
	create(context.Context, *call) error
	// read keeps the user's spelling of whatever has not changed. After an import, only the id is set.
	read(context.Context, *call) error
	// update asks only for what differs from was, which stays the state if it fails.
	update(_ context.Context, _ *call, was *M) error
	delete(context.Context, *call) error
}

// call is one request of Terraform's.
type call struct {
	*connection
	diagnostics *diag.Diagnostics
	// successor is set for the destroy that begins a replacement. It is the note that the plan of the create left.
	successor []byte
	// private is set for an update, and while a resource is loaded.
	private privateState
}

func (c *call) warn(summary, format string, args ...any) {
	c.diagnostics.AddWarning(summary, fmt.Sprintf(format, args...))
}

// planning is a call that plans a resource.
type planning struct {
	*call
	config tfsdk.Config
	// changes says that the configuration differs from the state.
	changes bool
	// replacing lists the attributes whose change replaces the resource.
	replacing path.Paths
	// replaces is the id of the object that a create takes the place of. It is empty for a tainted one, of which Terraform says nothing.
	replaces string
}

// replacesKey holds an object's id in a plan's private state. Terraform plans a replacement twice, as an update and then as a create,
// and passes only that state from one to the other.
const replacesKey = "replaces"

// successorKey holds a note in the private state of a create's plan. If a destroy is to come before that create, Terraform passes it the same state.
const successorKey = "successor"

// succeeding is a model whose destroy needs to know of the create that will follow it.
type succeeding interface {
	noteForPredecessor(context.Context, *planning) ([]byte, error)
}

// deletePlanner is a model that has a part in the plan of its destroy.
type deletePlanner interface {
	planDelete(context.Context, *call) error
}

var _ = []deletePlanner{(*vm)(nil), (*group)(nil), (*ruleSet)(nil), (*groupPolicy)(nil), (*blocklist)(nil), (*formerBlocks)(nil)}

// renamedByUpdate is a model whose update changes its id. After one that has failed, it finds out which id it has.
type renamedByUpdate interface {
	settleID(context.Context, *call) error
}

var _ renamedByUpdate = (*ownRange)(nil)

// neverReplaced is a model that an update can take anywhere, while a destroy and a create would pass through a state that neither configuration has.
// Its refresh finds whatever a write has done.
type neverReplaced interface{ isNeverReplaced() }

var errNeverReplaced = errors.New("this resource is never replaced, since that would take two changes, and an update does all that it could: " +
	"leave out -replace and replace_triggered_by, and untaint it if it is tainted")

func (*managed[M, P]) isNeverReplaced() bool {
	_, is := any(new(M)).(neverReplaced)
	return is
}

func (p *planning) replaceIf(differs bool, attribute string) {
	if differs {
		p.replacing.Append(path.Root(attribute))
	}
}

// managed makes a resource of a model.
type managed[M any, P model[M]] struct {
	name string
	*connection
	unplanned *unplanned
}

// resourceType is a managed model.
type resourceType interface {
	typeName() string
	// instance is for one call, which configures it.
	instance() resource.Resource
	noteLoaded(context.Context, *tfprotov6.DynamicValue) error
}

func newResource[M any, P model[M]](name string) *managed[M, P] {
	return &managed[M, P]{name: name, unplanned: new(unplanned)}
}

func (r *managed[M, P]) instance() resource.Resource { return new(*r) }

func (r *managed[M, P]) typeName() string { return "palisade_" + r.name }

func (r *managed[M, P]) Metadata(_ context.Context, _ resource.MetadataRequest, out *resource.MetadataResponse) {
	out.TypeName = r.typeName()
}

func (r *managed[M, P]) Schema(_ context.Context, _ resource.SchemaRequest, out *resource.SchemaResponse) {
	out.Schema = schemaOf[M, P]()
}

func schemaOf[M any, P model[M]]() schema.Schema {
	s := P(new(M)).schema()
	s.Attributes["tenant"] = schema.StringAttribute{Computed: true, Description: "The only tenant that may apply the plan or use the state."}
	s.Attributes["references_pin"] = schema.Int64Attribute{
		Computed: true, Description: "A number that stops an apply if a group or a VM that its plan took for a new one is not.",
	}
	return s
}

func (r *managed[M, P]) Configure(_ context.Context, in resource.ConfigureRequest, _ *resource.ConfigureResponse) {
	r.connection, _ = in.ProviderData.(*connection) // nil during validation
}

func (r *managed[M, P]) ModifyPlan(ctx context.Context, in resource.ModifyPlanRequest, out *resource.ModifyPlanResponse) {
	if r.connection == nil {
		return
	}
	defer r.planLog.noteCall()()
	var was *M
	if !in.State.Raw.IsNull() {
		was = new(M)
		// A destroy that failed has left its note in the state.
		out.Diagnostics = append(in.State.Get(ctx, was), out.Private.SetKey(ctx, successorKey, nil)...)
		r.unplanned.remove(stepsOf(nil, was, ""))
	}
	if was != nil && r.isNeverReplaced() && privateText(ctx, in.Private, unansweredKey, &out.Diagnostics) != "" {
		out.Diagnostics.AddError("This resource's last change got no answer", "Only a refresh can tell what it did, so leave out -refresh=false.")
	}
	c := &call{connection: r.connection, diagnostics: &out.Diagnostics}
	if in.Plan.Raw.IsNull() {
		if m, ok := any(was).(deletePlanner); ok && was != nil {
			report(&out.Diagnostics, "Cannot plan palisade_"+r.name, m.planDelete(ctx, c))
		}
		if was != nil {
			r.judge(ctx, c, was, destroyed, stepsOf(nil, was, ""))
		}
		return
	}
	if was != nil && P(was).shared().isUnanswered() {
		out.Diagnostics.AddError("This resource's create got no answer", "Taint it again, and the next apply settles that.")
	}
	var m M
	out.Diagnostics.Append(in.Plan.Get(ctx, &m)...)
	if out.Diagnostics.HasError() {
		return
	}
	p := &planning{call: c, config: in.Config, changes: !in.Plan.Raw.Equal(in.State.Raw)}
	if was != nil {
		out.Diagnostics.Append(out.Private.SetKey(ctx, replacesKey, []byte(strconv.Quote(P(was).shared().ID.ValueString())))...)
	} else {
		p.replaces = privateText(ctx, in.Private, replacesKey, &out.Diagnostics)
	}
	report(&out.Diagnostics, "Cannot plan palisade_"+r.name, P(&m).plan(ctx, p, was))
	if next, ok := any(&m).(succeeding); ok && was == nil {
		note, err := next.noteForPredecessor(ctx, p)
		report(&out.Diagnostics, "Cannot plan palisade_"+r.name, err)
		out.Diagnostics.Append(out.Private.SetKey(ctx, successorKey, note)...)
	}
	if was == nil && r.isNeverReplaced() {
		out.Diagnostics.Append(out.Private.SetKey(ctx, successorKey, []byte("true"))...)
	}
	out.Diagnostics.Append(out.Plan.Set(ctx, &m)...)
	out.RequiresReplace = p.replacing
	if !out.Plan.Raw.Equal(in.State.Raw) {
		out.Diagnostics.Append(out.Plan.SetAttribute(ctx, path.Root("tenant"), r.tenant)...)
		report(&out.Diagnostics, "Cannot plan palisade_"+r.name, r.newObjects.notePlanned(&m))
		P(&m).shared().ReferencesPin = pinReferences[M, P](r.newObjects, &m, was)
		out.Diagnostics.Append(out.Plan.SetAttribute(ctx, path.Root("references_pin"), P(&m).shared().ReferencesPin)...)
		r.planStep(ctx, c, &m, was, p.replaces)
	} else {
		r.judge(ctx, c, was, unchanged, r.unplanned.retract(stepsOf(nil, was, "")))
	}
}

// planStep follows the plan of a create or an update.
func (r *managed[M, P]) planStep(ctx context.Context, c *call, m, was *M, replaces string) {
	if c.diagnostics.HasError() {
		return
	}
	steps := stepsOf(m, was, replaces)
	for i := range steps {
		steps[i].Unpinned = P(m).shared().ReferencesPin.IsUnknown()
	}
	if was == nil && replaces == "" {
		steps = append(steps, r.unplanned.takeTainted(ctx)...)
	}
	r.judge(ctx, c, was, changed, steps)
}

// judge ends the plan of any resource. For a create, was is nil.
func (r *managed[M, P]) judge(ctx context.Context, c *call, was *M, f fate, steps []step) {
	if was != nil {
		for _, s := range stepsOf(nil, was, "") {
			empty, err := r.planLog.notePlan(s.Resource, f)
			report(c.diagnostics, "Cannot plan palisade_"+r.name, err)
			steps = append(steps, empty...)
		}
	}
	if !c.diagnostics.HasError() {
		report(c.diagnostics, "Cannot plan palisade_"+r.name, checkForLeak(ctx, c, steps))
	}
}

func (r *managed[M, P]) Create(ctx context.Context, in resource.CreateRequest, out *resource.CreateResponse) {
	var m M
	out.Diagnostics = in.Plan.Get(ctx, &m)
	if out.Diagnostics.HasError() {
		return
	}
	err := P(&m).create(ctx, &call{connection: r.connection, diagnostics: &out.Diagnostics})
	if !P(&m).shared().ID.IsUnknown() {
		out.Diagnostics.Append(append(out.State.Set(ctx, &m), noteUnanswered(ctx, out.Private, err)...)...)
	}
	// An error would taint it. The apply fails all the same, since it is being stopped.
	if err != nil && ctx.Err() != nil && r.isNeverReplaced() && mayBeMade(err) {
		out.Diagnostics.AddWarning("The create of a palisade_"+r.name+" was interrupted", "It may not be in force. Apply again to finish it.")
		return
	}
	report(&out.Diagnostics, "Cannot create palisade_"+r.name, err)
}

func (r *managed[M, P]) Read(ctx context.Context, in resource.ReadRequest, out *resource.ReadResponse) {
	defer r.planLog.noteCall()()
	var m M
	out.Diagnostics = r.load(ctx, in.State, out.Private, &m)
	if out.Diagnostics.HasError() {
		return
	}
	if P(&m).shared().isUnanswered() {
		r.unplanned.add(stepsOf(nil, &m, ""))
		return
	}
	err := P(&m).read(ctx, &call{connection: r.connection, diagnostics: &out.Diagnostics})
	gone := isMissing(err)
	if err == nil || gone {
		err = r.awaitEnforced(ctx)
	}
	switch {
	case err != nil:
		report(&out.Diagnostics, "Cannot read palisade_"+r.name, err)
	case gone:
		out.State.RemoveResource(ctx)
	default:
		out.Diagnostics.Append(out.State.Set(ctx, &m)...)
		r.unplanned.add(stepsOf(nil, &m, ""))
	}
}

func (r *managed[M, P]) Update(ctx context.Context, in resource.UpdateRequest, out *resource.UpdateResponse) {
	var was, m M
	out.Diagnostics = append(r.load(ctx, in.State, out.Private, &was), in.Plan.Get(ctx, &m)...)
	if out.Diagnostics.HasError() {
		return
	}
	err := P(&m).update(ctx, &call{connection: r.connection, diagnostics: &out.Diagnostics, private: out.Private}, &was)
	if err != nil {
		m = was // the next read finds what was committed
	}
	out.Diagnostics.Append(append(out.State.Set(ctx, &m), noteUnanswered(ctx, out.Private, err)...)...)
	report(&out.Diagnostics, "Cannot update palisade_"+r.name, err)
}

func (r *managed[M, P]) Delete(ctx context.Context, in resource.DeleteRequest, out *resource.DeleteResponse) {
	var m M
	out.Diagnostics = r.load(ctx, in.State, out.Private, &m)
	if out.Diagnostics.HasError() {
		return
	}
	successor, diagnostics := in.Private.GetKey(ctx, successorKey)
	out.Diagnostics.Append(diagnostics...)
	err := P(&m).delete(ctx, &call{connection: r.connection, diagnostics: &out.Diagnostics, successor: successor})
	if isMissing(err) {
		err = r.awaitEnforced(ctx)
	}
	out.Diagnostics.Append(noteUnanswered(ctx, out.Private, err)...)
	report(&out.Diagnostics, "Cannot delete palisade_"+r.name, err)
}

type privateState interface {
	GetKey(ctx context.Context, key string) ([]byte, diag.Diagnostics)
	SetKey(ctx context.Context, key string, value []byte) diag.Diagnostics
}

// privateText is empty for a key that is absent.
func privateText(ctx context.Context, private privateState, key string, diagnostics *diag.Diagnostics) string {
	quoted, problems := private.GetKey(ctx, key)
	diagnostics.Append(problems...)
	value, _ := strconv.Unquote(string(quoted))
	return value
}

// load refuses a resource of another tenant or cluster. There it would seem deleted, or its id would be some other object's.
// It settles an unanswered change, which could otherwise arrive after all that this run does, and undo it.
func (r *managed[M, P]) load(ctx context.Context, state tfsdk.State, private privateState, m P) diag.Diagnostics {
	diagnostics := state.Get(ctx, m)
	r.unplanned.remove(stepsOf(nil, (*M)(m), ""))
	diagnostics.Append(migrateTenant(ctx, m.shared(), private)...)
	tenant := m.shared().Tenant.ValueString()
	if tenant != "" && tenant != r.tenant && !slices.Contains(r.datedTenant, tenant) {
		diagnostics.AddError("This state is another tenant's", fmt.Sprintf("The resource belongs to tenant %s, and the provider acts for %s. "+
			"Check the config file and the token. If that tenant is gone, remove the resource from the state.", tenant, r.tenant))
	}
	m.shared().Tenant = types.StringValue(r.tenant)
	if diagnostics.HasError() {
		return diagnostics
	}
	diagnostics = r.settleUnanswered(ctx, private)
	if old, ok := any(m).(migrator); ok && !diagnostics.HasError() {
		report(&diagnostics, "Cannot convert the state of an earlier release", old.migrate(ctx, r.connection))
	}
	if moved, ok := any(m).(renamedByUpdate); ok && !diagnostics.HasError() {
		err := moved.settleID(ctx, &call{connection: r.connection, diagnostics: &diagnostics, private: private})
		report(&diagnostics, "Cannot settle an update that was cut short", err)
	}
	return diagnostics
}

func (r *managed[M, P]) ImportState(ctx context.Context, in resource.ImportStateRequest, out *resource.ImportStateResponse) {
	resource.ImportStatePassthroughID(ctx, path.Root("id"), in, out)
}

// errMissing says that the object is no longer this resource's.
var errMissing = &client.Error{Code: client.CodeNotFound, Message: "it has been removed since the plan was made: plan again"}

func isMissing(err error) bool { return client.CodeOf(err) == client.CodeNotFound }

func report(diagnostics *diag.Diagnostics, summary string, err error) {
	if e, ok := errors.AsType[*client.Error](err); ok {
		detail := strings.Replace(err.Error(), e.Error(), e.Message, 1) // the field is the API's, which the user did not write
		if e.InDoubt {
			detail += "\n\nThe change may yet be made. Apply again to settle it."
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

// foldedText is text for a name whose letter case does not count.
func foldedText(written types.String, held string) types.String {
	if fold.Text(written.ValueString()) == fold.Text(held) {
		return written
	}
	return text(written, held)
}
