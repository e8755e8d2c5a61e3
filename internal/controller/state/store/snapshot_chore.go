package store

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

type chores struct {
	all cow.Sorted[string, *model.Chore] // by the folder of the series

	// The rest is indexes.
	resting cow.Set[choreTurn]
	inHand  cow.Sorted[id.Host, *model.Chore]
}

type choreTurn struct {
	due    model.Time
	folder string
}

func (a choreTurn) Before(b choreTurn) bool {
	return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.folder, b.folder)) < 0
}

// StoreChore is the only writer of the chores and their indexes.
func (s *Txn) StoreChore(diff model.Diff[model.Chore]) {
	c, folder := &s.snapshots.chores, diff.Either().Series.Folder()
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

// ChoreFor returns the chore of a snapshot's series, if it has one, and a copy to change.
func (s *View) ChoreFor(of *model.DiskSnapshot) model.Diff[model.Chore] {
	series := of.Ref().Series
	was := s.snapshots.chores.all.Get(series.Folder())
	return model.Diff[model.Chore]{Before: was, After: new(*cmp.Or(was, &model.Chore{Series: series, VM: of.VM, Epoch: of.Epoch}))}
}

// EncryptOldSnapshots is for those of releases before 0.6.0. One that is being taken may yet be kept, so its chore does not sweep it.
func (s *Txn) EncryptOldSnapshots() {
	for _, old := range s.snapshots.all.All() {
		diff := s.ChoreFor(old)
		diff.After.Plain = max(diff.After.Plain, old.Version)
		if old.State != model.SnapshotCreating {
			diff.After.Writer = max(diff.After.Writer, old.Version)
		}
		s.StoreChore(diff)
	}
}

// ChoresDue reports whether a command to BeginChores would begin any.
func (s *View) ChoresDue(now model.Time) bool { return len(s.ChoresToBegin(now)) > 0 }

// ChoresToBegin returns copies that have their hosts. It looks only so far past those whose hosts are busy.
func (s *View) ChoresToBegin(now model.Time) (begun []*model.Chore) {
	if !s.settings.Repository.Marked {
		return nil
	}
	c, anyHost, taken, looks := &s.snapshots.chores, sync.OnceValue(s.AnyHostForSnapshots), map[id.Host]bool{0: true}, 1000
	for turn := range c.resting.All() {
		if looks--; looks < 0 || turn.due > now || c.inHand.Len()+len(begun) >= model.MaxChoresInHand {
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

// ChoreReported returns the chore whose present round a report is about, or nil.
func (s *View) ChoreReported(r model.SnapshotReport) *model.Chore {
	if c := s.snapshots.chores.inHand.Get(r.Host); c != nil && c.Job == r.Status.SnapshotJob {
		return c
	}
	return nil
}

// PlainSeries counts the series that have yet to be encrypted. If the last attempt at one has failed, it returns that too.
func (s *View) PlainSeries() (count int, failed *model.Chore) {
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

// Unfound lists the ready snapshots of a chore's series that no host has found since the repository was moved.
func (s *View) Unfound(c *model.Chore) []*model.DiskSnapshot {
	if !c.Seeks {
		return nil
	}
	return slices.DeleteFunc(s.snapshots.inSeries(c.VM, c.Series.First), func(found *model.DiskSnapshot) bool {
		return found.State != model.SnapshotReady || found.Presence == model.SnapshotPresent
	})
}

// Lacking returns up to so many of those that a host has looked for in vain.
func (s *View) Lacking(limit int) (lacking []*model.DiskSnapshot) {
	for _, c := range s.snapshots.chores.all.All() {
		for _, found := range s.Unfound(c) {
			if found.Presence != model.SnapshotLacking {
				continue
			}
			if lacking = append(lacking, found); len(lacking) == limit {
				return lacking
			}
		}
	}
	return lacking
}

// AllChores lists them by the folders of their series.
func (s *View) AllChores() []*model.Chore { return s.snapshots.chores.all.Values() }

// ChoresOf yields a tenant's, in the same order.
func (s *View) ChoresOf(t id.Tenant) iter.Seq[*model.Chore] {
	return func(yield func(*model.Chore) bool) {
		for _, c := range s.snapshots.chores.all.From(t.String() + "/") {
			if c.Series.Tenant != t || !yield(c) {
				return
			}
		}
	}
}

// ChoreOf returns that of a series, or nil.
func (s *View) ChoreOf(series vm.Series) *model.Chore {
	return s.snapshots.chores.all.Get(series.Folder())
}

// ChoreAt returns the one that a host has in hand, or nil.
func (s *View) ChoreAt(h id.Host) *model.Chore { return s.snapshots.chores.inHand.Get(h) }

// HostsWithChores lists, by id, those that have one in hand.
func (s *View) HostsWithChores() []id.Host { return s.snapshots.chores.inHand.Keys() }
