package store

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// Raise adds one to the store's generation, which exposes every copy that was taken of it before.
// It writes only to the folder that the last survey admitted: an old copy that a lost mount has laid bare must stay old.
//
// Each new agent raises it unasked, and so first waits for a trial, lest a store that hangs keep it from ending.
func (s *Store) Raise(ctx context.Context) error {
	s.mu.Lock()
	first := s.raisedIn == nil
	s.mu.Unlock()
	if first {
		if s.TryWriting(ctx); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.admitted {
		return errors.New("the folder in the store's place is not the store")
	}
	if err := s.catchUp(); err != nil {
		return err
	}
	return s.raise()
}

func (s *Store) raise() error {
	store, generation, err := readIdentity(s.dir)
	if store == 0 {
		return cmp.Or(err, errors.New("the store has gone"))
	}
	disks, unread, err := s.list()
	if err != nil {
		return err
	}
	if s.settleRuns(disks) == nil && unread == nil {
		_ = os.RemoveAll(s.beside(pulsesSuffix))
	}
	var owed identity
	_ = settings.Read(s.owedPath(), format, &owed) // As a rule there is none.
	was := s.readHighest()
	raised := identity{format, store.String(), max(generation+1, was.Generation+1, owed.Generation)}
	if err := s.writeIdentity(store, generation, raised.Generation); err != nil {
		return err
	}
	now := highest{raised, map[string]vm.Generation{}}
	for disk := range s.logged { // It may be in another store, which the operator may yet go back to.
		now.Disks[disk.String()] = was.Disks[disk.String()]
	}
	for _, d := range disks {
		now.Disks[d.Disk.String()] = max(d.Generation, was.Disks[d.Disk.String()])
	}
	s.raisedIn, s.raisedWith = s.folder(), generations(disks)
	return settings.Write(s.highestPath(), now)
}

func generations(disks []*Disk) map[id.Disk]vm.Generation {
	of := map[id.Disk]vm.Generation{}
	for _, d := range disks {
		of[d.Disk] = d.Generation
	}
	return of
}

// highest has the generations of the last raise. It lies beside the store, and so exposes a copy of that even if the log never heard of them.
type highest struct {
	identity
	// Disks never fall, whichever store is accepted.
	Disks map[string]vm.Generation `json:"disks"`
}

// beside is the path of a file that lies beside the store, where no copy of the store takes it back too.
func (s *Store) beside(suffix string) string { return filepath.Clean(s.place) + suffix }

func (s *Store) highestPath() string { return s.beside("-generations.json") }

// readHighest is zero unless the file is sound. The log alone then judges.
func (s *Store) readHighest() (h highest) {
	if settings.Read(s.highestPath(), format, &h) != nil {
		return highest{}
	}
	return h
}

// lead is more than the generation of a store or a disk can be ahead of all that is known of it.
const lead = 1 << 32

// overtake puts a store that the operator accepts ahead of the one that it replaces, which is then the old copy if it ever returns.
// It does so for one with another id too, so that a host's generations never fall. It leaves the disks as old as they are.
func (s *Store) overtake(replaced vm.StoreSpec) error {
	s.raisedIn = nil
	noted := s.readHighest()
	known := max(replaced.Generation, noted.Generation)
	store, generation, _ := s.identity() // The survey reports that error.
	if store == 0 || store == replaced.ID && generation >= known || generation >= known+lead {
		return nil
	}
	disks, err := s.listAll()
	if err == nil && store == replaced.ID {
		err = s.condemn(disks, func(d *Disk) bool { return d.InRun && d.Damage == "" && !s.runs(d) })
	}
	ahead := identity{format, store.String(), known + lead}
	if err == nil && s.writeIdentity(store, generation, ahead.Generation) == nil {
		return nil
	}
	// A store that takes no writes must not keep its VMs from leaving, so it counts as it is.
	noted.identity = identity{Format: format}
	if err := settings.Write(s.owedPath(), ahead); err != nil {
		return err
	}
	return settings.Write(s.highestPath(), noted)
}

// owedPath has the generation that an accepted store could not be given. Its first raise catches up with that.
func (s *Store) owedPath() string { return s.beside("-accepted.json") }
