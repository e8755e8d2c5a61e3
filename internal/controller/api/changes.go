package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Editing is the input of every route that makes a change to a tenant.
type Editing struct {
	InTenant
	Keyed
	Waiting
	IfMatch string `header:"If-Match" doc:"The etag of the group or VM in the path, or else of the tenant's policy. The change is refused if that has changed since."`
}

// Resuming names a committed change, by the fields of its answer.
type Resuming struct {
	Waiting
	Version    uint64   `path:"version"`
	Epoch      string   `query:"epoch" doc:"If given, any restore from backup since the change is refused, and not only one that undid it."`
	PendingVMs []string `query:"pending_vms" maxItems:"5000" deprecated:"true" doc:"Ignored: the VMs are found from the version."`
}

func (s *Server) changeRoutes() {
	route(s, op("change", "POST "+tenantPath+"/changes", members, "Make several edits as one atomic change"),
		func(ctx context.Context, in *struct {
			Editing
			Body client.ChangeRequest
		}) (*reply[client.Change], error) {
			version, err := parseETag(in.IfMatch)
			if err != nil {
				return nil, err
			}
			return s.change(ctx, in.Waiting, &state.Change{IfPolicy: version}, in.Body.Edits, condition{}, inEdits)
		})
	route(s, op("get-enforcement", "GET "+tenantPath+"/enforcement", members, "Say up to which version the tenant's changes are enforced"),
		func(ctx context.Context, _ *InTenant) (*reply[client.Enforcement], error) {
			return view(ctx, s, func(st *state.State, c *caller) (client.Enforcement, error) {
				return client.Enforcement{Committed: client.Version(st.Ledger().Version()), Enforced: client.Version(st.EnforcedUpTo(c.tenant)), Now: s.date()}, nil
			})
		})
	route(s, op("wait-for-change", "GET "+tenantPath+"/changes/{version}", members, "Wait for a committed change"),
		func(ctx context.Context, in *struct {
			InTenant
			Resuming
		}) (*reply[client.Change], error) {
			return s.waitFor(ctx, &in.Resuming)
		})
	route(s, op("wait-for-any-change", "GET /v1/changes/{version}", operators, "Wait for any committed change, such as a drain"), s.waitFor)
}

// condition is the version that a route's group or VM must have, or zero.
type condition struct {
	version id.Version
	ofGroup bool
}

func (c condition) put(e *state.Edit) {
	if m := cmp.Or(e.AddMember, e.RemoveMember); m != nil && c.ofGroup {
		m.IfGroup = c.version
	} else {
		e.IfVersion = cmp.Or(e.IfVersion, c.version)
	}
}

// editOne serves a route that stands for one edit. The edit's field called body is the request's body.
func (s *Server) editOne(ctx context.Context, in *Editing, body string, edit client.Edit) (*reply[client.Change], error) {
	r, tag := callerOf(ctx).request, in.IfMatch
	hasGroup, hasVM := r.PathValue("group") != "", r.PathValue("vm") != ""
	if hasVM {
		tag = withoutVMMark(tag)
	}
	version, err := parseETag(tag)
	if err != nil {
		return nil, err
	}
	change, when := &state.Change{}, condition{version: version, ofGroup: hasGroup && tag == in.IfMatch}
	if !hasGroup && !hasVM {
		change.IfPolicy, when.version = version, 0
	}
	return s.change(ctx, in.Waiting, change, []client.Edit{edit}, when, func(_ int, _, field string) string {
		return strings.TrimPrefix(field, body+".")
	})
}

// locator gives the place in the request of an edit's field.
type locator func(edit int, kind, field string) string

func inEdits(edit int, kind, field string) string {
	return strings.Trim(fmt.Sprintf("edits[%d].%s.%s", edit, kind, field), ".")
}

// compileChange gives a change the request's edits. The function that it returns points a later refusal at the field that caused it.
func (s *Server) compileChange(ctx context.Context, change *state.Change, edits []client.Edit, when condition, locate locator) (located func(error) error, _ error) {
	if len(edits) == 0 || len(edits) > state.MaxEdits {
		return nil, fail(client.CodeInvalid, "edits", "a change has from 1 to %d edits, and this one has %d", state.MaxEdits, len(edits))
	}
	c := callerOf(ctx)
	change.Tenant = c.tenant
	change.Edits = make([]state.Edit, 0, len(edits))
	comp := compiler{host: func(ref client.HostID) (id.Host, error) { return s.hostForPlacement(ctx, ref) }}
	origins := make([]origin, 0, len(edits))
	for i := range edits {
		kind, err := comp.compile(&edits[i], &change.Edits)
		if err != nil {
			if e, ok := errors.AsType[*client.Error](err); ok {
				e.Field = locate(i, kind, e.Field)
			}
			return nil, err
		}
		for len(origins) < len(change.Edits) {
			when.put(&change.Edits[len(origins)])
			origins = append(origins, origin{i, kind})
		}
	}
	return func(err error) error {
		e, ok := errors.AsType[*state.Error](err)
		if !ok || e.Edit == 0 {
			return err
		}
		refusal, at := fromState(e), origins[e.Edit-1]
		refusal.Field = locate(at.edit, at.kind, refusal.Field)
		return refusal
	}, nil
}

// change compiles edits into a change and commits it.
func (s *Server) change(ctx context.Context, w Waiting, change *state.Change, edits []client.Edit, when condition, locate locator) (*reply[client.Change], error) {
	located, err := s.compileChange(ctx, change, edits, when, locate)
	if err != nil {
		return nil, err
	}
	c := callerOf(ctx)
	s.markUnseen(change)
	out, err := s.commit(ctx, w, &state.Command{Change: change}, func(r *state.Result) (goal, []client.EditResult) {
		return outcome(s.calendar(), c.tenant, edits, r.Made)
	})
	return out, located(err)
}

// origin is the request's edit that a compiled edit came from.
type origin struct {
	edit int
	kind string
}

// outcome deals out what a change made among its edits.
func outcome(cal state.Calendar, tenant id.Tenant, edits []client.Edit, made state.Made) (goal, []client.EditResult) {
	results := make([]client.EditResult, len(edits))
	for i := range edits {
		e, r := &edits[i], &results[i]
		switch {
		case e.CreateGroup != nil:
			r.Group, made.Groups = client.GroupID(made.Groups[0].String()), made.Groups[1:]
		case e.AddRule != nil:
			r.Rule, made.Rules = client.RuleID(made.Rules[0].String()), made.Rules[1:]
		case e.AddBlocks != nil, e.RemoveBlocks != nil, e.SetBlocks != nil:
			n := made.Blocks[0]
			r.Blocks, made.Blocks = client.BlockCounts{Added: n.Added, Removed: n.Removed, Outlasting: n.Outlasting}, made.Blocks[1:]
		case e.CreateVM != nil:
			r.VM, made.VMs = client.VMID(made.VMs[0].String()), made.VMs[1:]
			r.Address, made.Addrs = made.Addrs[0].String(), made.Addrs[1:]
		case e.StartVM != "", e.StopVM != "", e.RebootVM != "", e.ResetDisk != "", e.MoveVM != nil, e.RescueVM != nil, e.UnrescueVM != "",
			e.Quarantine != nil && e.Quarantine.VM != "", e.LiftQuarantine != nil && e.LiftQuarantine.VM != "":
			r.VM, made.Handled = client.VMID(made.Handled[0].String()), made.Handled[1:]
		case e.TakeAddress != nil:
			r.Address, made.Floating = made.Floating[0].String(), made.Floating[1:]
			r.Taken = cal.Date(made.Taken).Time()
		}
	}
	return goal{tenant: tenant}, results
}

func (s *Server) waitFor(ctx context.Context, in *Resuming) (*reply[client.Change], error) {
	c := callerOf(ctx)
	g := &goal{tenant: c.tenant, version: id.Version(in.Version), ofVMs: true}
	read := s.read
	if c.tenant == id.Fleet {
		read = s.readInTurn // it looks at every tenant
	}
	err := read(ctx, func(st *state.State) error {
		if in.Epoch != "" && client.Epoch(fold.Text(in.Epoch)) != epochOf(st) || st.Ledger().Undone(g.version) {
			return fail(client.CodeConflict, "epoch", "the cluster has been restored from a backup since that change: read the tenant, and make the change again if it is missing")
		}
		if g.version == 0 || g.version > st.Ledger().Version() {
			return fail(client.CodeNotFound, "version", "no change has the version %d: give the number that the write returned", in.Version)
		}
		own := !st.Ledger().Enforced(c.tenant, g.version) || s.unfinished.has(ownChange{st.Ledger().Epoch(), c.tenant, g.version})
		if c.tenant == id.Fleet || !own { // the version may be another tenant's
			g.affected = st.RollingOut(g.version)
		}
		return nil
	})
	c.endTurn()
	if err != nil {
		return nil, err
	}
	return s.resume(ctx, in.Waiting, g)
}

func etag(v id.Version) string { return `"` + strconv.FormatUint(uint64(v), 10) + `"` }

// vmMark tells a VM's etag from a group's, since a membership's routes take either.
const vmMark = "vm-"

func vmETag(v id.Version) string { return `"` + vmMark + etag(v)[1:] }

func withoutVMMark(tag string) string { return strings.Replace(tag, vmMark, "", 1) }

// parseETag reads If-Match. Zero means that there is no condition.
func parseETag(text string) (id.Version, error) {
	if text = strings.TrimSpace(text); text == "" || text == "*" {
		return 0, nil
	}
	v, err := strconv.ParseUint(strings.Trim(strings.TrimPrefix(text, "W/"), `"`), 10, 64)
	if err != nil || v == 0 {
		return 0, fail(client.CodeInvalid, "If-Match", "%.40q is not an etag of this API: send the one that you read", text)
	}
	return id.Version(v), nil
}
