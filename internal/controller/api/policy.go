package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/policyfile"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// replanFor is how long an apply starts over when other changes keep overtaking it.
const replanFor = time.Second

// markCost is the memory of a parsed rule and of its place in a plan.
const markCost = 512

func (s *Server) policyRoutes() {
	route(s, op("export-policy", "GET "+tenantPath+"/policy", members, "Write all groups and rules as a file"), s.exportPolicy)
	apply := op("apply-policy", "PUT "+tenantPath+"/policy", members, "Make the groups and rules match a file, as one change")
	plan := op("plan-policy", "POST "+tenantPath+"/policy/plan", members, "Say what applying a file would open and close")
	apply.MaxBodyBytes, plan.MaxBodyBytes = maxPolicyBody, maxPolicyBody
	route(s, apply, s.applyPolicy)
	route(s, plan, s.planPolicy)
}

// tenantPolicy is all of a tenant's groups at one version.
type tenantPolicy struct {
	tenant   state.Tenant
	version  id.Version
	settled  bool // all of the tenant's changes are enforced, and a wait for its version would wait for no VM
	groups   []*state.Group
	blocks   []*state.Block // those of the tenant's own set
	names    map[id.Group]string
	calendar state.Calendar
}

func (s *Server) readPolicy(ctx context.Context) (*tenantPolicy, error) {
	isLong := func(st *state.State) bool {
		t, _ := st.Tenant(callerOf(ctx).tenant) // One that is missing has nothing.
		return t.Usage.Groups+t.Usage.Blocks > longList
	}
	found, err := viewWeighed(ctx, s, isLong, func(st *state.State, c *caller) (*tenantPolicy, error) {
		t, _ := st.Tenant(c.tenant)
		if err := c.expect(objectCost * (t.Usage.Groups + t.Usage.Rules + t.Usage.Blocks) * 3); err != nil { // as text, and as an answer
			return nil, err
		}
		p := &tenantPolicy{calendar: st.Calendar(), tenant: t, version: t.PolicyVersion, groups: st.Groups(t.ID, "", math.MaxInt).Items}
		last := st.Operation(t.ID, p.version)
		p.settled = st.Settled(t.ID) && last.Open == nil && last.Failure == nil
		p.names = make(map[id.Group]string, len(p.groups))
		for _, g := range p.groups {
			p.names[g.ID] = g.Name
		}
		for b := range st.Blocks(t.ID, state.BlockKey{}) {
			if b.InPolicy() {
				p.blocks = append(p.blocks, b)
			}
		}
		return p, nil
	})
	return found.Body, err
}

func (s *Server) exportPolicy(ctx context.Context, _ *InTenant) (*tagged[client.Policy], error) {
	p, err := s.readPolicy(ctx)
	if err != nil {
		return nil, err
	}
	var file string
	err = s.labour(ctx, func() error {
		groups := make([]policyfile.Group, len(p.groups))
		for i, g := range p.groups {
			groups[i] = policyfile.Group{Name: g.Name, Description: g.Description}
			for _, r := range p.rulesOf(g) {
				groups[i].Rules = append(groups[i].Rules, policyfile.Rule{Rule: describeSpec(r)})
			}
		}
		var blocks []client.Block
		for _, b := range p.blocks {
			blocks = append(blocks, describeBlock(p.calendar, b))
		}
		file = policyfile.Format(groups, blocks...)
		return nil
	})
	return &tagged[client.Policy]{ETag: etag(p.version), Body: client.Policy{File: file, ETag: etag(p.version)}}, err
}

func (s *Server) parsePolicy(ctx context.Context, text string) (file *policyfile.File, _ error) {
	if err := callerOf(ctx).charge(markCost * policyfile.Marks(text)); err != nil {
		return nil, err
	}
	err := s.labour(ctx, func() error {
		var bad *policyfile.Error
		if file, bad = policyfile.Parse(text); bad != nil {
			return atLine(bad.Line, fail(client.CodeInvalid, "", "%s", bad.Message))
		}
		return nil
	})
	return file, err
}

func (s *Server) makePlan(ctx context.Context, file *policyfile.File, coverOwnVMs bool) (*plan, error) {
	current, err := s.readPolicy(ctx)
	if err != nil {
		return nil, err
	}
	p := &plan{current: current, now: s.backend.Present().Date(), change: state.Change{Tenant: callerOf(ctx).tenant, IfPolicy: current.version, WholePolicy: true}}
	mayEditBlocks := len(callerOf(ctx).token.Groups) == 0
	return p, s.labour(ctx, func() error { return cmp.Or(p.reach(file.Groups), p.reachBlocks(file, mayEditBlocks, coverOwnVMs)) })
}

func (s *Server) planPolicy(ctx context.Context, in *struct {
	InTenant
	Body client.ApplyRequest
}) (*reply[client.Plan], error) {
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
		if refusal, refused := errors.AsType[*state.Error](err); refused {
			return nil, p.locate(refusal)
		}
		if err != nil {
			return nil, err
		}
	}
	out := &reply[client.Plan]{}
	return out, s.labour(ctx, func() error {
		out.Body = p.describe(tried)
		return nil
	})
}

func (s *Server) applyPolicy(ctx context.Context, in *struct {
	Editing
	Body client.ApplyRequest
}) (*reply[client.Change], error) {
	ifMatch, err := parseETag(in.IfMatch)
	if err != nil {
		return nil, err
	}
	file, err := s.parsePolicy(ctx, in.Body.File)
	if err != nil {
		return nil, err
	}
	c := callerOf(ctx)
	for {
		p, err := s.makePlan(ctx, file, in.Body.CoverOwnVMs)
		switch {
		case err != nil:
			return nil, err
		case len(p.change.Edits) == 0:
			// This is also where the retry of an apply that succeeded ends up, so If-Match is not held against it.
			return s.confirmPolicy(ctx, in.Waiting, p.current)
		case ifMatch != 0 && ifMatch != p.current.version:
			return nil, fail(client.CodeStale, "If-Match", "the groups, rules, members or blocks have changed since that etag was read: export them again, and redo your edit")
		}
		p.change.IgnoreMembers = ifMatch == 0 && !p.restsOnBlocks // the plan rests on the groups alone
		out, err := s.commit(ctx, in.Waiting, &state.Command{Change: &p.change, Replans: true},
			func(*state.Result) (goal, []client.EditResult) { return goal{tenant: c.tenant}, nil })
		refusal, refused := errors.AsType[*state.Error](err)
		switch {
		case !refused:
			return out, err
		case refusal.Code != state.CodeVersionMismatch:
			return nil, p.locate(refusal)
		case time.Since(c.began)-c.queued > replanFor:
			return nil, fail(client.CodeConflict, "", "other changes to the tenant keep overtaking this one, and nothing was applied: try again")
		}
	}
}

// confirmPolicy answers an apply that has nothing to change. The file may match only by
// changes that are still rolling out, and a change with no effect waits for all of those.
func (s *Server) confirmPolicy(ctx context.Context, w Waiting, p *tenantPolicy) (*reply[client.Change], error) {
	c := callerOf(ctx)
	if p.settled {
		g := &goal{tenant: c.tenant, version: p.version}
		if c.attempt != nil { // or an attempt that was held up could undo whatever comes next
			result, err := s.submit(ctx, &state.Command{Settle: &state.Settle{Version: p.version}})
			if err != nil {
				return nil, err
			}
			g.version = result.Version
		}
		return s.resume(ctx, w, g)
	}
	nothing := state.Edit{UpdateGroup: &state.UpdateGroup{Group: state.GroupRef{Name: state.DefaultGroupName}}}
	return s.commit(ctx, w, &state.Command{Change: &state.Change{Tenant: c.tenant, Edits: []state.Edit{nothing}}},
		func(*state.Result) (goal, []client.EditResult) { return goal{tenant: c.tenant}, nil })
}

// atLine points an error at a line of the request's file. Zero is the file as a whole.
func atLine(line int, e *client.Error) *client.Error {
	e.Field = "file"
	if line != 0 {
		e.Line, e.Message = line, fmt.Sprintf("line %d: %s", line, e.Message)
	}
	return e
}
