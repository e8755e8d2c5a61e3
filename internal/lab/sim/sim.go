// Package sim runs a whole small cluster in one goroutine, from a seed: the real
// consensus core, state machine, rollout, replica, agent and userspace filter, on
// simulated clocks, networks and disks. It draws faults under load, heals them,
// demands progress, and has package check judge the record. A seed replays exactly.
package sim

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/lab/check"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// What the simulation checks by looking inside, beside the promises that its record shows.
const (
	LeaseOutlived   check.Promise = "No lease outlives its session"
	StaleLease      check.Promise = "No lease without what was confirmed"
	TrueDirectory   check.Promise = "A host's directory is the log's at its head"
	FloorInForce    check.Promise = "The floor is the version in force"
	RunningIsLoaded check.Promise = "No VM is reported before its tenant is loaded"
	StaysRunning    check.Promise = "No VM is stopped unasked"
	Progress        check.Promise = "Progress once healed"
	Reconnected     check.Promise = "Served soon after an outage"
	Spread          check.Promise = "A change passes a silent controller"
	TrueResults     check.Promise = "No false result is shown"
	NoCrash         check.Promise = "No crash"
)

// Outcome is what one seed did.
type Outcome struct {
	Seed uint64
	// Violations is empty if every promise held. Those that the record alone shows are also in Check.
	Violations []check.Violation
	Check      *check.Result
	Paths      map[Path]bool
	Simulated  time.Duration
	Changes    int
}

type world struct {
	*schedule
	traffic
	net     *network
	truth   truth
	rec     record.Record
	outcome Outcome
	trace   io.Writer

	controllers []*controller
	hosts       []*host
	machines    []*machine // by address
	tenants     []*tenant
	demands     map[id.Tenant]demand
	live        *liveMoves
	lists       *listing
	ranges      *ranging
	// natAddrs counts the NAT addresses that hosts have had. It stays zero in a run whose hosts do not masquerade.
	natAddrs policy.Addr
	// natLeft says when each former one was last a filter's.
	natLeft map[policy.Addr]record.Time
	// snapshots has the hashes of the large ones that replicas have made.
	snapshots []wire.Sum
	// forgottenVouches has the times of those that are in the record.
	forgottenVouches []record.Time

	// The seed's choice of cluster.
	members                   []core.Member
	voters, nonVoters         int
	fleet, racks, tenantCount int
	// via, unless nil, is the controller that all clients use.
	via                    *controller
	zones                  int // zero if none is named
	maxUpdate, smallTenant int
	lanes, editionsPerTurn int
	laneStalls             float64 // the chance that a turn comes late
	history                time.Duration
	pool                   policy.Prefix
	latePool               time.Duration // when its upper half comes
	snapshotEvery          int
	peerLoss, linkLoss     float64

	// The seed's choice of faults.
	hostMenu     []func(*world, *host)
	controlMenu  []func(*world, *controller)
	controlShare float64
	ambushes     int
	// suspends has the operator suspend a tenant where it would quarantine it whole.
	suspends bool
	// names is nil in a run in which no VM asks for one.
	names *naming
	// unscheduled lets a script flood the link with more than a scheduler would let in.
	unscheduled bool
	// joinsToLose are lost on their way to the log.
	joinsToLose int
	// restored says that the run has had its one restore.
	restored bool
	// astray, unless nil, is the controller that has misread a command, or is about to.
	astray *astray

	// controlFaults counts those in progress.
	controlFaults int
	// controlEvents counts their beginnings and ends.
	controlEvents int
	// loneSilence is controlEvents as of the last time that one controller fell silent to the hosts, with the rest well.
	loneSilence            int
	regrouped, lastRunning record.Time
	service
	// healing is set while no new fault may begin, and frozen while an agent is held in mid-call.
	healing, frozen bool
	// expiriesHeld stands for a leader that has many other expiries to log first.
	expiriesHeld bool
	// clockStopped has no controller know the time.
	clockStopped bool
}

// Run simulates one seed. If trace is not nil, it gets the faults, the log's commands and the agents' messages.
func Run(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace)
	w.voters, w.nonVoters = pick(w.schedule, 1, 3, 3, 3, 3, 5), pick(w.schedule, 0, 0, 0, 1)
	w.fleet = 1 + w.rng.IntN(8)
	if w.chance(0.1) {
		w.fleet, w.racks = 9+w.rng.IntN(6), 1+w.rng.IntN(2)
	}
	w.laneStalls = pick(w.schedule, 0, 0.05)
	if w.chance(0.25) {
		w.zones, w.fleet = pick(w.schedule, 2, 3, 3, 3), max(w.fleet, 3+w.rng.IntN(10))
		w.hostMenu = append(w.hostMenu, some(w.schedule, 1+w.rng.IntN(4), zoneFaults)...)
	}
	if w.chance(0.25) {
		w.hostMenu = append(w.hostMenu, (*world).shutDown)
	}
	return w.play(w.storm)
}

func newWorld(seed uint64, trace io.Writer) *world {
	s := &schedule{now: 1, rng: rand.New(rand.NewPCG(seed, 0))}
	w := &world{
		schedule: s, net: &network{schedule: s}, trace: trace, healing: true,
		traffic: traffic{owners: map[policy.Addr][]id.VM{}},
		truth:   truth{Live: state.New(), waiting: map[uint64]func(model.Result){}},
		demands: map[id.Tenant]demand{},
		outcome: Outcome{Seed: seed, Paths: map[Path]bool{}},
	}
	w.draw()
	return w
}

// play founds the cluster, lets the storm rage, heals what it did and judges the record.
func (w *world) play(storm func()) Outcome {
	w.act(w.startControllers, w.found, storm, w.heal)
	return w.judge()
}

func (w *world) act(acts ...func()) {
	defer func() {
		if cause := recover(); cause != nil {
			w.fail(NoCrash, "%v\n%s", cause, debug.Stack())
		}
	}()
	for _, act := range acts {
		if !w.halted {
			act()
		}
	}
}

// fail ends the run at its first violation, since what follows one proves nothing.
func (w *world) fail(p check.Promise, format string, args ...any) {
	if !w.halted {
		w.halted, w.rec.End = true, w.now
		w.report(p, format, args...)
	}
}

func (w *world) report(p check.Promise, format string, args ...any) {
	w.outcome.Violations = append(w.outcome.Violations, check.Violation{Promise: p, At: time.Duration(w.now), Text: fmt.Sprintf(format, args...)})
}

// reportOnce lets the run go on, so that the other checks can show what a broken invariant leads to.
func (w *world) reportOnce(p check.Promise, format string, args ...any) {
	if !slices.ContainsFunc(w.outcome.Violations, func(v check.Violation) bool { return v.Promise == p }) {
		w.report(p, format, args...)
	}
}

func (w *world) must(err error) {
	if err != nil {
		panic(err)
	}
}

// draw makes the seed's choice of cluster and of faults.
func (w *world) draw() {
	s := w.schedule
	// The tenants are tiny and the runs short, so only tiny limits are ever reached.
	w.maxUpdate, w.history = pick(s, 0, 200, 40), pick(s, 0, 2*time.Second)
	w.smallTenant, w.racks = pick(s, 0, 1), pick(s, 1, 1+w.rng.IntN(8))
	w.pool = policy.Prefix{Addr: 10 << 24, Bits: pick[uint8](s, 30, 29, 29, 28)}
	w.tenantCount = 1 + w.rng.IntN(3)
	w.latePool = pick(s, 0, w.between(0, 20*time.Second))
	w.snapshotEvery, w.peerLoss = pick(s, 0, 40, 150), pick(s, 0, 0.002, 0.01)
	w.net.latency = pick(s, 200*time.Microsecond, 2*time.Millisecond, 10*time.Millisecond)
	w.linkLoss = pick(s, 0, 0.001, 0.01)
	// A run with few kinds of fault piles them up in ways that an even mix never would.
	w.hostMenu, w.controlMenu = some(s, 1+w.rng.IntN(8), hostFaults), some(s, 1+w.rng.IntN(5), controlFaults)
	w.controlShare, w.ambushes = pick(s, 0, 0.2, 0.5, 0.9), pick(s, 0, 1, 3, 6)
	w.lanes, w.editionsPerTurn = pick(s, 1, 2, 3), pick(s, 0, 1)
}

func (w *world) startControllers() {
	for i := range w.voters + w.nonVoters {
		c := &controller{node: w.net.newNode(fmt.Sprint("controller-", i+1)), w: w, id: core.NodeID(i + 1), voter: i < w.voters}
		w.controllers, w.members = append(w.controllers, c), append(w.members, core.Member{ID: c.id, Addr: c.name, Voter: c.voter})
	}
	for _, c := range w.controllers {
		c.start()
	}
}

// await lets time pass until a condition holds, and fails the run if it does not in time.
func (w *world) await(limit time.Duration, what string, done func() bool) {
	for end := w.now.Add(limit); !w.halted && !done(); w.pass(10 * time.Millisecond) {
		if w.now > end {
			w.fail(Progress, "waited %v for %s", limit, what)
		}
	}
}

func (w *world) administer(c apply.Command) (result model.Result) {
	w.submit(c, func(r model.Result) { result = r })
	w.await(10*time.Second, "a command to be logged", func() bool { return result.Version != 0 })
	if result.Err != nil {
		panic(result.Err)
	}
	return result
}

// found sets the cluster up through its log, with no faults.
func (w *world) found() {
	w.truth.operator = w.administer(apply.Command{Genesis: &apply.Genesis{Epoch: id.Epoch(w.rng.Uint64() | 1), Secret: [32]byte{1}, Revision: revision.Current}}).Token
	// The upper half of the pool may come later, under faults. Until a host knows it, it takes it for the outside.
	half := policy.Prefix{Addr: w.pool.Addr, Bits: w.pool.Bits + 1}
	w.administer(apply.Command{AddPool: &apply.AddPool{Prefix: half}})
	half.Addr += 1 << (32 - half.Bits)
	w.after(w.latePool, func() {
		w.submit(apply.Command{AddPool: &apply.AddPool{Prefix: half}}, func(model.Result) {})
	})
	w.submit(apply.Command{AddPool: &apply.AddPool{Prefix: floatingPool, Floating: true}}, func(model.Result) {})
	if w.live != nil {
		w.administer(apply.Command{AddImage: &model.Image{Name: guestImage, URL: "https://images.example/image", SHA256: model.HashToken(guestImage)}})
	}
	w.nameZones()
	for i := range w.fleet {
		name := fmt.Sprint("host-", i+1)
		h := &host{key: model.HashToken(name), health: health{excused: 1}}
		h.id = w.administer(apply.Command{EnrolHost: &apply.EnrolHost{
			Name: name, Zone: w.zoneName(i), Rack: fmt.Sprint("rack-", i%w.racks), Key: h.key, Capacity: model.Size{CPUs: 64, MemoryMiB: 1 << 20},
		}}).Host
		w.tracef("%s is host %d", name, h.id)
		h.machine = w.newMachine(h, name)
		w.hosts = append(w.hosts, h)
	}
	w.every(func() time.Duration { return watchEvery }, w.watch)
	for i := range w.tenantCount {
		t := &tenant{id: w.administer(apply.Command{CreateTenant: &apply.CreateTenant{Name: fmt.Sprint("tenant-", i)}}).Tenant}
		t.groups = w.administer(apply.Command{Change: &change.Change{Tenant: t.id, Edits: []change.Edit{
			{CreateGroup: &change.CreateGroup{Name: "a"}}, {CreateGroup: &change.CreateGroup{Name: "b"}},
			{SetRules: &change.SetRules{Group: model.GroupRef{Name: "default"}}},
		}}}).Groups
		w.tenants = append(w.tenants, t)
	}
	if w.halted {
		return
	}
	w.foundRanges()
	for range 1 << (32 - w.pool.Bits) {
		t := pick(w.schedule, w.tenants...)
		var d draft
		d.addRule(pick(w.schedule, t.groups...), w.drawRule(t))
		w.send(t, d)
		w.after(w.between(100*time.Millisecond, time.Second), func() { w.createVM(t) })
	}
	w.pass(pick(w.schedule, time.Second, recovery+time.Second, recovery+time.Second))
}

// storm runs the load, and strikes at random.
func (w *world) storm() {
	s := w.schedule
	w.healing = false
	poisson := func(mean time.Duration) func() time.Duration {
		return func() time.Duration { return time.Duration(w.rng.ExpFloat64() * float64(mean)) }
	}
	w.every(poisson(20*time.Millisecond), func() bool { w.probe(); return true })
	w.every(poisson(pick(s, 150*time.Millisecond, 400*time.Millisecond, 2*time.Second)), func() bool {
		t := pick(s, w.tenants...)
		w.change(t)
		w.after(w.spread(time.Millisecond, 50*time.Millisecond), func() { w.read(t) })
		return !w.healing
	})
	w.every(poisson(pick(s, 700*time.Millisecond, 2*time.Second, 5*time.Second, 12*time.Second)), func() bool {
		w.strike(pick(s, w.hosts...))
		return !w.healing
	})
	if w.chance(0.5) {
		w.every(poisson(pick(s, 300*time.Millisecond, time.Second)), func() bool {
			if !w.healing {
				w.changeBlocksOrTerms(pick(s, w.tenants...))
			}
			return !w.healing
		})
	}
	w.playOperator()
	w.pass(w.between(5*time.Second, 30*time.Second))
}

// heal lets the faults run out. Then every change must be confirmed, every host leased and every replica alike.
func (w *world) heal() {
	w.healing = true
	w.await(2*time.Minute, "the faults to end", func() bool {
		return w.controlWell() && !slices.ContainsFunc(w.hosts, func(h *host) bool { return h.shaken() })
	})
	for _, t := range w.tenants {
		w.change(t)
	}
	w.pass(watchEvery + time.Second)
	w.awaitLiveMoves()
	w.awaitExpiries()
	ledger := w.truth.Ledger()
	w.await(2*timing.Lease, "every change to be confirmed", func() bool { return len(w.truth.waiting)+len(w.truth.unconfirmed) == 0 })
	w.await(2*timing.Lease, "a full panel, and one session a host", func() bool {
		return len(ledger.Panel().Seats) == min(len(w.hosts), rollout.PanelSize) && ledger.PreviousPanel().ID == 0 &&
			!slices.ContainsFunc(w.hosts, func(h *host) bool { return len(ledger.Host(h.id).Sessions) != 1 || !ledger.Live(h.id) })
	})
	w.await(timing.Lease, "every VM to be reported running", func() bool {
		return !slices.ContainsFunc(w.tenants, func(t *tenant) bool {
			return slices.ContainsFunc(w.vmsOf(t.id), func(v *model.VM) bool { return v.Host != 0 && v.Reported != vm.Running })
		})
	})
	w.awaitAssignments()
	w.await(timing.Lease, "every host to hold its own tenants and no others", func() bool {
		return !slices.ContainsFunc(w.hosts, func(h *host) bool {
			s, err := h.filter.State()
			return err != nil || !slices.Equal(slices.Sorted(slices.Values(s.Tenants)), ledger.Host(h.id).Tenants())
		})
	})
	w.await(timing.Lease, "every NAT address to be known", w.natIsKnown)
	w.await(timing.Outlast(timing.PacketLife)+time.Second, "every former NAT address to be open", w.formerNATsAreOpen)
	w.await(timing.Lease, "every scheduler to get its credit back", w.schedulersIdle)
	w.await(timing.Lease, "every replica to catch up", func() bool {
		return len(w.truth.unconfirmed) == 0 && !slices.ContainsFunc(w.controllers, func(c *controller) bool {
			return c.replica.State().Ledger().Version() < ledger.Version()
		})
	})
	if w.halted {
		return
	}
	w.digest("the log", w.truth.Live)
	for _, c := range w.controllers {
		c.replica.View(func(s *state.Live) { w.digest(c.name, s) })
	}
	pick(w.schedule, w.controllers...).replica.View(func(s *state.Live) {
		for _, t := range w.tenants {
			held := final(s.View, t)
			held.Facts = append(held.Facts, w.finalLists(s.View, t)...)
			w.rec.Final = append(w.rec.Final, held)
		}
	})
	w.replay()
	w.rec.End = w.now
}

func (w *world) digest(name string, s *state.Live) {
	hash := sha256.New()
	w.must(s.Snapshot()(hash))
	w.rec.Digests = append(w.rec.Digests, record.Digest{Replica: name, Version: record.Version(s.Ledger().Version()), Sum: string(hash.Sum(nil))})
}

func (w *world) judge() Outcome {
	rec := &w.rec
	rec.Pools = []record.Prefix{{Addr: record.Addr(w.pool.Addr), Bits: w.pool.Bits}}
	w.recordTiming()
	w.recordSends()
	if w.lists != nil {
		w.markLists()
	}
	for _, h := range w.hosts {
		if h.excused != 0 {
			rec.Unhealthy = append(rec.Unhealthy, record.Span{Host: record.Host(h.id), From: h.excused, To: record.Forever})
		}
	}
	o := &w.outcome
	o.Check, o.Simulated, o.Changes = check.Run(rec), time.Duration(rec.End), len(rec.Changes)
	o.Violations = slices.Concat(o.Violations, o.Check.Violations, w.checkFloors())
	if o.Check.AddressesReusedAcrossTenants > 0 {
		w.saw(AddressReused)
	}
	if o.Check.FloatingReusedAcrossTenants > 0 {
		w.saw(FloatingReused)
	}
	return *o
}
