// Package store keeps a host's disks. It decides nothing: the reconciler says what to make, attach or delete.
//
// The folder is private to the agent, and has this layout:
//
//	store.json                 the store's id and generation
//	guests/VM_ID/              the disk from which that VM boots, with the files of its QEMU
//	detached/VM_ID-DISK_ID/    any other disk
//	images/                    the cache of images
//	uploads/                   files that clients have sent, until they are staged as disks
//	trial                      a byte that is written now and then, to see that the store takes it
//
// Each method leaves the folder in a state that the next agent understands, whenever the power is cut.
package store

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

const (
	format       = 1
	identityFile = "store.json"
	guestsDir    = "guests"
	detachedDir  = "detached"
	imagesDir    = "images"
	uploadsDir   = "uploads"
)

// Store is a folder of disks. Its methods may run at the same time, for different disks.
type Store struct {
	dir     string
	syncDir func(string) error

	// mu is held while folders are listed, renamed or given a manifest, so that no survey misses one.
	mu sync.Mutex
	// admitted is the folder that the last survey found, if that was the log's store.
	admitted os.FileInfo
	// raisedIn is the folder in which this agent last raised the generation, and raisedWith is what that held.
	raisedIn   os.FileInfo
	raisedWith map[id.Disk]vm.Generation
	room       room
	trial      trial
}

// Open reads nothing. The folder may be absent, or become another, at any time.
func Open(dir string) *Store { return &Store{dir: dir, syncDir: fsync.Dir} }

// Dir is the path by which this process, and no other, writes to the store. It is good for as long as the Store is open.
// A child is handed open files or folders.
func (s *Store) Dir() string { return s.dir }

// GuestsDir has a folder for each attached disk of the store in dir, named by its VM's id.
func GuestsDir(dir string) string { return filepath.Join(dir, guestsDir) }

// IdentityPath is the one file that every store in dir has.
func IdentityPath(dir string) string { return filepath.Join(dir, identityFile) }

// ImagesDir is where the store in dir leaves room for the cache of images.
func ImagesDir(dir string) string { return filepath.Join(dir, imagesDir) }

// UploadsDir is where the store in dir leaves room for files that clients send.
func UploadsDir(dir string) string { return filepath.Join(dir, uploadsDir) }

type identity struct {
	Format     int           `json:"format"`
	ID         string        `json:"id"`
	Generation vm.Generation `json:"generation"`
}

// readIdentity returns zeros for a folder that is no store.
func readIdentity(dir string) (id.Store, vm.Generation, error) {
	var saved identity
	err := settings.Read(filepath.Join(dir, identityFile), format, &saved)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, 0, nil
	} else if err != nil {
		return 0, 0, err
	}
	store, ok := id.ParseStore(saved.ID)
	if !ok {
		return 0, 0, fmt.Errorf("%s holds %q, which is not a store's id", identityFile, saved.ID)
	}
	return store, saved.Generation, nil
}

// Create makes the store of a host that enrols, unless dir is one already, and returns its id.
// It returns zero for the folder of an earlier release, which the agent adopts once the log has told it of the disks there.
func Create(dir string) (id.Store, error) {
	s := Open(dir)
	if store, _, err := readIdentity(dir); store != 0 || err != nil || s.isEarlier() {
		return store, err
	}
	return s.create()
}

func (s *Store) create() (id.Store, error) {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return 0, err
	}
	store := id.Store(randomID())
	err := settings.Write(filepath.Join(s.dir, identityFile), identity{format, store.String(), 1})
	return store, errors.Join(err, s.syncDir(filepath.Dir(s.dir)))
}

// randomID is odd, as the ids of stores and disks are.
func randomID() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return binary.BigEndian.Uint64(random[:]) | 1
}

// writeIn is settings.Write for a folder that may be hidden, and have only the path of a descriptor.
func writeIn(dir, name string, value any) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	return settings.WriteIn(root, name, value)
}

// folder identifies what is in the store's place now. It is nil, and so the same as no folder, if that cannot be read.
func (s *Store) folder() os.FileInfo {
	info, _ := os.Stat(s.dir)
	return info
}

// Survey says what the folder holds now. want says how much room its disks have been promised.
func (s *Store) Survey(want *vm.Assignment) *vm.Inventory {
	s.mu.Lock()
	defer s.mu.Unlock()
	if want.Store.Adopt == vm.AdoptAnything {
		_ = s.overtake(want.Store) // A store that takes no writes must not keep its VMs from leaving.
		if err := s.forgetCopies(); err != nil {
			return &vm.Inventory{Unreadable: err.Error()}
		}
	}
	return s.survey(want)
}

func (s *Store) survey(want *vm.Assignment) *vm.Inventory {
	here := s.folder()
	known := s.readHighest(want.Store.ID) // It is written last, so it is read first.
	store, generation, identityErr := readIdentity(s.dir)
	if store == want.Store.ID && generation < known.Generation {
		generation = 0
	}
	disks, err := s.list()
	if now := s.folder(); (here != nil || now != nil) && !os.SameFile(here, now) {
		return s.survey(want) // One folder's id must not be reported with another's disks.
	}
	s.admitted = nil
	if err := cmp.Or(identityErr, err); err != nil {
		return &vm.Inventory{Unreadable: err.Error()}
	}
	found := &vm.Inventory{ID: store, Generation: generation}
	if want.Store.Admits(found) {
		s.admitted = here
	}
	for _, d := range disks {
		found.Folders = append(found.Folders, d.Folder)
	}
	if store != 0 {
		changed := !os.SameFile(here, s.raisedIn) || !maps.Equal(generations(disks), s.raisedWith)
		found.Fresh = changed && want.Store.Adopt != vm.AdoptAnything // Until the log has the store, each survey forgets the last raise.
		s.room.promise(want, disks)
		found.HoldsMiB, found.Problem = s.room.measure(s.dir, time.Now())
		found.Problem = cmp.Or(found.Problem, s.trial.problem(time.Now()))
	}
	return found
}

func missing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}
