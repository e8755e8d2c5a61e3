package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/policyfile"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// replanFor is how long an apply starts over when other changes keep overtaking it.
const replanFor = time.Second

// markCost is the memory of a parsed rule and of its place in a plan.
const markCost = 512

func (s routes) policyRoutes() {
	frame.Route(s.Server, frame.Op("export-policy", "GET "+frame.TenantPath+"/policy", frame.Members, "Write all groups and rules as a file"), s.exportPolicy)
	apply := frame.Op("apply-policy", "PUT "+frame.TenantPath+"/policy", frame.Members, "Make the groups and rules match a file, as one change")
	plan := frame.Op("plan-policy", "POST "+frame.TenantPath+"/policy/plan", frame.Members, "Say what applying a file would open and close")
	apply.MaxBodyBytes, plan.MaxBodyBytes = frame.MaxPolicyBody, frame.MaxPolicyBody
	frame.Route(s.Server, apply, s.applyPolicy)
	frame.Route(s.Server, plan, s.planPolicy)
}

// tenantPolicy is all of a tenant's groups at one version.
type tenantPolicy struct {
	tenant   model.Tenant
	version  id.Version
	settled  bool // all of the tenant's changes are enforced, and a wait for its version would wait for no VM
	groups   []*model.Group
	blocks   []*model.Block // those of the tenant's own set
	lists    []*model.AddressList
	names    map[id.Group]string // of peers
	calendar model.Calendar
}

func (s routes) readPolicy(ctx context.Context) (*tenantPolicy, error) {
	isLong := func(st *store.View) bool {
		t, _ := st.Tenant(frame.CallerOf(ctx).Tenant) // One that is missing has nothing.
		return t.Usage.Groups+t.Usage.Blocks+model.CountEntries(st.Lists(t.ID)) > frame.LongList
	}
	found, err := frame.ShowWeighed(ctx, s.Server, isLong, func(st *store.View, c *frame.Caller) (*tenantPolicy, error) {
		t, _ := st.Tenant(c.Tenant)
		if err := c.Expect(frame.ObjectCost*(t.Usage.Groups+t.Usage.Rules+t.Usage.Blocks)*3 + entryCost*model.CountEntries(st.Lists(t.ID))); err != nil { // as text, and as an answer
			return nil, err
		}
		p := &tenantPolicy{calendar: st.Calendar(), tenant: t, version: t.PolicyVersion, groups: st.Groups(t.ID, "", math.MaxInt).Items}
		last := st.Operation(t.ID, p.version)
		p.settled = st.Settled(t.ID) && last.Open == nil && last.Failure == nil
		p.names = make(map[id.Group]string, len(p.groups))
		for _, g := range p.groups {
			p.names[g.ID] = g.Name
			for _, r := range g.Rules {
				if d := st.FindDomain(r.Peer); d != nil {
					p.names[d.ID] = d.PeerName()
				}
			}
		}
		p.lists = st.Lists(t.ID)
		for _, l := range p.lists {
			p.names[l.ID] = l.PeerName()
		}
		for b := range st.Blocks(t.ID, model.BlockKey{}) {
			if b.InPolicy() {
				p.blocks = append(p.blocks, b)
			}
		}
		return p, nil
	})
	return found.Body, err
}

func (s routes) exportPolicy(ctx context.Context, _ *frame.InTenant) (*view.Tagged[client.Policy], error) {
	p, err := s.readPolicy(ctx)
	if err != nil {
		return nil, err
	}
	var file string
	err = s.Labour(ctx, func() error {
		groups := make([]policyfile.Group, len(p.groups))
		for i, g := range p.groups {
			groups[i] = policyfile.Group{Name: g.Name, Description: g.Description}
			for _, r := range p.rulesOf(g) {
				groups[i].Rules = append(groups[i].Rules, policyfile.Rule{Rule: describeSpec(r)})
			}
		}
		var blocks []client.Block
		for _, b := range p.blocks {
			blocks = append(blocks, view.Block(p.calendar, b))
		}
		var lists []policyfile.List
		for _, l := range p.lists {
			lists = append(lists, policyfile.List{Name: l.Name, Description: l.Description, Entries: l.Entries})
		}
		file = policyfile.Format(&policyfile.File{Groups: groups, Lists: lists, Ranges: rangesInFile(p.tenant.Ranges), Blocks: blocks})
		return nil
	})
	return &view.Tagged[client.Policy]{ETag: view.ETag(p.version), Body: client.Policy{File: file, ETag: view.ETag(p.version)}}, err
}

func (s routes) parsePolicy(ctx context.Context, text string) (file *policyfile.File, _ error) {
	if err := frame.CallerOf(ctx).Charge(markCost * policyfile.Marks(text)); err != nil {
		return nil, err
	}
	err := s.Labour(ctx, func() error {
		var bad *policyfile.Error
		if file, bad = policyfile.Parse(text); bad != nil {
			return atLine(bad.Line, frame.Fail(client.CodeInvalid, "", "%s", bad.Message))
		}
		return nil
	})
	return file, err
}

func (s routes) makePlan(ctx context.Context, file *policyfile.File, coverOwnVMs bool) (*plan, error) {
	current, err := s.readPolicy(ctx)
	if err != nil {
		return nil, err
	}
	p := &plan{current: current, now: s.Backend.Present().Date(), change: change.Change{Tenant: frame.CallerOf(ctx).Tenant, IfPolicy: current.version, WholePolicy: true}}
	mayEditBlocks := len(frame.CallerOf(ctx).Token.Groups) == 0
	return p, s.Labour(ctx, func() error {
		return cmp.Or(p.reach(file), p.reachRanges(file.Ranges), p.reachBlocks(file, mayEditBlocks, coverOwnVMs))
	})
}

func (s routes) planPolicy(ctx context.Context, in *struct {
	frame.InTenant
	Body client.ApplyRequest
}) (*frame.Reply[client.Plan], error) {
	file, err := s.parsePolicy(ctx, in.Body.File)
	if err != nil {
		return nil, err
	}
	p, err := s.makePlan(ctx, file, in.Body.CoverOwnVMs)
	if err != nil {
		return nil, err
	}
	var tried trial
	if len(p.change.Edits) > 0 {
		p.change.IfPolicy = 0
		tried, err = s.dryRun(ctx, &p.change)
		if refusal, refused := errors.AsType[*model.Error](err); refused {
			return nil, p.locate(refusal)
		}
		if err != nil {
			return nil, err
		}
	}
	out := &frame.Reply[client.Plan]{}
	return out, s.Labour(ctx, func() error {
		out.Body = p.describe(tried)
		return nil
	})
}

func (s routes) applyPolicy(ctx context.Context, in *struct {
	edits.Editing
	Body client.ApplyRequest
}) (*frame.Reply[client.Change], error) {
	ifMatch, err := view.ParseETag(in.IfMatch)
	if err != nil {
		return nil, err
	}
	file, err := s.parsePolicy(ctx, in.Body.File)
	if err != nil {
		return nil, err
	}
	c := frame.CallerOf(ctx)
	for {
		p, err := s.makePlan(ctx, file, in.Body.CoverOwnVMs)
		switch {
		case err != nil:
			return nil, err
		case len(p.change.Edits) == 0:
			// This is also where the retry of an apply that succeeded ends up, so If-Match is not held against it.
			return s.confirmPolicy(ctx, in.Waiting, p.current)
		case ifMatch != 0 && ifMatch != p.current.version:
			return nil, frame.Fail(client.CodeStale, "If-Match", "the groups, rules, members, address lists or blocks have changed since that etag was read: export them again, and redo your edit")
		}
		p.change.IgnoreMembers = ifMatch == 0 && !p.restsOnBlocks // the plan rests on the groups alone
		out, err := s.Commit(ctx, in.Waiting, &apply.Command{Change: &p.change, Replans: true},
			func(*model.Result) (frame.Goal, []client.EditResult) { return frame.Goal{Tenant: c.Tenant}, nil })
		refusal, refused := errors.AsType[*model.Error](err)
		switch {
		case !refused:
			return out, err
		case refusal.Code != model.CodeVersionMismatch:
			return nil, p.locate(refusal)
		case time.Since(c.Began)-c.Queued > replanFor:
			return nil, frame.Fail(client.CodeConflict, "", "other changes to the tenant keep overtaking this one, and nothing was applied: try again")
		}
	}
}

// confirmPolicy answers an apply that has nothing to change. The file may match only by
// changes that are still rolling out, and a change with no effect waits for all of those.
func (s routes) confirmPolicy(ctx context.Context, w frame.Waiting, p *tenantPolicy) (*frame.Reply[client.Change], error) {
	c := frame.CallerOf(ctx)
	if p.settled {
		g := &frame.Goal{Tenant: c.Tenant, Version: p.version}
		if c.Attempt != nil { // or an attempt that was held up could undo whatever comes next
			result, err := s.Submit(ctx, &apply.Command{Settle: &apply.Settle{Version: p.version}})
			if err != nil {
				return nil, err
			}
			g.Version = result.Version
		}
		return s.Resume(ctx, w, g)
	}
	nothing := change.Edit{UpdateGroup: &change.UpdateGroup{Group: model.GroupRef{Name: model.DefaultGroupName}}}
	return s.Commit(ctx, w, &apply.Command{Change: &change.Change{Tenant: c.Tenant, Edits: []change.Edit{nothing}}},
		func(*model.Result) (frame.Goal, []client.EditResult) { return frame.Goal{Tenant: c.Tenant}, nil })
}

// atLine points an error at a line of the request's file. Zero is the file as a whole.
func atLine(line int, e *client.Error) *client.Error {
	e.Field = "file"
	if line != 0 {
		e.Line, e.Message = line, fmt.Sprintf("line %d: %s", line, e.Message)
	}
	return e
}
