// Package store keeps a host's disks. It decides nothing: the reconciler says what to make, attach or delete.
//
// The folder is sealed, so that only the agent can change it. It has this layout:
//
//	store.json                 the store's id and generation
//	guests/VM_ID/              the disk from which that VM boots, with the files of its QEMU
//	detached/VM_ID-DISK_ID/    any other disk
//	images/                    the cache of images
//	uploads/                   files that clients have sent, until they are staged as disks
//	trial                      a byte that is written now and then, to see that the store takes it
//	beat                       a count that rises while guests run
//
// Each method leaves the folder in a state that the next agent understands, whenever the power is cut. A survey reports only what a sync has confirmed.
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
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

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
	// place is the path at which the operator sees the store, and dir is Dir.
	place, dir  string
	syncDir     func(string) error
	notebook    notebook
	unconfirmed unconfirmed

	// mu is held while folders are listed, renamed or given a manifest, so that no survey misses one.
	mu sync.Mutex
	// keeper is nil unless it was opened by OpenSealed.
	keeper *keeper
	// admitted says that the last survey found the log's store, which is wanted. logged has the disks that the log then had.
	admitted bool
	wanted   id.Store
	logged   map[id.Disk]vm.DiskSpec
	// beatNote is the path at which the store's beat is noted, and behind says that the store is behind that.
	beatNote string
	behind   bool
	// running has the VMs whose runs this Store has begun or joined.
	running map[id.VM]bool
	// staying counts the calls of Stay that are not done.
	staying int
	// raisedIn is the folder in which this agent last raised the generation, and raisedWith is what that held.
	raisedIn   os.FileInfo
	raisedWith map[id.Disk]vm.Generation
	room       room
	trial      trial
}

// Open is for a program other than the agent. It neither seals the store nor gets past its seal, and it reads nothing yet.
func Open(place string) *Store {
	return &Store{place: place, dir: place, syncDir: fsync.Dir, running: map[id.VM]bool{}}
}

// Dir is the path by which this process, and no other, writes to the store.
// A child is handed open files or folders. Resolving the links in this path gives one that leads elsewhere.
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

// identity is readIdentity for what has been confirmed.
func (s *Store) identity() (id.Store, vm.Generation, error) {
	store, read, err := readIdentity(s.dir)
	generation := s.unconfirmed.confirmed(store, read)
	if generation == 0 && read != 0 {
		return 0, 0, err
	}
	return store, generation, err
}

func (s *Store) writeIdentity(store id.Store, was, now vm.Generation) error {
	return s.unconfirmed.change(factGeneration, store, was, func() error {
		err := writeIn(s.dir, identityFile, identity{format, store.String(), now})
		if err != nil || was != 0 {
			return err
		}
		return s.syncDir(filepath.Dir(s.place))
	})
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
	if err := os.MkdirAll(s.place, 0o700); err != nil {
		return 0, err
	}
	if err := s.followPlace(false); err != nil {
		return 0, err
	}
	store := id.Store(randomID())
	return store, s.writeIdentity(store, 0, 1)
}

// randomID is odd, as the ids of stores and disks are.
func randomID() uint64 {
	var random [8]byte
	rand.Read(random[:])
	return binary.BigEndian.Uint64(random[:]) | 1
}

// writeIn is settings.Write for a folder within Dir.
func writeIn(dir, name string, value any) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	return settings.WriteIn(root, name, value)
}

// folder identifies what Dir leads to now. It is nil, and so the same as no folder, if that cannot be read.
func (s *Store) folder() os.FileInfo {
	info, _ := os.Stat(s.dir)
	return info
}

// Survey says what the folder holds now. want says how much room its disks have been promised.
func (s *Store) Survey(want *vm.Assignment) *vm.Inventory {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.keeper == nil {
		return s.survey(want)
	}
	found, err := s.surveySealed(want)
	if err != nil {
		s.admitted = false
		return &vm.Inventory{Unreadable: "it cannot be sealed: " + err.Error()}
	}
	found.Unreadable, found.Problem = s.Reword(found.Unreadable), s.Reword(found.Problem)
	return found
}

// Reword gives a message the paths by which the operator knows the store's files.
func (s *Store) Reword(message string) string {
	return strings.NewReplacer(s.dir+"/", s.place+"/", s.dir+":", s.place+":").Replace(message)
}

func (s *Store) survey(want *vm.Assignment) *vm.Inventory {
	sealed := s.admitted
	s.admitted, s.wanted, s.logged = false, want.Store.ID, make(map[id.Disk]vm.DiskSpec, len(want.Disks))
	for _, spec := range want.Disks {
		s.logged[spec.ID] = spec
	}
	if want.Store.Adopt == vm.AdoptAnything {
		if err := s.overtake(want.Store); err != nil {
			return &vm.Inventory{Unreadable: err.Error()}
		}
	}
	known := s.readHighest() // It is written last, so it is read first.
	store, generation, identityErr := s.identity()
	if generation < known.Generation { // Even if that was another store's, which a restored log may have forgotten.
		generation = 0
	}
	if !sealed {
		s.beatNote = s.beside(beatSuffix + store.String())
		s.behind = s.isBehind()
	}
	disks, unread, err := s.list()
	if err := cmp.Or(identityErr, err); err != nil {
		return &vm.Inventory{Unreadable: err.Error()}
	}
	found := &vm.Inventory{ID: store, Generation: generation}
	s.admitted = want.Store.Admits(found)
	for _, d := range disks {
		found.Folders = append(found.Folders, d.Folder)
	}
	if store != 0 {
		changed := s.behind || !os.SameFile(s.folder(), s.raisedIn) || !maps.Equal(generations(disks), s.raisedWith)
		found.Fresh = changed && want.Store.Adopt != vm.AdoptAnything // Until the log has the store, each survey forgets the last raise.
		s.room.promise(want, disks)
		found.HoldsMiB, found.Problem = s.room.measure(s.dir, time.Now())
		found.Problem = cmp.Or(found.Problem, s.trial.problem(time.Now()))
	}
	addDoubted(found, want, unread)
	return found
}

// whileLocked waits for any other program that has a folder's lock.
func whileLocked(dir string, do func() error) error {
	lock, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	defer func() { _ = unix.Flock(int(lock.Fd()), unix.LOCK_UN) }() // A child that is being forked shares the lock.
	return do()
}

func missing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}
