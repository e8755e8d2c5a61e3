package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/lab/check"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// truth is the log, applied at the instant when the first replica applies it.
// No client could be answered or see a confirmation sooner, so a record stamped
// from here holds the product to the tightest times.
type truth struct {
	// passed has the changes that an advance has confirmed. A later restore takes none back.
	passed map[rollout.Mark]bool
	*state.Live
	log      [][]byte
	results  []fingerprint.Sum // the running hash after each command
	loggedAt map[id.Version]record.Time
	operator model.TokenID
	waiting  map[uint64]func(model.Result) // by the request's nonce
	// unconfirmed holds places in the record's Changes.
	unconfirmed []int
	// floored is when the floor reached each of those changes.
	floored []record.Time
	// grants says of each that it then waited for that floor to reach its hosts.
	grants []bool
	// awaited has the hosts that each of those changes concerns, while they hold its tenant.
	awaited [][]*host
	// directories has one for each version.
	directories []directory
	words       map[witnessAt]word
	channels    map[linkKeys]wire.Channel
	// draining says that a drain has yet to uncordon its host.
	draining bool
}

// submit proposes a command through one controller after another, until it is logged.
func (w *world) submit(c apply.Command, done func(model.Result)) {
	c.Request, c.Actor = model.RequestID{After: w.truth.Ledger().Version(), Nonce: w.rng.Uint64() | 1}, w.truth.operator
	w.truth.waiting[c.Request.Nonce] = done
	encoded := c.Encode()
	var last *attempt
	propose := func() bool {
		if w.truth.waiting[c.Request.Nonce] == nil {
			return false
		}
		if via := cmp.Or(w.via, pick(w.schedule, w.controllers...)); via.raft != nil && !last.queued() {
			via.later(0, func() {
				if c.Change != nil && !w.unscheduled {
					last = via.admission.submit(&c, encoded)
				} else {
					via.propose(encoded)
				}
			})
		}
		return true
	}
	propose()
	w.every(func() time.Duration { return 200 * time.Millisecond }, propose)
}

// committed is told of each command that a replica applies, and how many came before it.
func (w *world) committed(by *controller, before int, encoded []byte) {
	t := &w.truth
	if before < len(t.log) {
		if !bytes.Equal(t.log[before], encoded) {
			w.fail(check.NothingLost, "%s gives version %d a second meaning", by.name, before+1)
		}
		return
	}
	t.log = append(t.log, encoded)
	c, err := apply.Decode(encoded)
	w.must(err)
	panel := t.Ledger().Panel().ID
	if c.Rollout != nil {
		w.noteReturn(c.Rollout.Join)
		w.checkLosses(c.Rollout.Losses)
	}
	result := t.Apply(c)
	if result.Panic != "" {
		panic(result.Panic)
	}
	t.results = append(t.results, t.Results())
	t.recordDirectory()
	if t.passed == nil {
		t.passed, t.loggedAt = map[rollout.Mark]bool{}, map[id.Version]record.Time{}
	}
	t.loggedAt[t.Ledger().Version()] = w.now
	for _, mark := range result.Outcome.Enforced {
		t.passed[mark] = t.Enforced(mark.Tenant, mark.Version)
	}
	if r := c.Rollout; r != nil && r.Join != nil && t.Ledger().Events().Fleet {
		w.hostByID(r.Join.Host).movedAt = w.now
	}
	w.traceCommand(c, &result)
	if done := t.waiting[c.Request.Nonce]; done != nil {
		delete(t.waiting, c.Request.Nonce)
		done(result)
	} else if c.Request.Nonce != 0 {
		w.saw(RequestLoggedTwice)
	}
	if len(result.Outcome.Lost)+len(result.Outcome.Returned) > 0 || c.DeclareHostOff != nil || c.Note != nil {
		w.recordRescues(result.Version)
	}
	if c.Expire != nil {
		w.recordExpiries(&result)
	}
	if w.live != nil {
		w.recordBindings(t.Ledger().Version())
	}
	t.unconfirmed = slices.DeleteFunc(t.unconfirmed, func(i int) bool {
		change := &w.rec.Changes[i]
		tenant, v := id.Tenant(change.Tenant), id.Version(change.Version)
		enforced := t.Enforced(tenant, v)
		if t.floored[i] == record.Forever && (enforced || t.Ledger().Floor(tenant) >= v) {
			t.floored[i], t.grants[i] = w.now, !t.Ledger().Enforced(tenant, v)
		}
		if enforced {
			change.Outcome, change.Confirmed = record.Enforced, w.now
			if t.grants[i] {
				w.checkSheds(change)
			}
			w.burst(tenant)
			for _, h := range t.awaited[i] {
				h.owes.add(tenant, v, t.grants[i])
			}
		}
		t.awaited[i] = slices.DeleteFunc(t.awaited[i], func(h *host) bool { return !heldThrough(t.Ledger(), tenant, h.id) })
		return enforced
	})
	w.confirmNetworks()
	w.dropGrantsOfForgottenTenants()
	for _, m := range w.machines {
		w.checkLease(m)
	}
	if !w.healing && slices.ContainsFunc(t.Ledger().Events().Edits, func(e rollout.Edit) bool { return e.Gone }) {
		w.saw(TenantForgotten)
	}
	w.react(&result.Outcome, t.Ledger().Panel().ID != panel && panel != 0)
}

func (w *world) recordChange(tenant id.Tenant, sent record.Time, v id.Version, edits []record.Edit) {
	w.tracef("v%d of tenant %d: %v", v, tenant, edits)
	w.checkSpread(tenant, v)
	w.truth.awaited = append(w.truth.awaited, w.concerned(tenant))
	w.truth.unconfirmed = append(w.truth.unconfirmed, len(w.rec.Changes))
	w.truth.floored, w.truth.grants = append(w.truth.floored, record.Forever), append(w.truth.grants, false)
	w.rec.Changes = append(w.rec.Changes, record.Change{
		Tenant: record.Tenant(tenant), Outcome: record.Committed, Version: record.Version(v), Due: sent, Sent: sent, Answered: w.now, Edits: edits,
	})
}

// concerned lists the hosts that the latest command's barriers wait for, on a tenant's behalf.
func (w *world) concerned(tenant id.Tenant) (hosts []*host) {
	ledger := w.truth.Ledger()
	for _, b := range ledger.Events().Barriers {
		for _, slot := range ledger.Awaits(b) {
			if b.Tenant == tenant {
				hosts = append(hosts, w.hostByID(ledger.HostAt(slot).ID))
			}
		}
	}
	return hosts
}

// recordRescues records the moves that the controllers make by themselves, of VMs that a lost host never ran.
func (w *world) recordRescues(v id.Version) {
	for _, t := range w.tenants {
		var moves []record.Edit
		for _, vm := range w.vmsOf(t.id) {
			if vm.Placed == v && !vm.Second.Former {
				w.saw(Rescued)
				moves = append(moves, record.Edit{Op: record.MoveVM, VM: record.VM(vm.ID), Host: record.Host(vm.Host)})
			}
		}
		if moves != nil {
			w.recordChange(t.id, w.now, v, moves)
		}
	}
}

// checkFloors judges the packets again, with each step of the firewall pinned to the instant
// when the floor moved. One firewall needs only some choice of instants, and a fault can hide
// for long among the many; the design says that this choice always works.
func (w *world) checkFloors() (violations []check.Violation) {
	pinned := record.Record{Pools: w.rec.Pools, Networks: w.rec.Networks, Sends: w.rec.Sends, Fates: w.rec.Fates, Faults: w.rec.Faults, Timing: record.Timing{Lease: timing.Lease}}
	// Hosts hear of a revocation before its step, so these times cannot show that a packet was owed, or was a reply.
	pinned.Unhealthy = []record.Span{{To: record.Forever}}
	for i, c := range w.rec.Changes {
		c.Outcome, c.Sent, c.Confirmed = record.Enforced, w.truth.floored[i], w.truth.floored[i]
		pinned.Changes = append(pinned.Changes, c)
	}
	for _, v := range check.Run(&pinned).Violations {
		if v.Promise == check.OneFirewall {
			v.Promise = FloorInForce
			violations = append(violations, v)
		}
	}
	return violations
}

// heldThrough reports whether a host has held a tenant all through the latest command. One command can end
// its last VM there and give it another, which it has only with every change before.
func heldThrough(l *rollout.Ledger, tenant id.Tenant, host id.Host) bool {
	if h := l.Host(host); !slices.Contains(l.Events().TenantsChanged, h.Slot()) {
		return slices.Contains(h.Tenants(), tenant)
	}
	table := l.Table(tenant)
	for a := range table.Addrs() {
		if slices.ContainsFunc(table.Spans(a), func(s policy.VMSpan) bool { return s.On(host) && s.From < l.Version() }) {
			return true
		}
	}
	return false
}
