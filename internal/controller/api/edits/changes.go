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
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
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

func (c Condition) put(e *change.Edit) {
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
	change, when := &change.Change{}, Condition{version: version, ofGroup: hasGroup && tag == in.IfMatch}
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
func Compile(ctx context.Context, s *frame.Server, change *change.Change, edits []client.Edit, when Condition, locate locator) (located func(error) error, _ error) {
	from, err := compileAll(ctx, s, change, edits, when, locate)
	return func(err error) error { return from.locate(err, locate) }, err
}

func compileAll(ctx context.Context, s *frame.Server, ch *change.Change, edits []client.Edit, when Condition, locate locator) (origins, error) {
	if len(edits) == 0 || len(edits) > model.MaxEdits {
		return nil, frame.Fail(client.CodeInvalid, "edits", "a change has from 1 to %d edits, and this one has %d", model.MaxEdits, len(edits))
	}
	c := frame.CallerOf(ctx)
	ch.Tenant = c.Tenant
	ch.Edits = make([]change.Edit, 0, len(edits))
	comp := compile.Compiler{Calendar: s.Calendar, Host: func(ref client.HostID) (id.Host, error) { return hostForPlacement(ctx, s, ref) }}
	from := make(origins, 0, len(edits))
	for i := range edits {
		kind, err := comp.Compile(&edits[i], &ch.Edits)
		if err != nil {
			if e, ok := errors.AsType[*client.Error](err); ok {
				e.Field = locate(i, kind, e.Field)
			}
			return nil, err
		}
		for len(from) < len(ch.Edits) {
			when.put(&ch.Edits[len(from)])
			from = append(from, origin{i, kind})
		}
	}
	return from, nil
}

// Change compiles edits into a change and commits it.
func Change(ctx context.Context, s *frame.Server, w frame.Waiting, change *change.Change, edits []client.Edit, when Condition, locate locator) (*frame.Reply[client.Change], error) {
	from, err := compileAll(ctx, s, change, edits, when, locate)
	if err != nil {
		return nil, err
	}
	c := frame.CallerOf(ctx)
	s.MarkUnseen(change)
	out, err := s.Commit(ctx, w, &apply.Command{Change: change}, func(r *model.Result) (frame.Goal, []client.EditResult) {
		ofEach, _ := change.Results(r.Made)
		results := make([]client.EditResult, len(edits))
		for i := range ofEach {
			show(s.Calendar(), &ofEach[i], &results[from[i].edit])
			if change.Edits[i].RecoverVM != nil {
				s.Backend.Peek(func(st *store.View) { view.AddRecovery(&results[from[i].edit], st) })
			}
		}
		return frame.Goal{Tenant: c.Tenant}, results
	})
	return out, from.locate(err, locate)
}

// origin is the request's edit that a compiled edit came from.
type origin struct {
	edit int
	kind string
}

// origins has one for each compiled edit.
type origins []origin

// locate points a refusal at the field of the request that caused it.
func (from origins) locate(err error, locate locator) error {
	e, ok := errors.AsType[*model.Error](err)
	if !ok || e.Edit == 0 {
		return err
	}
	refusal, at := frame.FromState(e), from[e.Edit-1]
	refusal.Field = locate(at.edit, at.kind, refusal.Field)
	return refusal
}

// show adds a compiled edit's result to that of the request's edit, which creates at most one VM.
func show(cal model.Calendar, r *change.EditResult, to *client.EditResult) {
	if r.Group != 0 {
		to.Group = client.GroupID(r.Group.String())
	}
	if r.Rule != 0 {
		to.Rule = client.RuleID(r.Rule.String())
	}
	if len(r.VMs) > 0 {
		to.VM = client.VMID(r.VMs[0].String())
	}
	if len(r.Addrs) > 0 {
		to.Address = r.Addrs[0].String()
	}
	if r.Floating != 0 {
		to.Address, to.Taken = r.Floating.String(), cal.Date(r.Taken).Time()
		if r.Taken != 0 {
			to.Mark = view.Mark(r.Taken)
		}
	}
	if n := r.Blocks; n != (model.BlockCounts{}) {
		to.Blocks = client.BlockCounts{Added: n.Added, Removed: n.Removed, Outlasting: n.Outlasting}
	}
	if r.List != nil {
		to.Entries = &client.EntryCounts{Added: r.List.Added, Removed: r.List.Removed}
	}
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
	var h model.Host
	var err error
	s.Backend.Peek(func(st *store.View) { h, err = view.FindHost(st, ref) })
	return h.ID, err
}

// AwaitFleet describes a change that every host must enforce.
func AwaitFleet(*model.Result) (frame.Goal, []client.EditResult) {
	return frame.Goal{Tenant: id.Fleet}, nil
}
