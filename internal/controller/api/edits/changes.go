// Package edits commits a request's edits as one change, for the routes of every group.
package edits

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/compile"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Editing is the input of every route that makes a change to a tenant.
type Editing struct {
	frame.InTenant
	frame.Keyed
	frame.Waiting
	IfMatch string `header:"If-Match" doc:"The etag of the group, VM or address list in the path, or else of the tenant's policy. The change is refused if that has changed since."`
}

// Condition is the version that a route's group or VM must have, or zero.
type Condition struct {
	version id.Version
	ofGroup bool
}

func (c Condition) put(e *state.Edit) {
	if m := cmp.Or(e.AddMember, e.RemoveMember); m != nil && c.ofGroup {
		m.IfGroup = c.version
	} else {
		e.IfVersion = cmp.Or(e.IfVersion, c.version)
	}
}

// One serves a route that stands for one edit. The edit's field called body is the request's body.
func One(ctx context.Context, s *frame.Server, in *Editing, body string, edit client.Edit) (*frame.Reply[client.Change], error) {
	r, tag := frame.CallerOf(ctx).Request, in.IfMatch
	hasGroup, hasVM := r.PathValue("group") != "", r.PathValue("vm") != ""
	if hasVM {
		tag = view.WithoutVMMark(tag)
	}
	version, err := view.ParseETag(tag)
	if err != nil {
		return nil, err
	}
	change, when := &state.Change{}, Condition{version: version, ofGroup: hasGroup && tag == in.IfMatch}
	if !hasGroup && !hasVM && r.PathValue("list") == "" {
		change.IfPolicy, when.version = version, 0
	}
	return Change(ctx, s, in.Waiting, change, []client.Edit{edit}, when, func(_ int, _, field string) string {
		return strings.TrimPrefix(field, body+".")
	})
}

// locator gives the place in the request of an edit's field.
type locator func(edit int, kind, field string) string

func InEdits(edit int, kind, field string) string {
	return strings.Trim(fmt.Sprintf("edits[%d].%s.%s", edit, kind, field), ".")
}

// Compile gives a change the request's edits. The function that it returns points a later refusal at the field that caused it.
func Compile(ctx context.Context, s *frame.Server, change *state.Change, edits []client.Edit, when Condition, locate locator) (located func(error) error, _ error) {
	if len(edits) == 0 || len(edits) > state.MaxEdits {
		return nil, frame.Fail(client.CodeInvalid, "edits", "a change has from 1 to %d edits, and this one has %d", state.MaxEdits, len(edits))
	}
	c := frame.CallerOf(ctx)
	change.Tenant = c.Tenant
	change.Edits = make([]state.Edit, 0, len(edits))
	comp := compile.Compiler{Host: func(ref client.HostID) (id.Host, error) { return hostForPlacement(ctx, s, ref) }}
	origins := make([]origin, 0, len(edits))
	for i := range edits {
		kind, err := comp.Compile(&edits[i], &change.Edits)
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
		refusal, at := frame.FromState(e), origins[e.Edit-1]
		refusal.Field = locate(at.edit, at.kind, refusal.Field)
		return refusal
	}, nil
}

// Change compiles edits into a change and commits it.
func Change(ctx context.Context, s *frame.Server, w frame.Waiting, change *state.Change, edits []client.Edit, when Condition, locate locator) (*frame.Reply[client.Change], error) {
	located, err := Compile(ctx, s, change, edits, when, locate)
	if err != nil {
		return nil, err
	}
	c := frame.CallerOf(ctx)
	s.MarkUnseen(change)
	out, err := s.Commit(ctx, w, &state.Command{Change: change}, func(r *state.Result) (frame.Goal, []client.EditResult) {
		return outcome(s.Calendar(), c.Tenant, edits, r.Made)
	})
	return out, located(err)
}

// origin is the request's edit that a compiled edit came from.
type origin struct {
	edit int
	kind string
}

// outcome deals out what a change made among its edits.
func outcome(cal state.Calendar, tenant id.Tenant, edits []client.Edit, made state.Made) (frame.Goal, []client.EditResult) {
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
		case e.PutAddressList != nil:
			r.Entries, made.Lists = &client.EntryCounts{Added: made.Lists[0].Added, Removed: made.Lists[0].Removed}, made.Lists[1:]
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
	return frame.Goal{Tenant: tenant}, results
}

// hostForPlacement refuses a tenant before the look-up, which would tell it which hosts exist.
func hostForPlacement(ctx context.Context, s *frame.Server, ref client.HostID) (id.Host, error) {
	switch {
	case ref == "":
		return 0, nil
	case !frame.CallerOf(ctx).IsOperator():
		return 0, frame.Fail(client.CodeForbidden, "host", "only an operator can choose a VM's host: leave it out")
	}
	// A change may name a thousand hosts, so only the first is worth a linearizable read.
	if !frame.CallerOf(ctx).Fresh {
		return ResolveHost(ctx, s, ref)
	}
	var h state.Host
	var err error
	s.Backend.Peek(func(st *state.State) { h, err = view.FindHost(st, ref) })
	return h.ID, err
}

// AwaitFleet describes a change that every host must enforce.
func AwaitFleet(*state.Result) (frame.Goal, []client.EditResult) {
	return frame.Goal{Tenant: id.Fleet}, nil
}
