package api

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/pause"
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
	vms      []id.VM     // that it starts or stops
	enforced bool        // known to be
	graced   bool        // hosts that are not heard have had their time to be
	// goneBy has, for each of vms that a later change has deleted, a version that is no older than that change.
	goneBy map[id.VM]id.Version
}

// commit submits a command, and waits as the request asks. describe turns the
// result into a goal and the edits' results.
func (s *Server) commit(ctx context.Context, w Waiting, cmd *state.Command,
	describe func(*state.Result) (goal, []client.EditResult)) (*reply[client.Change], error) {
	hold, waits, err := w.hold()
	if err != nil {
		return nil, err
	}
	endTurn, err := s.bulkTurn(ctx, cmd)
	if err != nil {
		return nil, err
	}
	result, err := s.submit(ctx, cmd)
	if err != nil {
		endTurn(nil)
		return nil, err
	}
	g, results := describe(&result)
	g.version = result.Version
	endTurn(&g)

	c := callerOf(ctx)
	if result.Replayed && c.isOperator() && g.tenant != id.Fleet && result.Tenant == id.Fleet {
		// An answer from before the revision does not say whose change it was, and the name may have passed on.
		s.backend.Peek(func(st *state.State) { g.affected = append(g.affected, st.RollingOut(g.version)...) })
	}
	if waits {
		// If the queue used up the hold, every change of an overload would cost a second request.
		ctx, cancel := context.WithDeadline(ctx, c.began.Add(c.queued+hold))
		defer cancel()
		if s.awaitEnforced(ctx, &g) {
			if !result.Replayed {
				s.metrics.enforced(c.began)
			}
			s.awaitVMs(ctx, &g)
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
			s.awaitVMs(ctx, g)
		}
	}
	return s.report(c, g, nil, waits)
}

func (s *Server) awaitEnforced(ctx context.Context, g *goal) bool {
	await := func(t id.Tenant) bool { return s.backend.AwaitEnforced(ctx, t, g.version) == nil }
	g.enforced = await(g.tenant) && !slices.ContainsFunc(g.affected, func(t id.Tenant) bool { return !await(t) })
	return g.enforced
}

// awaitVMs returns when no VM is starting or stopping, or ctx ends.
func (s *Server) awaitVMs(ctx context.Context, g *goal) {
	// That a host is back reaches this replica later than what it has had logged, and with no command to wake a wait.
	if s.awaitSettled(ctx, g) && pause.For(ctx, timing.Renew) == nil {
		g.graced = true
		s.awaitSettled(ctx, g)
	}
}

// awaitSettled reports whether any VM was left with a host that is not heard.
func (s *Server) awaitSettled(ctx context.Context, g *goal) (unheard bool) {
	for _, v := range g.vms {
		tenant := g.tenant
		s.backend.Peek(func(st *state.State) {
			if record := st.FindVM(v); record != nil && g.goneBy[v] == 0 {
				tenant = record.Tenant
			}
		})
		settled := func(st *state.State) bool {
			status, reason := s.statusOf(st, g, v)
			unheard = unheard || reason == reasonUnheard
			return !inTransit(status)
		}
		if s.backend.Await(ctx, tenant, settled) != nil {
			return false
		}
	}
	return unheard
}

// miss notes that a VM's deletion has overtaken the change.
func (g *goal) miss(st *state.State, v id.VM) {
	if g.goneBy == nil {
		g.goneBy = map[id.VM]id.Version{}
	}
	g.goneBy[v] = cmp.Or(g.goneBy[v], st.Ledger().Version())
}

// statusOf is a VM's status as a wait sees it.
func (s *Server) statusOf(st *state.State, g *goal, v id.VM) (state.Status, string) {
	record := st.FindVM(v)
	if record == nil {
		g.miss(st, v)
	}
	if by, gone := g.goneBy[v]; gone {
		// It may send until its deletion is enforced. A drain asks only that it leave its host, which its own rollout sees to.
		if g.tenant != id.Fleet && st.EnforcedUpTo(g.tenant) < by {
			return state.StatusStopping, ""
		}
		return state.StatusStopped, ""
	}
	status, reason := s.vmStatus(st, record)
	if h := st.Ledger().Host(record.Host); status == state.StatusUnreachable && reason != reasonUnheard && h != nil && len(h.Sessions) > 0 {
		// The host is only fenced. Within a lease it joins again, or the VM is moved or fails.
		return state.StatusStarting, reason
	}
	return status, reason
}

func inTransit(s state.Status) bool { return s == state.StatusStarting || s == state.StatusStopping }

// report says how far a change has come. If the caller asked to wait, anything short of done is an error.
func (s *Server) report(c *caller, g *goal, results []client.EditResult, waited bool) (*reply[client.Change], error) {
	out := &reply[client.Change]{Body: client.Change{Epoch: formatEpoch(c.epoch), Version: client.Version(g.version), Stage: client.Enforced, Results: results}}
	change := &out.Body
	if g.tenant != id.Fleet {
		change.Tenant = client.TenantID(g.tenant.String())
	}
	if g.enforced && len(g.vms) == 0 {
		return out, nil // without the state's lock, which under load means waiting for a batch of commands
	}
	behind, awaited := id.Fleet, g.version
	var failure *client.Error
	s.backend.Peek(func(st *state.State) {
		for _, t := range g.affected {
			if !st.Enforced(t, g.version) {
				change.Stage, behind = client.Committed, t
			}
		}
		if !st.Enforced(g.tenant, g.version) {
			change.Stage, behind = client.Committed, g.tenant
		}
		if st.Ledger().Enforced(behind, g.version) { // it altered nothing, so what holds it up is an earlier change
			awaited = st.Ledger().Oldest(behind)
		}
		for _, v := range g.vms {
			status, reason := s.statusOf(st, g, v)
			if status == state.StatusRunning || status == state.StatusStopped {
				continue
			}
			change.PendingVMs = append(change.PendingVMs, client.VMID(v.String()))
			if !inTransit(status) && (reason != reasonUnheard || g.graced) && failure == nil {
				failure = fail(client.CodeVMFailed, "", "the change is enforced, but VM %s is %s: %s", st.FindVM(v).Name, status, reason)
			}
		}
	})
	if !waited || change.Done() {
		return out, nil
	}
	if change.Stage == client.Committed {
		if behind == g.tenant || c.isOperator() {
			change.Progress = new(s.progress(s.backend.Progress(behind, awaited), c.isOperator()))
		}
		failure = nil
	}
	if failure == nil {
		failure = fail(client.CodeWaitTimeout, "", "the wait timed out; version %d is committed and will take effect, so do not send it again: %s", g.version, change.Summary())
	}
	failure.Change = change
	return nil, failure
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
