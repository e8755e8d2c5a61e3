package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/disktest/drive"
)

// lacks says what a log that has heard one survey would miss in another.
func lacks(told, found *vm.Inventory, deleted id.Disk) error {
	if told.ID != 0 && (found.ID != told.ID || found.Generation < told.Generation) {
		return fmt.Errorf("the store %v of generation %d is %v of generation %d", told.ID, told.Generation, found.ID, found.Generation)
	}
	now := map[id.Disk]vm.Folder{}
	for _, f := range found.Folders {
		now[f.Disk] = f
	}
	for _, was := range told.Folders {
		is, there := now[was.Disk]
		wholeRescue := was.Rescue.ID != 0 && was.Rescue.ID != vm.UnfinishedRescue
		if was.Disk != deleted && (!there || is.Blank && !was.Blank || is.Damage != "" || is.IsOld() || is.Generation < was.Generation || wholeRescue && is.Rescue != was.Rescue) {
			return fmt.Errorf("the disk %+v is %+v", was, is)
		}
	}
	for _, n := range told.Notes {
		if !found.Notes.Has(n) {
			return fmt.Errorf("the note %v is gone", n)
		}
	}
	return nil
}

// Disk 1 is off, and 2 is in a run. Disk 3 is blank with its layer incoming, 4 is detached, and 5 is new.
func TestTheLogNeverKnowsWhatTheDeviceLacks(t *testing.T) {
	spec := func(n id.Disk) vm.DiskSpec { return vm.DiskSpec{ID: n, Tenant: 1, VM: id.VM(n)} }
	onDisk := func(n id.Disk, do func(*Store, *Disk) error) func(*Store) error {
		return func(s *Store) error {
			d, err := s.Find(n)
			if err != nil {
				return err
			}
			return do(s, d)
		}
	}
	for name, operation := range map[string]func(*Store) error{
		"stage":  func(s *Store) error { _, err := s.Stage(spec(5)); return err },
		"commit": func(s *Store) error { return s.Commit(3, "") },
		"attach": func(s *Store) error { return s.Attach(spec(4)) },
		"detach": func(s *Store) error { return s.Detach(1) },
		"delete": func(s *Store) error { return s.Delete(4) },
		"boot":   func(s *Store) error { _, err := s.Boot(1); return err },
		"end":    func(s *Store) error { return errors.Join(s.JoinRun(2), s.EndRun(2)) },
		"accept": func(s *Store) error { return s.Accept(spec(1)) },
		"raise":  func(s *Store) error { return s.Raise(context.Background()) },
		"note": func(s *Store) error {
			return s.Note([]vm.Note{{Tenant: 1, VM: 1, Disk: 1, Host: 1, Version: 9}}, false)
		},
		"decide": onDisk(1, func(s *Store, d *Disk) error { return s.Decide(d, vm.Verdict{On: 7}) }),
		"rescue": onDisk(1, func(_ *Store, d *Disk) error {
			return errors.Join(d.DropRescue(), d.BeginRescue(), os.WriteFile(d.RescuePath(LayerFile), layerOf(0), 0o600), d.CommitRescue(6, 1<<20, 1<<20))
		}),
		"overtake": func(s *Store) error {
			s.Survey(&vm.Assignment{Store: vm.StoreSpec{ID: 1, Generation: 9, Adopt: vm.AdoptAnything}})
			return nil
		},
		"adopt": func(s *Store) error { return s.Adopt(&vm.Assignment{Store: vm.StoreSpec{Adopt: vm.AdoptAnything}}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, want := drive.New(t), new(vm.Assignment)
			place, deleted := filepath.Join(d.Dir, "qemu"), map[string]id.Disk{"delete": 4}[name]
			agent := func(run string) *Store {
				s := Open(place)
				s.unconfirmed = unconfirmed(run)
				return s
			}
			survey := func(s *Store) *vm.Inventory {
				found := s.Survey(want)
				found.Notes, _, _ = s.Notes() // There are none then.
				return found
			}
			prepare := func() {
				var err error
				want.Store.ID, err = Create(place)
				must(t, err)
				s := agent(t.TempDir())
				for _, n := range []id.Disk{1, 2, 4} {
					attachNew(t, s, spec(n))
				}
				_, err = s.Boot(2)
				must(t, errors.Join(err, s.Detach(4)))
				blank, err := s.Stage(spec(3))
				must(t, err)
				put(t, layerOf(0), blank.Path(IncomingFile))
				if name == "adopt" {
					must(t, os.Remove(IdentityPath(place)))
				}
			}
			d.AtEachWrite(prepare, func(what string) drive.Trial {
				run := t.TempDir()
				s := agent(run)
				before := survey(s)
				var err error
				var during, after, successors, retried *vm.Inventory
				var surveying sync.WaitGroup
				return drive.Trial{
					Do: func() { err = operation(s) },
					Meanwhile: func() { // A survey that has to wait for the operation ends after the cut.
						ended, end := context.WithTimeout(t.Context(), 20*time.Millisecond)
						surveying.Go(func() { during = survey(s); end() })
						<-ended.Done()
					},
					Then: func() {
						surveying.Wait()
						after, s = survey(s), agent(run)
						if successors = survey(s); err != nil {
							err = operation(s)
							retried = survey(s)
						}
					},
					Check: func() {
						found := survey(agent(t.TempDir()))
						for when, told := range map[string]*vm.Inventory{"before": before, "during": during, "after": after, "by the next agent": successors, "after another try": retried} {
							if told == nil || told.Unreadable != "" {
								continue
							}
							if lacking := lacks(told, found, deleted); lacking != nil {
								t.Errorf("if %s, of what was reported %s, %v", what, when, lacking)
							}
						}
						if err == nil && retried == nil && after.Unreadable == "" && !after.Incomplete && fmt.Sprint(after.Folders) != fmt.Sprint(found.Folders) && name != "boot" {
							t.Errorf("if %s, the operation succeeds with %+v, and the device has %+v", what, after.Folders, found.Folders)
						}
					},
				}
			})
		})
	}
}

func TestTheNextAgentReportsNoUnconfirmedLayerAndFillsTheDiskAgain(t *testing.T) {
	m := newMachine(t, "true")
	d, err := m.Stage(vm.DiskSpec{ID: 1, Tenant: 1, VM: 1})
	must(t, err)
	put(t, layerOf(0), d.Path(IncomingFile))
	m.syncDir = func(string) error { return errors.New("the device has failed") }
	if m.Commit(1, "") == nil {
		t.Fatal("the disk was committed")
	}
	m.startAgent()
	if d = find(t, m.Store, 1); !d.Blank {
		t.Fatal("the disk counts as whole")
	}
	put(t, layerOf(0), d.Path(IncomingFile))
	must(t, m.Commit(1, ""))
	if d = find(t, m.Store, 1); d.Blank || d.Generation != 1 {
		t.Errorf("once a sync has succeeded, it is %+v", d.Folder)
	}
}

func TestTheNextAgentFinishesAnImportWhoseLayerIsUnconfirmed(t *testing.T) {
	m := newMachine(t, "true")
	upload := func() string { return filepath.Join(m.Dir(), "upload") }
	put(t, layerOf(0), upload())
	take := func() *Disk {
		d, err := m.Stage(vm.DiskSpec{ID: 1, Tenant: 1, VM: 1})
		must(t, err)
		must(t, d.TakeIncoming(upload()))
		return d
	}
	take()
	take()
	m.syncDir = func(string) error { return errors.New("the agent has ended") }
	if m.Commit(1, "") == nil {
		t.Fatal("the disk was committed")
	}
	m.startAgent()
	take()
	must(t, m.Commit(1, ""))
	d := find(t, m.Store, 1)
	if d.Blank || d.Damage != "" || d.Generation != 1 {
		t.Errorf("the disk is %+v", d.Folder)
	}
	if d.TakeIncoming(upload()) == nil || missing(d.Path(LayerFile)) {
		t.Error("a whole disk has given its layer up")
	}
}
