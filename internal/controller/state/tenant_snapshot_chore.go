package state

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Chore is work on a series of snapshots that no tenant waits for. It may outlive the series' snapshots and their tenant. A stored one is never written to.
type Chore struct {
	Series vm.Series `cbor:"1,keyasint"`
	VM     id.VM     `cbor:"2,keyasint"`
	Epoch  id.Epoch  `cbor:"3,keyasint"`
	// Writer is the last whose objects it sweeps. That snapshot was no longer being taken, so the order is as safe as its deletion.
	Writer id.Version `cbor:"4,keyasint,omitempty"`
	// Lasting says that a deleted snapshot may have had a write that got no answer. Nothing bounds when that is stored, so no sweep is the last.
	Lasting bool `cbor:"5,keyasint,omitempty"`
	// Plain, unless zero, is the last writer whose objects may have yet to be encrypted.
	Plain id.Version `cbor:"6,keyasint,omitempty"`
	// Due is when it is next done. The rest before that doubles with Rounds.
	Due    Time `cbor:"7,keyasint,omitempty"`
	Rounds int  `cbor:"8,keyasint,omitempty"`
	// Host is zero while it rests. Job is drawn for each round, so that no earlier round's outcome counts.
	Host id.Host        `cbor:"9,keyasint,omitempty"`
	Job  vm.SnapshotJob `cbor:"10,keyasint,omitzero"`
	// Problem is why its last round failed.
	Problem string `cbor:"11,keyasint,omitempty"`
}

const (
	firstChoreRest, longestChoreRest = time.Minute, 24 * time.Hour
	// maxChoresInHand spares the repository. A host has only one, so that it has a turn left for its tenants' own work.
	maxChoresInHand = 16
	// MaxLastingChores is for each tenant, who could otherwise grow the state without end by calling snapshots off.
	MaxLastingChores = 1000
)

type chores struct {
	all cow.Sorted[string, *Chore] // by the folder of the series

	// The rest is indexes.
	resting cow.Set[choreTurn]
	inHand  cow.Sorted[id.Host, *Chore]
}

type choreTurn struct {
	due    Time
	folder string
}

func (a choreTurn) Before(b choreTurn) bool {
	return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.folder, b.folder)) < 0
}

// storeChore is the only writer of the chores and their indexes.
func (s *tenancy) storeChore(diff Diff[Chore]) {
	c, folder := &s.snapshots.chores, diff.either().Series.Folder()
	if was := diff.Before; was != nil {
		c.all.Delete(s.gen, folder)
		c.resting.Delete(s.gen, choreTurn{was.Due, folder})
		c.inHand.Delete(s.gen, was.Host)
	}
	switch now := diff.After; {
	case now == nil:
		return
	case now.Host == 0:
		c.resting.Add(s.gen, choreTurn{now.Due, folder})
	default:
		c.inHand.Set(s.gen, now.Host, now)
	}
	c.all.Set(s.gen, folder, diff.After)
}

func (w *write) changeChore(diff Diff[Chore]) {
	w.storeChore(diff)
	for _, c := range [...]*Chore{diff.Before, diff.After} {
		if c != nil && c.Host != 0 {
			w.reassign(w.editHost(c.Host))
		}
	}
}

// choreFor returns the chore of a snapshot's series, if it has one, and a copy to change.
func (s *tenancy) choreFor(of *DiskSnapshot) Diff[Chore] {
	series := of.Ref().Series
	was := s.snapshots.chores.all.Get(series.Folder())
	return Diff[Chore]{was, new(*cmp.Or(was, &Chore{Series: series, VM: of.VM, Epoch: of.Epoch}))}
}

// encryptOldSnapshots is for those of releases before 0.6.0. One that is being taken may yet be kept, so its chore does not sweep it.
func (w *write) encryptOldSnapshots() {
	for _, old := range w.snapshots.all.All() {
		diff := w.choreFor(old)
		diff.After.Plain = max(diff.After.Plain, old.Version)
		if old.State != SnapshotCreating {
			diff.After.Writer = max(diff.After.Writer, old.Version)
		}
		w.storeChore(diff)
	}
}

// sweepAgainLater follows the sweep of a snapshot that is not known to have had every write answered.
func (w *write) sweepAgainLater(swept *DiskSnapshot) {
	if swept.Stored.Settled {
		return
	}
	diff := w.choreFor(swept)
	now := diff.After
	now.Writer, now.Lasting, now.Rounds = max(now.Writer, swept.Version), true, 0
	if now.Host == 0 {
		now.Due = w.at.Add(firstChoreRest)
	}
	w.storeChore(diff) // The host of a round that is in hand need not hear of it, since the next follows soon.
	w.limitChores(swept.Tenant)
}

// limitChores forgets the tenant's series that has been swept most often.
func (w *write) limitChores(t id.Tenant) {
	var count int
	var oldest *Chore
	for _, c := range w.snapshots.chores.all.From(t.String() + "/") {
		if c.Series.Tenant != t {
			break
		}
		if c.Plain != 0 {
			continue
		}
		if count++; oldest == nil || cmp.Or(cmp.Compare(oldest.Rounds, c.Rounds), cmp.Compare(c.Writer, oldest.Writer)) < 0 {
			oldest = c
		}
	}
	if count > MaxLastingChores {
		w.changeChore(Diff[Chore]{Before: oldest})
	}
}

// ChoresDue reports whether a command to BeginChores would begin any.
func (s *State) ChoresDue(now Time) bool { return len(s.choresToBegin(now)) > 0 }

// choresToBegin returns copies that have their hosts. It looks only so far past those whose hosts are busy.
func (s *State) choresToBegin(now Time) (begun []*Chore) {
	if !s.repository.Marked {
		return nil
	}
	c, anyHost, taken, looks := &s.snapshots.chores, sync.OnceValue(s.anyHostForSnapshots), map[id.Host]bool{0: true}, 1000
	for turn := range c.resting.All() {
		if looks--; looks < 0 || turn.due > now || c.inHand.Len()+len(begun) >= maxChoresInHand {
			break
		}
		chore := *c.all.Get(turn.folder)
		if chore.Host = s.sweeperOfVM(chore.VM); chore.Host == 0 {
			chore.Host = anyHost()
		}
		if !taken[chore.Host] && c.inHand.Get(chore.Host) == nil {
			taken[chore.Host], begun = true, append(begun, &chore)
		}
	}
	return begun
}

func (w *write) beginChores() {
	random := w.random()
	for _, c := range w.choresToBegin(w.at) {
		for c.Job.ID == 0 || w.snapshots.all.Get(c.Job.ID) != nil {
			random = mix(random)
			c.Job = vm.SnapshotJob{ID: id.Snapshot(random | 1), Task: vm.SweepAgain}
		}
		if c.Plain != 0 {
			c.Job.Task = vm.EncryptSeries
		}
		w.changeChore(Diff[Chore]{w.snapshots.chores.all.Get(c.Series.Folder()), c})
	}
}

// choreReported returns the chore whose present round a report is about, or nil.
func (s *State) choreReported(r SnapshotReport) *Chore {
	if c := s.snapshots.chores.inHand.Get(r.Host); c != nil && c.Job == r.Status.SnapshotJob {
		return c
	}
	return nil
}

// endChore leaves it due if it has only missed a snapshot that was deleted since it began, which the next round will not look for.
func (w *write) endChore(was *Chore, failure string, blamed id.Version) {
	if blamed != 0 && !slices.ContainsFunc(w.kept(was.VM, was.Series.First), func(o vm.Object) bool { return o.Writer == blamed }) {
		w.callOffChoreAt(was.Host)
		return
	}
	now := *was
	now.Host, now.Job, now.Problem, now.Rounds = 0, vm.SnapshotJob{}, failure, was.Rounds+1
	now.Due = w.at.Add(timing.Backoff(firstChoreRest, was.Rounds, longestChoreRest))
	if failure == "" {
		now.Plain = 0
	}
	if now.Plain == 0 && !now.Lasting {
		w.changeChore(Diff[Chore]{Before: was})
	} else {
		w.changeChore(Diff[Chore]{was, &now})
	}
}

// callOffChoreAt leaves a host's chore due, if it has one.
func (w *write) callOffChoreAt(h id.Host) {
	if was := w.snapshots.chores.inHand.Get(h); was != nil {
		now := *was
		now.Host, now.Job = 0, vm.SnapshotJob{}
		w.changeChore(Diff[Chore]{was, &now})
	}
}

func (w *write) callOffChores() {
	for _, h := range w.snapshots.chores.inHand.Keys() {
		w.callOffChoreAt(h)
	}
}

// PlainSeries counts the series that have yet to be encrypted. If the last attempt at one has failed, it returns that too.
func (s *State) PlainSeries() (count int, failed *Chore) {
	for _, c := range s.snapshots.chores.all.All() {
		if c.Plain == 0 {
			continue
		}
		if count++; c.Problem != "" {
			failed = c
		}
	}
	return count, failed
}
