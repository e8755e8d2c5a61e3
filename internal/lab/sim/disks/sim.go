// Package disks simulates the lives of disks. It runs the product's state machine, reconciler and repository, one step at a time, with
// modelled stores and guests, and delays or loses what passes between them. A seed draws the load and the faults.
package disks

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

const (
	hostCount = 3
	steps     = 1500
	handovers = 6
	// forgottenSwitches is how many VMs of a seed meet a restore that is aimed at them.
	forgottenSwitches = 4
	stepTime          = 100 * time.Millisecond
	// quietRounds is more than the steps from a drain to a boot.
	quietRounds = 16
	// routineShare is how many steps in 100 are neither requests nor faults.
	routineShare = 90
	// The one image holds a disk of imageMiB, and its file takes imageFileMiB.
	imageMiB, imageFileMiB = 100, 20
	storeMiB               = 1000
)

// Outcome is what became of one seed.
type Outcome struct {
	// Violation is the first broken promise, with its details, or empty.
	Violation string
	// Seen counts the paths that the run took.
	Seen map[string]int
}

type world struct {
	*rand.Rand
	Outcome
	now      time.Time
	log      *state.Live
	operator model.TokenID
	tenants  []id.Tenant
	hosts    []*host
	// inFlight are the commands that hosts have asked for, and that have yet to reach the log.
	inFlight []apply.Command
	backups  [][]byte
	epoch    id.Epoch
	created  int
	// restoredAt is the time of the last restore, in the form that reports have.
	restoredAt int64
	// calm divides the rates of requests and faults, so that in some seeds a move gets to its later steps before the next fault.
	calm int
	// mishaps are drawn beside the other faults.
	mishaps []mishap
	// aiming spares a move its other faults until a mishap has met its stage.
	aiming     bool
	operations []*operation
	truth      truth
	trace      func(string)

	// objects is the repository. It is nil in a run without snapshots.
	objects        map[string]string
	tasks          []*task
	deletedTenants []id.Tenant
	settling       bool
	repositoryDown bool
	clockStopped   bool

	regimes map[id.VM]regime
	// savedRegimes are those of each backup.
	savedRegimes map[id.Version]map[id.VM]regime

	generations generations
}

// Run plays one seed. trace, unless nil, is told of each command, action and fault.
func Run(seed uint64, trace func(string)) Outcome {
	w := newWorld(seed, trace)
	w.play()
	if w.Violation != "" {
		return w.Outcome
	}
	for range handovers {
		w.playHandover()
	}
	w.checkRecovery()
	return w.Outcome
}

// RunWithSwitches aims restores at switches of disks.
func RunWithSwitches(seed uint64, trace func(string)) Outcome {
	w := newWorld(seed, trace)
	for range forgottenSwitches {
		w.playForgottenSwitches()
	}
	w.checkRecovery()
	return w.Outcome
}

func newWorld(seed uint64, trace func(string)) *world {
	w := &world{
		Rand: rand.New(rand.NewPCG(seed, 0)), Outcome: Outcome{Seen: map[string]int{}},
		now: time.Unix(1e9, 0), log: state.New(), epoch: 1, truth: newTruth(), trace: trace,
		regimes: map[id.VM]regime{}, savedRegimes: map[id.Version]map[id.VM]regime{},
	}
	w.calm = 1 + w.IntN(4)
	w.found()
	return w
}

func (w *world) play() {
	for i := 0; i < steps*w.calm && w.Violation == ""; i++ {
		w.step()
	}
}

func (w *world) found() {
	w.operator = w.apply(apply.Command{Genesis: &apply.Genesis{Epoch: w.epoch, OperatorToken: model.HashToken("operator"), Revision: revision.Current}}).Token
	w.apply(apply.Command{AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 16}}})
	w.apply(apply.Command{AddImage: &model.Image{Name: "image", URL: "https://images.example/image", SHA256: model.HashToken("image")}})
	for _, name := range []string{"red", "blue"} {
		w.tenants = append(w.tenants, w.apply(apply.Command{CreateTenant: &apply.CreateTenant{Name: name}}).Tenant)
	}
	for i := range hostCount {
		w.hosts = append(w.hosts, w.enrol(fmt.Sprint("host-", i)))
	}
	w.settle()
}

func (w *world) step() {
	w.now = w.now.Add(stepTime)
	h := pick(w, w.hosts)
	switch n := w.IntN(100); {
	case w.objects != nil && w.IntN(20) == 0:
		w.requestOfSnapshots()
	case w.objects != nil && w.IntN(200) == 0:
		w.wakeStraggler()
	case n < routineShare:
		w.proceed(h, n)
	case w.IntN(w.calm) > 0:
	case n < 96:
		w.request()
	case w.mishaps != nil && w.IntN(2) == 0:
		if m, v := pick(w, w.mishaps), pick(w, w.vms()); v != nil {
			w.saw(m.name, h.name, v.ID)
			m.strike(h, v.ID)
		}
	default:
		w.fault(h)
	}
}

// proceed takes the step that a number below routineShare stands for.
func (w *world) proceed(h *host, n int) {
	switch {
	case n < 12:
		h.pull()
	case n < 32:
		h.reconcile()
	case n < 57:
		h.work()
	case n < 67:
		h.report()
	case n < 85:
		w.deliver()
	case n < 90:
		h.watch()
		h.guestsWrite()
		w.enforce()
	}
	w.judgeOperations()
}

// apply logs a command as the operator's, by way of its encoding.
func (w *world) apply(c apply.Command) model.Result {
	c.At, c.Actor = model.TimeOf(w.now), w.operator
	if w.clockStopped {
		c.Steady.Clock = model.Offline
	}
	if c.Change != nil || c.DrainHost != nil || c.CreateSnapshot != nil || c.RunSchedules != nil {
		c.Request = model.RequestID{After: w.log.Ledger().Version(), Nonce: w.Uint64() | 1}
	}
	decoded, err := apply.Decode(c.Encode())
	if err != nil {
		panic(err)
	}
	var before *store.View
	if w.objects != nil {
		before = w.log.Freeze()
	}
	if c.SnapshotReports != nil {
		defer w.checkReady(before)
		defer w.checkGone(before)
	}
	if c.SnapshotReports != nil || c.RunSchedules != nil {
		defer w.checkPruned(before)
	}
	defer w.followSwitches()
	result := w.log.Apply(decoded)
	if result.Panic != "" {
		panic(result.Panic)
	}
	w.amend(&result)
	if before != nil {
		w.checkProtected(before)
		w.followRegimes(before)
		w.followRecoveries(before, c.RunSchedules != nil)
	}
	return result
}

// deliver takes any command that is on its way, so hosts' words overtake each other. Some are lost, and some come twice.
func (w *world) deliver() {
	if len(w.inFlight) == 0 {
		return
	}
	i := w.IntN(len(w.inFlight))
	c, fate := w.inFlight[i], w.IntN(10)
	if fate != 0 {
		w.inFlight = append(w.inFlight[:i], w.inFlight[i+1:]...)
	}
	if fate != 1 {
		w.apply(c)
	}
}

// enforce has the network's rollout catch up, which this simulation does not model.
func (w *world) enforce() {
	for range 2 { // one round moves the floors, and the next acknowledges them
		c := rollout.Command{Resume: true}
		for _, t := range slices.Concat([]id.Tenant{id.Fleet}, w.tenants, w.deletedTenants) {
			c.Advances = append(c.Advances, rollout.Advance{Tenant: t, Cleared: w.log.Ledger().Version(), Opened: w.log.Ledger().Version()})
		}
		w.apply(apply.Command{Rollout: &c})
	}
}

// settle ends every fault, and lets the hosts and the log come to rest.
func (w *world) settle() {
	for _, h := range w.hosts {
		h.mend()
		w.uncordon(h)
	}
	w.rest(20 * quietRounds)
}

// rest has the hosts and the log take turns with no new fault, until no move is left or the rounds are over.
func (w *world) rest(rounds int) {
	w.settling = true
	defer func() { w.settling = false }()
	for quiet, total := 0, 0; quiet < quietRounds && total < rounds; quiet, total = quiet+1, total+1 {
		if slices.ContainsFunc(w.vms(), func(v *model.VM) bool { return v.NextDisk != 0 || v.Second.Since != 0 }) {
			quiet = 0
		}
		w.now = w.now.Add(time.Minute)
		w.enforce()
		for _, h := range w.hosts {
			h.watch()
			h.pull()
			h.reconcile()
			for _, j := range slices.Clone(h.busy) {
				h.perform(slices.IndexFunc(h.busy, func(other job) bool { return other.Action == j.Action }))
			}
			h.reconcile()
			h.report()
		}
		for _, c := range w.inFlight {
			w.apply(c)
			w.judgeOperations()
		}
		w.inFlight = nil
	}
}

func (w *world) snapshot() []byte {
	var b bytes.Buffer
	if err := w.log.Snapshot()(&b); err != nil {
		panic(err)
	}
	w.savedRegimes[w.log.Ledger().Version()] = maps.Clone(w.regimes)
	return b.Bytes()
}

func (w *world) load(snapshot []byte) {
	loaded, err := state.Load(bytes.NewReader(snapshot))
	if err != nil {
		panic(err)
	}
	w.log, w.inFlight, w.operations = loaded, nil, nil
	w.regimes = maps.Clone(w.savedRegimes[loaded.Ledger().Version()])
	for _, h := range w.hosts {
		h.emptied = false
	}
}

func (w *world) vms() (all []*model.VM) {
	for _, t := range w.tenants {
		all = append(all, w.log.VMs(t, "", 1000, nil).Items...)
	}
	return all
}

// saw notes that a path was taken.
func (w *world) saw(path string, details ...any) {
	w.Seen[path]++
	if w.trace != nil && w.Violation == "" {
		w.trace(fmt.Sprintln(append([]any{path}, details...)...))
	}
}

// pick returns the zero value for an empty list.
func pick[T any](w *world, from []T) (picked T) {
	if len(from) > 0 {
		picked = from[w.IntN(len(from))]
	}
	return picked
}
