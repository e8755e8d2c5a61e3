package frame

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func HostName(st *store.View, h id.Host) string {
	record, _ := st.Host(h)
	return cmp.Or(record.Name, h.String())
}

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

// Hold returns how long the request may wait, and whether it waits at all.
func (w Waiting) Hold() (hold time.Duration, waits bool, _ error) {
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
		return 0, false, Fail(client.CodeInvalid, "timeout", "%.40q is not a time from 0s to 60s: to wait longer, ask again for the change by its version", w.Timeout)
	}
	return hold, waits, nil
}

// Goal is what remains for a committed change to be done.
type Goal struct {
	Tenant   id.Tenant
	Version  id.Version
	Affected []id.Tenant // the other tenants that it changed
	enforced bool        // known to be
	// plain says that it is known to ask nothing of any VM, and OfVMs that it may have.
	plain, OfVMs bool
	// timed made the change, which the metrics have yet to count.
	timed *Caller
}

// Commit submits a command, and waits as the request asks. describe turns the
// result into a goal and the edits' results.
func (s *Server) Commit(ctx context.Context, w Waiting, cmd *apply.Command,
	describe func(*model.Result) (Goal, []client.EditResult)) (*Reply[client.Change], error) {
	c := CallerOf(ctx)
	c.reached.parsed = time.Now()
	hold, waits, err := w.Hold()
	if err != nil {
		return nil, err
	}
	result, err := s.Submit(ctx, cmd)
	if err != nil {
		return nil, err
	}
	c.reached.committed = time.Now()
	g, results := describe(&result)
	g.Version, g.plain = result.Version, !result.WaitsForVMs && !result.Replayed
	c.readsNoMore = g.plain && cmd.Change != nil
	g.OfVMs = result.WaitsForVMs || len(result.VMs)+len(result.Handled) > 0

	if !result.Replayed {
		g.timed = c
		defer s.timeUnattended(&g)
	}
	// If the queue used up the hold, every change of an overload would time out.
	return s.attend(ctx, c, &g, results, c.Queued+hold, waits)
}

// attend waits for a change as the request asks, and reports on it.
func (s *Server) attend(ctx context.Context, c *Caller, g *Goal, results []client.EditResult, hold time.Duration, waits bool) (*Reply[client.Change], error) {
	if waits {
		ctx, cancel := context.WithDeadline(ctx, c.Began.Add(hold))
		defer cancel()
		if s.awaitEnforced(ctx, g) {
			s.awaitVMs(ctx, c, g)
		}
	}
	out, err := s.report(c, g, results, waits)
	if change := timedOut(err); change != nil && c.follows() && ctx.Err() == nil {
		s.follow(ctx, c, g, change)
		return s.report(c, g, results, waits)
	}
	return out, err
}

// ReadsNoMore reports whether Backend.AwaitEnforced may return before the newest state shows the change as enforced.
func ReadsNoMore(ctx context.Context) bool {
	c, ok := ctx.Value(CallerKey{}).(*Caller)
	return ok && c.readsNoMore
}

// timeUnattended times a change that no request is left to wait for. Leaving
// those out would drop the slowest changes from the metrics.
func (s *Server) timeUnattended(g *Goal) {
	if g.timed == nil {
		return
	}
	account := g.timed.holder()
	if !s.unattended.Take(account, 1) {
		return
	}
	// The request's own memory is no longer charged for, so only its times are kept.
	c := &Caller{Began: g.timed.Began, Unread: g.timed.Unread, Queued: g.timed.Queued, reached: g.timed.reached}
	rest := &Goal{Tenant: g.Tenant, Version: g.Version, Affected: g.Affected, timed: c}
	go func() {
		defer s.unattended.Return(account, 1)
		ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), CallerKey{}, c), slowestTimed)
		defer cancel()
		if !s.awaitEnforced(ctx, rest) && ctx.Err() != nil {
			s.Metrics.enforced(c)
		}
	}()
}

// Resume waits for a change that an earlier request committed.
func (s *Server) Resume(ctx context.Context, w Waiting, g *Goal) (*Reply[client.Change], error) {
	hold, waits, err := w.Hold()
	if err != nil {
		return nil, err
	}
	return s.attend(ctx, CallerOf(ctx), g, nil, hold, waits)
}

func (s *Server) awaitEnforced(ctx context.Context, g *Goal) bool {
	await := func(t id.Tenant) bool { return s.Backend.AwaitEnforced(ctx, t, g.Version) == nil }
	g.enforced = await(g.Tenant) && !slices.ContainsFunc(g.Affected, func(t id.Tenant) bool { return !await(t) })
	if g.enforced && g.timed != nil {
		s.Metrics.enforced(g.timed)
		g.timed = nil
	}
	return g.enforced
}

// operation reads what the change still asks of VMs. An operator's wait covers whichever tenants the version changed.
func (g *Goal) operation(st *store.View, c *Caller) model.Operation {
	own := st.Operation(g.Tenant, g.Version)
	if !c.IsOperator() || g.Tenant == id.Fleet {
		return own
	}
	all := st.Operation(id.Fleet, g.Version)
	all.Forgotten = own.Forgotten
	return all
}

// awaitVMs returns when each of the change's VMs has done as it asks or is in trouble, or when ctx ends.
func (s *Server) awaitVMs(ctx context.Context, c *Caller, g *Goal) {
	if g.plain {
		return
	}
	var op model.Operation
	s.Backend.Peek(func(st *store.View) { op = g.operation(st, c) })
	for _, open := range op.Open {
		if s.Backend.Await(ctx, open.Tenant, func(st *store.View) bool { return !st.Expects(g.Version, open) }) != nil {
			return
		}
	}
}

// report says how far a change has come. If the caller asked to wait, anything short of done is an error.
func (s *Server) report(c *Caller, g *Goal, results []client.EditResult, waited bool) (*Reply[client.Change], error) {
	out := &Reply[client.Change]{Body: client.Change{Epoch: FormatEpoch(c.Epoch), Version: client.Version(g.Version), Stage: client.Enforced, Results: results}}
	change := &out.Body
	if g.Tenant != id.Fleet {
		change.Tenant = client.TenantID(g.Tenant.String())
	}
	if g.enforced && g.plain {
		return out, nil
	}
	behind, awaited := id.Fleet, g.Version
	var op model.Operation
	s.Backend.Peek(func(st *store.View) {
		for _, t := range g.Affected {
			if !st.Enforced(t, g.Version) {
				change.Stage, behind = client.Committed, t
			}
		}
		if !st.Enforced(g.Tenant, g.Version) {
			change.Stage, behind = client.Committed, g.Tenant
		}
		if st.Ledger().Enforced(behind, g.Version) { // it altered nothing, so what holds it up is an earlier change
			awaited = st.Ledger().Oldest(behind)
		}
		op = g.operation(st, c)
	})
	change.PendingVMs = pendingVMs(&op)
	if op.Forgotten && g.OfVMs && change.Done() {
		return nil, Fail(client.CodeNoHistory, "version", "version %d is enforced, but failures of that age, or of a deleted tenant, are no longer kept, so only the audit trail can say whether its VMs did as it asked", g.Version)
	}
	if !waited || change.Done() {
		return out, nil
	}
	if change.Stage == client.Committed && (behind == g.Tenant || c.IsOperator()) {
		change.Progress = s.ProgressOf(c, behind, awaited)
	}
	var failure *client.Error
	if problem := op.Problem(); problem != "" && change.Stage == client.Enforced {
		failure = Fail(client.CodeVMFailed, "", "the change is enforced, but %s", problem)
	} else {
		failure = Fail(client.CodeWaitTimeout, "", "the wait timed out; version %d is committed and will take effect, so do not send it again: %s", g.Version, change.Summary())
	}
	failure.Change = change
	return nil, failure
}

// pendingVMs includes one that has failed for good, so that such a change never counts as done.
func pendingVMs(op *model.Operation) (vms []client.VMID) {
	for _, open := range op.Open {
		vms = append(vms, client.VMID(open.VM.String()))
	}
	if op.Failure != nil && !slices.Contains(vms, client.VMID(op.Failure.VM.String())) {
		vms = append(vms, client.VMID(op.Failure.VM.String()))
	}
	return vms
}

// Progress converts a count of hosts. Which hosts they are is the operator's business alone.
func (s *Server) Progress(p rollout.Progress, nameHosts bool) client.Progress {
	out := client.Progress{Hosts: p.Hosts, Done: p.Done}
	if !nameHosts {
		return out
	}
	s.Backend.Peek(func(st *store.View) {
		for _, w := range p.Waiting[:min(len(p.Waiting), namedHolders)] {
			out.Waiting = append(out.Waiting, client.Holder{
				Host: client.HostID(w.Host.String()), Name: HostName(st, w.Host),
				Fenced: w.Fenced, LosesLeaseInMS: w.LosesLeaseIn.Milliseconds(),
			})
		}
	})
	return out
}

func EpochOf(st *store.View) client.Epoch { return FormatEpoch(st.Ledger().Epoch()) }

func FormatEpoch(e id.Epoch) client.Epoch { return client.Epoch(strconv.FormatUint(uint64(e), 16)) }
