package api

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

const (
	defaultHold = 30 * time.Second
	// namedHolders bounds an answer when thousands of hosts hold a change up.
	namedHolders = 10
	// unattendedChanges bounds the changes that are timed though no request waits for them.
	unattendedChanges = 60_000
)

// Waiting is the input of every request that can wait for a rollout.
type Waiting struct {
	Wait    string `query:"wait" enum:"enforced,committed" doc:"Absent or enforced: answer once every host enforces the change and its VMs have started or stopped. committed: answer at once, with the stage reached."`
	Timeout string `query:"timeout" doc:"How long to wait, such as 500ms or 30s (the default); at most 60s, besides any time in the queue of an overloaded controller. Then the answer is wait_timeout, and the change goes on."`
}

// hold returns how long the request may wait, and whether it waits at all.
func (w Waiting) hold() (hold time.Duration, waits bool, _ error) {
	waits = w.Wait != string(client.Committed)
	if w.Timeout == "" {
		return defaultHold, waits, nil
	}
	text := fold.Text(w.Timeout)
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		text += "s"
	}
	hold, err := time.ParseDuration(text)
	if err != nil || hold < 0 || hold > client.MaxHold {
		return 0, false, fail(client.CodeInvalid, "timeout", "%.40q is not a time from 0s to 60s: to wait longer, ask again for the change by its version", w.Timeout)
	}
	return hold, waits, nil
}

// goal is what remains for a committed change to be done.
type goal struct {
	tenant   id.Tenant
	version  id.Version
	affected []id.Tenant // the other tenants that it changed
	enforced bool        // known to be
	// plain says that it is known to ask nothing of any VM, and ofVMs that it may have.
	plain, ofVMs bool
}

// commit submits a command, and waits as the request asks. describe turns the
// result into a goal and the edits' results.
func (s *Server) commit(ctx context.Context, w Waiting, cmd *state.Command,
	describe func(*state.Result) (goal, []client.EditResult)) (*reply[client.Change], error) {
	c := callerOf(ctx)
	c.reached.parsed = time.Now()
	hold, waits, err := w.hold()
	if err != nil {
		return nil, err
	}
	result, err := s.submit(ctx, cmd)
	if err != nil {
		return nil, err
	}
	c.reached.committed = time.Now()
	g, results := describe(&result)
	g.version, g.plain = result.Version, !result.WaitsForVMs && !result.Replayed
	g.ofVMs = result.WaitsForVMs || len(result.VMs)+len(result.Handled) > 0

	if waits {
		// If the queue used up the hold, every change of an overload would cost a second request.
		ctx, cancel := context.WithDeadline(ctx, c.began.Add(c.queued+hold))
		defer cancel()
		if s.awaitEnforced(ctx, &g) {
			if !result.Replayed {
				s.metrics.enforced(c.began)
				s.metrics.stages.add(c)
			}
			s.awaitVMs(ctx, c, &g)
			return s.report(c, &g, results, waits)
		}
	}
	if !result.Replayed {
		s.timeUnattended(c, g)
	}
	return s.report(c, &g, results, waits)
}

// timeUnattended times a change that no request is left to wait for. Leaving
// those out would drop the slowest changes from the metrics.
func (s *Server) timeUnattended(c *caller, g goal) {
	account, began := c.holder(), c.began
	if !s.unattended.Take(account, 1) {
		return
	}
	go func() {
		defer s.unattended.Return(account, 1)
		ctx, cancel := context.WithTimeout(context.Background(), slowestTimed)
		defer cancel()
		if s.awaitEnforced(ctx, &g) || ctx.Err() != nil {
			s.metrics.enforced(began)
		}
	}()
}

// resume waits for a change that an earlier request committed.
func (s *Server) resume(ctx context.Context, w Waiting, g *goal) (*reply[client.Change], error) {
	hold, waits, err := w.hold()
	if err != nil {
		return nil, err
	}
	c := callerOf(ctx)
	if waits {
		ctx, cancel := context.WithDeadline(ctx, c.began.Add(hold))
		defer cancel()
		if s.awaitEnforced(ctx, g) {
			s.awaitVMs(ctx, c, g)
		}
	}
	return s.report(c, g, nil, waits)
}

func (s *Server) awaitEnforced(ctx context.Context, g *goal) bool {
	await := func(t id.Tenant) bool { return s.backend.AwaitEnforced(ctx, t, g.version) == nil }
	g.enforced = await(g.tenant) && !slices.ContainsFunc(g.affected, func(t id.Tenant) bool { return !await(t) })
	return g.enforced
}

// operation reads what the change still asks of VMs. An operator's wait covers whichever tenants the version changed.
func (g *goal) operation(st *state.State, c *caller) state.Operation {
	own := st.Operation(g.tenant, g.version)
	if !c.isOperator() || g.tenant == id.Fleet {
		return own
	}
	all := st.Operation(id.Fleet, g.version)
	all.Forgotten = own.Forgotten
	return all
}

// awaitVMs returns when each of the change's VMs has done as it asks or is in trouble, or when ctx ends.
func (s *Server) awaitVMs(ctx context.Context, c *caller, g *goal) {
	if g.plain {
		return
	}
	var op state.Operation
	s.backend.Peek(func(st *state.State) { op = g.operation(st, c) })
	for _, open := range op.Open {
		if s.backend.Await(ctx, open.Tenant, func(st *state.State) bool { return !st.Expects(g.version, open) }) != nil {
			return
		}
	}
}

// report says how far a change has come. If the caller asked to wait, anything short of done is an error.
func (s *Server) report(c *caller, g *goal, results []client.EditResult, waited bool) (*reply[client.Change], error) {
	out := &reply[client.Change]{Body: client.Change{Epoch: formatEpoch(c.epoch), Version: client.Version(g.version), Stage: client.Enforced, Results: results}}
	change := &out.Body
	if g.tenant != id.Fleet {
		change.Tenant = client.TenantID(g.tenant.String())
	}
	if g.enforced && g.plain {
		return out, nil
	}
	behind, awaited := id.Fleet, g.version
	var op state.Operation
	s.backend.Peek(func(st *state.State) {
		for _, t := range g.affected {
			if !st.Enforced(t, g.version) {
				change.Stage, behind = client.Committed, t
			}
		}
		if !st.Enforced(g.tenant, g.version) {
			change.Stage, behind = client.Committed, g.tenant
		}
		if len(g.affected) == 0 && !st.Ledger().Enforced(g.tenant, g.version) {
			s.unfinished.add(ownChange{st.Ledger().Epoch(), g.tenant, g.version})
		}
		if st.Ledger().Enforced(behind, g.version) { // it altered nothing, so what holds it up is an earlier change
			awaited = st.Ledger().Oldest(behind)
		}
		op = g.operation(st, c)
	})
	change.PendingVMs = pendingVMs(&op)
	if op.Forgotten && g.ofVMs && change.Done() {
		return nil, fail(client.CodeNoHistory, "version", "version %d is enforced, but failures of that age, or of a deleted tenant, are no longer kept, so only the audit trail can say whether its VMs did as it asked", g.version)
	}
	if !waited || change.Done() {
		return out, nil
	}
	if change.Stage == client.Committed && (behind == g.tenant || c.isOperator()) {
		change.Progress = s.progressOf(c, behind, awaited)
	}
	var failure *client.Error
	if problem := op.Problem(); problem != "" && change.Stage == client.Enforced {
		failure = fail(client.CodeVMFailed, "", "the change is enforced, but %s", problem)
	} else {
		failure = fail(client.CodeWaitTimeout, "", "the wait timed out; version %d is committed and will take effect, so do not send it again: %s", g.version, change.Summary())
	}
	failure.Change = change
	return nil, failure
}

// pendingVMs includes one that has failed for good, so that such a change never counts as done.
func pendingVMs(op *state.Operation) (vms []client.VMID) {
	for _, open := range op.Open {
		vms = append(vms, client.VMID(open.VM.String()))
	}
	if op.Failure != nil && !slices.Contains(vms, client.VMID(op.Failure.VM.String())) {
		vms = append(vms, client.VMID(op.Failure.VM.String()))
	}
	return vms
}

// progress converts a count of hosts. Which hosts they are is the operator's business alone.
func (s *Server) progress(p rollout.Progress, nameHosts bool) client.Progress {
	out := client.Progress{Hosts: p.Hosts, Done: p.Done}
	if !nameHosts {
		return out
	}
	s.backend.Peek(func(st *state.State) {
		for _, w := range p.Waiting[:min(len(p.Waiting), namedHolders)] {
			out.Waiting = append(out.Waiting, client.Holder{
				Host: client.HostID(w.Host.String()), Name: hostName(st, w.Host),
				Fenced: w.Fenced, LosesLeaseInMS: w.LosesLeaseIn.Milliseconds(),
			})
		}
	})
	return out
}

func epochOf(st *state.State) client.Epoch { return formatEpoch(st.Ledger().Epoch()) }

func formatEpoch(e id.Epoch) client.Epoch { return client.Epoch(strconv.FormatUint(uint64(e), 16)) }
