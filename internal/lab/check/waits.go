package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// trips is the most round trips on the path of one change: its request, two barriers, and a commit before, between and after them.
const trips = 6

// catchUp is how long a new leader may take to make every live host current.
const catchUp = 2 * time.Second

// deafRenewals is how long a host that has gone deaf may go on asking for leases.
const deafRenewals = 2 * time.Second

// deafExtra is how much longer than other silent hosts such a one may hold a barrier.
const deafExtra = 250 * time.Millisecond

// A hazard is a stretch in which one of a tenant's hosts may fail to acknowledge.
type hazard struct {
	record.Span
	// silent says that it renews no lease meanwhile, once it has noticed. So it is out for good after one wait, however many hosts are late.
	silent bool
	// noticing is how long that takes.
	noticing time.Duration
	// returned says that it shut down with nothing to keep it from giving its lease back, so that no change may wait for it.
	returned bool
	// oldLease, unless zero, is when the wait for a lease that the host lost before the tenant came would have ended, but for an election.
	// The span is then the tenant's stay.
	oldLease record.Time
	// ofHost has all the hazards of the same host, which a zone's thousands would otherwise be searched for.
	ofHost []hazard
}

// precedes reports whether the same host falls silent again after this hazard has ended, and by a time.
func (z hazard) precedes(next hazard, by record.Time) bool {
	return next.silent && next.From > z.From && next.From >= z.To && next.From <= by
}

// hazards lists what the faults did to hosts while those held the tenant.
func (t *tenant) hazards() tenantHazards {
	var all []hazard
	held := map[record.Host][]record.Span{} // by faulty host, or by zero for a place that the client never learned
	hold := func(h record.Host, from, to record.Time) {
		if h == 0 || t.hosts.hazards[h] != nil {
			held[h] = append(held[h], record.Span{From: from, To: to})
		}
	}
	for _, l := range t.vms {
		for i, v := range l.states {
			until := record.Forever
			if i+1 < len(l.from) {
				until = t.steps[l.from[i+1]].settled
			}
			if v.exists() {
				hold(v.host, t.steps[l.from[i]].earliest, until)
			}
			if v.exists() && v.second != 0 {
				hold(v.second, t.steps[l.from[i]].earliest, until)
			}
		}
		for _, d := range l.doubts {
			if d.edit.Op == record.CreateVM || d.edit.Op == record.MoveVM {
				hold(d.edit.Host, d.since, record.Forever)
			}
		}
	}
	add := func(hazards []hazard, tenancies []record.Span) {
		for _, z := range hazards {
			part := z
			part.From, part.To = record.Forever, 0
			for _, s := range tenancies {
				if s.From <= z.To && z.From <= s.To {
					part.From, part.To = min(part.From, max(s.From, z.From)), max(part.To, min(s.To, z.To))
				} else if t.cameDuringRenewedWait(z, s.From) {
					all = append(all, hazard{Span: record.Span{Host: z.Host, From: s.From, To: s.To}, oldLease: z.To})
				}
			}
			if z.silent && part.From != record.Forever {
				part.From = z.From // Its lease runs out from there, whenever the tenant came.
			}
			if part.From != record.Forever {
				all = append(all, part)
			}
		}
	}
	for h, tenancies := range held {
		add(t.hosts.hazards[h], tenancies)
	}
	if anywhere := held[0]; anywhere != nil {
		for _, hazards := range t.hosts.hazards {
			add(hazards, anywhere)
		}
	}
	return linkByHost(all)
}

// cameDuringRenewedWait reports whether a tenant came to a host after a hazard, but while a new leader was still waiting out the host's old lease.
// The leader cannot tell that nothing runs on that lease, and whatever does could load the tenant.
func (c *checker) cameDuringRenewedWait(z hazard, came record.Time) bool {
	return z.To < came && !z.returned && c.hosts.unhealthy.touch(z.Host, z.From, z.To) && came <= c.afterOutages(z.To, byThen, c.hosts.oneWait)
}

// tenantHazards has the same ones twice.
type tenantHazards struct {
	all    []hazard
	byHost map[record.Host][]hazard
}

func linkByHost(all []hazard) tenantHazards {
	byHost := map[record.Host][]hazard{}
	for _, z := range all {
		byHost[z.Host] = append(byHost[z.Host], z)
	}
	link := func(some []hazard) {
		for i := range some {
			some[i].ofHost = byHost[some[i].Host]
		}
	}
	link(all)
	for _, some := range byHost {
		link(some)
	}
	return tenantHazards{all, byHost}
}

// ofNewVMs are those of the hosts on which a change creates VMs.
func (z tenantHazards) ofNewVMs(c *record.Change) (own []hazard) {
	for _, e := range c.Edits {
		if e.Op == record.CreateVM && e.Host == 0 {
			return z.all
		} else if e.Op == record.CreateVM {
			own = append(own, z.byHost[e.Host]...)
		}
	}
	return own
}

// checkWaits holds each change to Bounded wait.
func (t *tenant) checkWaits() {
	if t.rec.Timing.Slack == 0 {
		return
	}
	type wait struct {
		change   *record.Change
		barriers int
		opens    bool
	}
	var long []wait
	judge := func(c *record.Change, barriers int, opens bool) {
		if max(c.Answered, c.Confirmed).Sub(c.Sent) > t.rec.Timing.Slack {
			long = append(long, wait{c, barriers, opens})
		}
	}
	var revoked record.Time // when the revocations so far had all been confirmed
	for _, s := range t.steps[1:] {
		if s.shortens || slices.ContainsFunc(s.change.Edits, revokes) {
			revoked = max(revoked, s.latest)
		}
		barriers := 1
		// A grant passes one barrier for the revocations before it, and one for its floor.
		// An edit that alters nothing waits for every change before it, grants included.
		if (s.grants || s.repeats) && revoked > s.change.Sent {
			barriers++
		}
		judge(s.change, barriers, s.grants || s.repeats)
	}
	for _, c := range t.changes {
		if c.Outcome == record.Unknown {
			judge(c, 2, true)
		}
	}
	for _, c := range t.refused {
		if isRevocation(c) {
			judge(c, 0, false)
		}
	}
	if len(long) == 0 {
		return
	}
	// One tenant can have most of a run's changes, and a zone's hosts.
	hazards := t.hazards()
	inParallel(slices.Collect(slices.Chunk(long, 256)), func(some []wait) {
		for _, w := range some {
			began := t.reached(w.change)
			if w.opens {
				began = t.reloaded(began, max(w.change.Answered, w.change.Confirmed))
			}
			t.checkWait(w.change, began, w.barriers, hazards)
		}
	})
}

func revokes(e record.Edit) bool {
	if e.Op == record.BindSecond || e.Op == record.SwapHosts {
		return e.Op == record.BindSecond && e.Host == 0
	}
	if editsRules(&e) {
		return !e.Opens()
	}
	return e.Op != record.AddMember && e.Op != record.CreateVM && e.Op != record.Lift
}

func (t *tenant) checkWait(c *record.Change, began record.Time, barriers int, hazards tenantHazards) {
	timing, ended := t.rec.Timing, max(c.Answered, c.Confirmed)
	// Round trips count only where no wait is due. The bound on a wait includes them.
	margin := timing.Slack + trips*timing.RoundTrip
	// Without this margin a host that is merely overworked could not be told from one of another tenant.
	short := margin + t.hosts.lag(began, ended)

	// A create then waits for its own host to start the VM and say so, or else to lose its lease and the VM.
	stages := append(slices.Repeat([][]hazard{hazards.all}, barriers), hazards.ofNewVMs(c))
	limit := func(due record.Time) record.Time {
		return max(due.Add(timing.Slack), began.Add(short)).Add(t.queued(c, ended))
	}
	due := t.due(began, ended, stages, func(fault, due record.Time) bool { return fault <= due.Add(short) })
	if ended <= limit(due) {
		return
	}
	// The stalls before a fault may have carried the change into it.
	stalled := t.hosts.stalled(began, ended)
	carried := t.due(began, ended, stages, func(fault, due record.Time) bool {
		after := fault.Sub(due) - short
		return after <= 0 || after <= stalled && after <= t.hosts.stalled(began, fault)
	})
	if ended <= limit(carried).Add(stalled) {
		t.update(func(r *Result) { r.SlowUnderStrain++ })
		return
	}
	t.report(BoundedWait, t.id, c.Sent, "%s waited %v, and the faults of its tenant's hosts and of the leader explain %v",
		describe(c), ended.Sub(c.Sent).Round(time.Millisecond), due.Sub(c.Sent).Round(time.Millisecond))
}

// An inTime reports whether a fault began early enough to meet a change that was otherwise due by some time.
type inTime func(fault, due record.Time) bool

// byThen is the inTime that allows no margin.
func byThen(fault, due record.Time) bool { return fault <= due }

// due is when a change must have passed all its stages. Each can only put that off, so it stops at the first time that is enough.
func (c *checker) due(began, enough record.Time, stages [][]hazard, meets inTime) record.Time {
	due := began
	for _, stage := range stages {
		due = c.cleared(began, due, enough, meets, stage)
	}
	return due
}

// reached is when a change's time starts to count. A client may lose two of its timeouts to a faulty controller, and no more.
func (c *checker) reached(change *record.Change) record.Time {
	return change.Sent.Add(min(change.Detour, 2*c.rec.Timing.Wait))
}

// cleared is when a barrier must be clear that began between two times.
func (c *checker) cleared(earliest, latest, enough record.Time, meets inTime, hazards []hazard) record.Time {
	// An outage keeps the barrier from sound hosts too, which may fail before they have had it.
	spread := c.afterOutages(latest, meets, func(elected record.Time) record.Time { return elected.Add(catchUp) })
	due := c.afterBacklogs(latest, meets)
	for _, z := range hazards {
		if due >= enough {
			break
		}
		if z.returned || !meets(z.From, spread) {
			continue
		}
		if z.oldLease != 0 {
			if earliest <= z.To {
				due = max(due, c.afterOutages(z.oldLease, meets, c.hosts.oneWait))
			}
			continue
		}
		if z.To < earliest {
			// An election before its end begins the wait for the host's old lease again. A host that stayed healthy has no old lease.
			if c.hosts.unhealthy.touch(z.Host, z.From, z.To) {
				due = max(due, c.afterOutages(z.To, meets, c.hosts.oneWait))
			}
			continue
		}
		since, wait := max(latest, z.From), c.hosts.patientWait
		if z.silent {
			wait = func(t record.Time) record.Time { return c.hosts.oneWait(t).Add(min(z.noticing, deafExtra)) }
		}
		noticed := z.From.Add(z.noticing)
		// One that comes back in time has a new lease, and may fail again.
		if z.silent && !slices.ContainsFunc(z.ofHost, func(next hazard) bool { return z.precedes(next, wait(noticed)) }) {
			since = min(since, noticed)
		}
		out := c.afterOutages(wait(since), meets, wait)
		due = max(due, out, c.afterOutages(wait(c.hosts.lastVouch(z.Host, since, out)), meets, wait))
	}
	return due
}

// afterOutages puts off a time that is due until a wait has followed the election, for each outage that begins before it.
func (c *checker) afterOutages(due record.Time, meets inTime, wait func(elected record.Time) record.Time) record.Time {
	for _, o := range c.hosts.outages {
		if meets(o.From, due) {
			due = max(due, wait(o.To.Add(c.rec.Timing.Election)))
		}
	}
	return due
}

// afterBacklogs is when a barrier must be clear that meets no faulty host. After each outage the controllers
// may take as long as it lasted to work off what has piled up, but no longer than one wait.
func (c *checker) afterBacklogs(due record.Time, meets inTime) record.Time {
	for _, o := range c.hosts.outages {
		if meets(o.From, due) {
			due = max(due, o.To.Add(c.rec.Timing.Election).Add(min(max(o.To.Sub(o.From), catchUp), c.rec.Timing.Wait)))
		}
	}
	return due
}

// checkPromptness holds a delivery that step at allows to Revocations never queue:
// hosts that can be reached apply a revocation within the slack, confirmed or not.
func (w *firewall) checkPromptness(f *flight, at step) {
	timing := w.rec.Timing
	if timing.Slack == 0 {
		return
	}
	heard := w.newest(f.start.Add(-timing.Slack))
	if heard <= at || w.firstAllowing(f, heard) != never {
		return
	}
	// It is the first step from which the packet is denied that had to arrive, behind all before it.
	closed, requested := w.closedAt(f, at, heard), record.Time(0)
	for k := at + 1; k <= closed; k++ {
		requested = max(requested, w.reached(w.steps[k].change))
	}
	requested = max(requested, w.steps[closed].earliest)
	for _, o := range w.hosts.outages {
		if !o.Witnesses && o.From <= f.end {
			requested = max(requested, o.To.Add(timing.Election+catchUp))
		}
	}
	since := f.start.Add(-timing.Slack - trips*timing.RoundTrip - w.hosts.lag(requested, f.end))
	switch {
	case requested > since || w.hosts.disturbed.touch(f.Host, since, f.end) || w.hosts.disturbed.touch(f.fate.Host, since, f.end):
	case requested.Add(w.hosts.stalled(requested, f.end)) > since:
		w.update(func(r *Result) { r.SlowUnderStrain++ })
	default:
		w.report(NeverQueue, w.id, f.At, "%s: it is denied by %s, requested %v before, and both hosts were reachable",
			w.describeFlight(f), describe(w.steps[closed].change), f.start.Sub(w.steps[closed].change.Sent).Round(time.Millisecond))
	}
}

// oneWait is the end of a wait for a host that counts from a time.
func (x *hostIndex) oneWait(t record.Time) record.Time { return t.Add(x.timing.Wait) }

// patientWait is oneWait for a host that may show life.
func (x *hostIndex) patientWait(t record.Time) record.Time {
	due := x.oneWait(t)
	for _, s := range x.mass {
		if s.From <= due && t <= s.To {
			due = max(due, min(t.Add(x.timing.MassWait), s.To.Add(x.timing.Wait)))
		}
	}
	return due
}

// lastVouch is the last vouch for a host between two times, or else the first of them.
func (x *hostIndex) lastVouch(h record.Host, from, to record.Time) record.Time {
	if i, _ := slices.BinarySearch(x.vouches[h], to); i > 0 {
		return max(from, x.vouches[h][i-1])
	}
	return from
}

// lag is what slow controllers can add to the messages of one change between two times.
func (x *hostIndex) lag(from, to record.Time) (sum time.Duration) {
	for _, f := range x.slowControllers {
		if f.From <= to && from <= f.To.Add(trips*f.Delay) {
			sum += trips * f.Delay
		}
	}
	return sum
}

// stalled is how long, between two times, some machine of the run could not keep time.
func (x *hostIndex) stalled(from, to record.Time) (sum time.Duration) {
	first := sort.Search(len(x.strained), func(i int) bool { return x.strained[i].To > from })
	for _, s := range x.strained[first:] {
		start, end := max(from, s.From), min(to, s.To)
		if start >= end {
			break
		}
		sum += end.Sub(start)
	}
	return sum
}

// massSpans finds when over 5% of the hosts, and more than two, may have been late and shown life.
func massSpans(disturbed spans, hosts int) (mass []record.Span) {
	type event struct {
		at   record.Time
		host record.Host
		step int
	}
	var events []event
	for h, list := range disturbed {
		for _, s := range list {
			events = append(events, event{s.From, h, 1}, event{s.To + 1, h, -1})
		}
	}
	slices.SortFunc(events, func(a, b event) int { return cmp.Or(cmp.Compare(a.at, b.at), b.step-a.step) })
	late, open := map[record.Host]int{}, false
	for _, e := range events {
		late[e.host] += e.step
		if late[e.host] == 0 {
			delete(late, e.host)
		}
		many := len(late) > 2 && len(late)*20 > hosts
		if many && !open {
			mass = append(mass, record.Span{From: e.at})
		} else if !many && open {
			mass[len(mass)-1].To = e.at
		}
		open = many
	}
	return mass
}
