package apitest

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/cow/cowtest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Faults are the ways in which the played log and hosts misbehave. The zero value is a healthy cluster.
type Faults struct {
	// HostsSilent leaves every change unacknowledged.
	HostsSilent bool
	// HostsUnheard says that no host has been heard for a whole lease, though none is fenced.
	HostsUnheard bool
	// NoQuorum fails every read and write.
	NoQuorum bool
	// LoseAnswers is how many of the next commands commit but seem to fail.
	LoseAnswers int
	// VMFailure, if set, is the reason why no VM starts.
	VMFailure string
	// Instead, if set, may return a command that commits in place of one that is submitted, which then fails.
	Instead func(*apply.Command) *apply.Command
	// Stale, if set, is what Peek and Fleet show until the next Read or Submit.
	Stale *store.View
	// Store, if set, gives what the history gets in place of each record.
	Store func(model.Record) model.Record
	// ClockOffset is added to the date of each command.
	ClockOffset time.Duration
	// Console is what every VM's console holds.
	Console string
	// CallTime is how long each call to a host takes, and CallError what it then fails with.
	CallTime  time.Duration
	CallError error
}

// Backend is an api.Backend whose commands commit at once.
type Backend struct {
	History  *history.Store
	log      *consensus.Node
	operator model.TokenID

	mu         sync.RWMutex
	state      *state.Live
	frozen     *store.View // what the API is shown
	guard      cowtest.Guard
	faults     Faults
	caughtUp   atomic.Bool
	calendar   atomic.Value // a model.Calendar, once the date has been corrected
	hosts      []id.Host
	unsettled  []id.Tenant
	reassigned []id.Host
	changed    chan struct{} // closed and replaced at each command
}

func newBackend(operatorSecret string, log *consensus.Node, h *history.Store) *Backend {
	b := &Backend{History: h, log: log, state: state.New(), changed: make(chan struct{})}
	b.operator = b.apply(&apply.Command{Genesis: &apply.Genesis{Epoch: 1, OperatorToken: model.HashToken(operatorSecret), Revision: revision.Current}}).Token
	b.apply(&apply.Command{PutController: &model.Controller{Node: 1, Name: "controller", APIAddr: "localhost:1", HostsAddr: "localhost:2", PeerAddr: "localhost:3"}})
	return b
}

// AddHost enrols a host and gives it a session.
func (b *Backend) AddHost(name string) { b.AddHostIn("", "", name) }

// AddHostIn is AddHost for a host that has a zone and a rack.
func (b *Backend) AddHostIn(zone, rack, name string) {
	b.addHostAt(zone, rack, name, policy.Endpoint{})
}

func (b *Backend) addHostAt(zone, rack, name string, witness policy.Endpoint) {
	b.mu.Lock()
	defer b.mu.Unlock()
	enrol := &apply.EnrolHost{Name: name, Zone: zone, Rack: rack, Capacity: model.Size{CPUs: 100_000, MemoryMiB: 100 << 20}, Key: model.HashToken(name)}
	h := b.apply(&apply.Command{Actor: b.operator, EnrolHost: enrol}).Host
	b.hosts = append(b.hosts, h)
	tunnel := policy.Endpoint{Addr: 198<<24 | 18<<16 + policy.Addr(len(b.hosts)), Port: 4789}
	b.apply(&apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, Tunnel: tunnel, Witness: witness, Lease: time.Second}}})
}

// RunGuests has hosts say that they run real guests, on stores of a terabyte.
func (b *Backend) RunGuests(names ...string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, name := range names {
		h, _ := b.state.HostNamed(name)
		b.noteStore(h.ID, vm.RepositoryStatus{})
	}
}

// ReachRepository has the host that is to mark the snapshot repository say that it has.
func (b *Backend) ReachRepository() {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.state.Repository()
	b.noteStore(r.Marker, vm.RepositoryStatus{Version: r.Version})
}

func (b *Backend) noteStore(h id.Host, r vm.RepositoryStatus) {
	b.apply(&apply.Command{Note: &model.HostNote{Host: h, Kind: vm.Guests, Store: vm.StoreStatus{ID: id.Store(h), HoldsMiB: 1 << 20, Repository: r}}})
}

// ReportDisk has a host say what it finds of a disk.
func (b *Backend) ReportDisk(host string, status vm.DiskStatus) {
	b.mu.Lock()
	defer b.mu.Unlock()
	h, _ := b.state.HostNamed(host)
	b.apply(&apply.Command{DiskReports: []model.DiskReport{{Host: h.ID, Status: status}}})
}

// Fence fences a host's session, or if it is fenced already, writes its lease off.
func (b *Backend) Fence(name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	h, _ := b.state.HostNamed(name)
	var sessions []rollout.SessionRef
	for _, s := range b.state.Ledger().Host(h.ID).Sessions {
		sessions = append(sessions, rollout.SessionRef{Host: h.ID, Session: s.ID})
	}
	c := &rollout.Command{Losses: sessions}
	if b.state.Ledger().Live(h.ID) {
		c = &rollout.Command{Fences: sessions}
	}
	b.apply(&apply.Command{Rollout: c})
}

// Report has a VM's host say that it runs, with this reason.
func (b *Backend) Report(target id.VM, signs vm.Signs) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.report(target, vm.Running, signs.String(), signs)
}

// ReportStopped has a VM's host say that it has stopped.
func (b *Backend) ReportStopped(target id.VM) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.report(target, vm.Stopped, "", 0)
}

func (b *Backend) report(target id.VM, phase vm.Phase, reason string, signs vm.Signs) {
	v := b.state.FindVM(target)
	b.apply(&apply.Command{Reports: []model.VMReport{{Host: v.Host, Status: vm.Status{ID: v.ID, Boot: v.Boot, Phase: phase, Reason: reason, Signs: signs}}}})
}

// Set replaces the faults. Hosts that are no longer silent catch up.
func (b *Backend) Set(f Faults) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.faults = f
	b.caughtUp.Store(false)
	b.playHosts()
}

func (b *Backend) apply(c *apply.Command) model.Result {
	c.At = model.TimeOf(time.Now().Add(b.faults.ClockOffset))
	result := b.state.Apply(Must(apply.Decode(c.Encode())))
	b.frozen = b.state.Freeze()
	Must(0, b.guard.Next(b.frozen))
	stored := result.Records
	if b.faults.Store != nil {
		stored = nil
		for _, r := range result.Records {
			stored = append(stored, b.faults.Store(r))
		}
	}
	b.History.Add(b.state.Ledger().Version(), stored)
	if c.Rollout == nil && c.Reports == nil {
		b.unsettled, b.reassigned = append(b.unsettled, result.Touched...), append(b.reassigned, result.Reassigned...)
	}
	close(b.changed)
	b.changed = make(chan struct{})
	return result
}

func (b *Backend) playHosts() {
	if b.faults.HostsSilent || len(b.unsettled) == 0 {
		return
	}
	slices.Sort(b.unsettled)
	slices.Sort(b.reassigned)
	b.unsettled, b.reassigned = slices.Compact(b.unsettled), slices.Compact(b.reassigned)
	for range 2 { // one round moves the floors, and the next acknowledges them
		var c rollout.Command
		for _, t := range b.unsettled {
			c.Advances = append(c.Advances, rollout.Advance{Tenant: t, Cleared: b.state.Ledger().Version(), Opened: b.state.Ledger().Version()})
		}
		b.apply(&apply.Command{Rollout: &c})
	}
	var reports []model.VMReport
	for _, h := range b.reassigned {
		specs, _ := b.state.Assignments(h)
		for _, spec := range specs {
			status := vm.Status{ID: spec.ID, Boot: spec.Boot, Phase: vm.Running}
			if spec.Stopped {
				status.Phase = vm.Stopped
			} else if b.faults.VMFailure != "" {
				status.Phase, status.Reason = vm.Failed, b.faults.VMFailure
			}
			if b.state.FindVM(spec.ID).Reported == 0 {
				reports = append(reports, model.VMReport{Host: h, Status: status})
			}
		}
	}
	if reports != nil {
		b.apply(&apply.Command{Reports: reports})
	}
	b.unsettled, b.reassigned = nil, nil
}

var errNoQuorum = errors.New("no quorum")

// Submit applies a command.
func (b *Backend) Submit(_ context.Context, c *apply.Command) (model.Result, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.faults.NoQuorum {
		return model.Result{}, errNoQuorum
	}
	if b.faults.Instead != nil {
		if other := b.faults.Instead(c); other != nil {
			b.apply(other)
			return model.Result{}, errNoQuorum
		}
	}
	result := b.apply(c)
	b.caughtUp.Store(true)
	b.playHosts()
	if b.faults.LoseAnswers > 0 {
		b.faults.LoseAnswers--
		return model.Result{}, errNoQuorum
	}
	return result, nil
}

// Read shows the state.
func (b *Backend) Read(_ context.Context, read func(*store.View)) error {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if b.faults.NoQuorum {
		return errNoQuorum
	}
	b.caughtUp.Store(true)
	read(b.frozen)
	return nil
}

// Peek shows the state, or the stale one.
func (b *Backend) Peek(read func(*store.View)) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	read(b.shown())
}

func (b *Backend) shown() *store.View {
	if b.faults.Stale != nil && !b.caughtUp.Load() {
		return b.faults.Stale
	}
	return b.frozen
}

// Await tests done after every command.
func (b *Backend) Await(ctx context.Context, _ id.Tenant, done func(*store.View) bool) error {
	for {
		b.mu.RLock()
		met, changed := done(b.frozen), b.changed
		b.mu.RUnlock()
		if met {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// AwaitEnforced tests the version after every command.
func (b *Backend) AwaitEnforced(ctx context.Context, t id.Tenant, v id.Version) error {
	return b.Await(ctx, t, func(s *store.View) bool { return s.Enforced(t, v) })
}

// Progress blames the first host.
func (b *Backend) Progress(t id.Tenant, v id.Version) rollout.Progress {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if b.state.Ledger().Enforced(t, v) {
		return rollout.Progress{Hosts: len(b.hosts), Done: len(b.hosts)}
	}
	waiting := rollout.Waiting{Host: b.hosts[0], Fenced: true, LosesLeaseIn: 3100 * time.Millisecond}
	return rollout.Progress{Hosts: len(b.hosts), Done: len(b.hosts) - 1, Waiting: []rollout.Waiting{waiting}}
}

// Fleet shows hosts that were heard from just now or, if they are silent, a minute ago.
func (b *Backend) Fleet() rollout.Overview {
	b.mu.RLock()
	defer b.mu.RUnlock()
	var o rollout.Overview
	for _, h := range slices.Sorted(slices.Values(b.hosts)) {
		status := rollout.HostStatus{Host: h, State: rollout.HostLeased}
		if record := b.shown().Ledger().Host(h); record == nil {
			continue
		} else if record.Off {
			status.State = rollout.HostOff
		} else if b.faults.HostsSilent {
			status.State, status.HeardAgo = rollout.HostQuiet, time.Minute
		}
		o.Hosts = append(o.Hosts, status)
	}
	return o
}

// Sightings takes no lock, since its callers hold it.
func (b *Backend) Sightings() func(rollout.SessionRef) rollout.Sighting { return b.sighting }

func (b *Backend) sighting(rollout.SessionRef) rollout.Sighting {
	if b.faults.HostsUnheard {
		return rollout.Sighting{Ago: time.Minute}
	}
	return rollout.Sighting{Lease: wire.LeaseRunning, Ago: time.Millisecond}
}

// AwaitFleet has nothing to wait for.
func (b *Backend) AwaitFleet(context.Context, time.Duration) error { return nil }

// Time is this machine's.
func (b *Backend) Time() time.Time { return time.Now() }

// Present goes by Time.
func (b *Backend) Present() model.Present {
	calendar, _ := b.calendar.Load().(model.Calendar)
	return model.Present{Time: model.TimeOf(b.Time()), Calendar: calendar}
}

// CallHost answers with the console.
func (b *Backend) CallHost(context.Context, id.Host, vm.Call) (vm.Answer, error) {
	b.mu.RLock()
	faults := b.faults
	b.mu.RUnlock()
	time.Sleep(faults.CallTime)
	return vm.Answer{Console: []byte(faults.Console)}, faults.CallError
}

// Snapshot captures the state.
func (b *Backend) Snapshot() (*store.View, func(io.Writer) error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.frozen, b.state.Snapshot()
}

// Backup writes the bare state.
func (b *Backend) Backup(_ context.Context, w io.Writer) error {
	_, write := b.Snapshot()
	return write(w)
}

// Consensus returns a log of one member, which holds none of the commands.
func (b *Backend) Consensus() *consensus.Node { return b.log }
