package store

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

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
	return s.raise(s.admitted)
}

func (s *Store) raise(genuine os.FileInfo) error {
	dir, err := os.Open(s.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	// The host's shutdown runs beside the agent, and the slower of the two must not take the generation back.
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	defer func() { _ = unix.Flock(int(dir.Fd()), unix.LOCK_UN) }() // A child that is being forked shares the lock.
	store, generation, err := readIdentity(s.dir)
	if store == 0 {
		return cmp.Or(err, errors.New("the store has gone"))
	}
	disks, err := s.list()
	if err != nil {
		return err
	}
	if opened, _ := dir.Stat(); !os.SameFile(opened, genuine) || !os.SameFile(s.folder(), genuine) {
		return errors.New("another folder has taken the store's place")
	}
	var owed identity
	_ = settings.Read(s.owedPath(), format, &owed) // As a rule there is none.
	raised := identity{format, store.String(), max(generation+1, owed.Generation)}
	if err := writeIn(s.dir, identityFile, raised); err != nil {
		return err
	}
	was, now := s.readHighest(store), highest{raised, map[string]vm.Generation{}}
	for _, d := range disks {
		now.Disks[d.Disk.String()] = max(d.Generation, was.Disks[d.Disk.String()])
	}
	s.raisedIn, s.raisedWith = genuine, generations(disks)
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
	Disks map[string]vm.Generation `json:"disks"`
}

func (s *Store) highestPath() string { return filepath.Clean(s.dir) + "-generations.json" }

// readHighest is zero unless the file is sound and of that store. The log alone then judges.
func (s *Store) readHighest(of id.Store) (h highest) {
	if settings.Read(s.highestPath(), format, &h) != nil || h.ID != of.String() {
		return highest{}
	}
	return h
}

// lead is more than a store's generation can be ahead of all that is known of it.
const lead = 1 << 32

// overtake puts a store that the operator accepts ahead of the one that it replaces, which is then the old copy if it ever returns.
// It does so for one with another id too, so that a host's generations never fall.
func (s *Store) overtake(replaced vm.StoreSpec) error {
	known := max(replaced.Generation, s.readHighest(replaced.ID).Generation)
	store, generation, err := readIdentity(s.dir)
	if store == 0 || store == replaced.ID && generation >= known || generation >= known+lead {
		return err
	}
	ahead := identity{format, store.String(), known + lead}
	if writeIn(s.dir, identityFile, ahead) != nil {
		return settings.Write(s.owedPath(), ahead)
	}
	return nil
}

// owedPath has the generation that an accepted store could not be given. Its first raise catches up with that.
func (s *Store) owedPath() string { return filepath.Clean(s.dir) + "-accepted.json" }

// forgetCopies takes the operator's word that what is in the store's place is the store. The next raise notes its generations anew.
func (s *Store) forgetCopies() error {
	s.raisedIn = nil
	return os.RemoveAll(s.highestPath())
}

// Accept raises an old copy of a disk above every other that is known, which are then the old ones.
func (s *Store) Accept(spec vm.DiskSpec) error {
	d, err := s.Find(spec.ID)
	if err != nil {
		return err
	}
	store, _, _ := readIdentity(s.dir)
	d.Generation = max(spec.Generation, s.readHighest(store).Disks[d.Disk.String()]) + lead
	return d.EndRun()
}
