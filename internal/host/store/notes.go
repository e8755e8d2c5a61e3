package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// notebook holds the host's notes of switches. Its file lies beside the store, so a store that is read-only, lost or replaced takes none with it.
type notebook struct {
	// writing is not held by readers, so a sync that hangs holds up no survey.
	writing sync.Mutex
	synced  atomic.Pointer[keptNotes]
}

type keptNotes struct {
	notes vm.Notes
	lost  bool
}

type notesFile struct {
	Format int         `json:"format"`
	Notes  []savedNote `json:"notes"`
	// Lost says that an earlier file had notes that this one may lack.
	Lost bool `json:"lost,omitempty"`
}

type savedNote struct {
	Tenant  string     `json:"tenant"`
	VM      string     `json:"vm"`
	Disk    string     `json:"disk"`
	Host    string     `json:"host"`
	Version id.Version `json:"version"`
}

func (s *Store) notesPath() string { return s.beside("-notes.json") }

// notedPath is an empty file that says that the host has had notes.
func (s *Store) notedPath() string { return s.beside(".noted") }

// markNoted also syncs the name of the notes' file, since the last agent may have ended just after its rename.
func (s *Store) markNoted() error {
	if missing(s.notedPath()) {
		_ = os.WriteFile(s.notedPath(), nil, 0o600) // A folder that takes no writes must still tell of its notes.
	}
	return s.syncDir(filepath.Dir(s.notesPath()))
}

// Notes returns those that would survive a power cut. lost says that the host has had others.
func (s *Store) Notes() (_ vm.Notes, lost bool, _ error) {
	known := s.notebook.synced.Load()
	if known == nil {
		read, err := s.readNotes()
		if err != nil {
			return nil, false, err
		}
		s.notebook.synced.CompareAndSwap(nil, read)
		known = s.notebook.synced.Load()
	}
	return known.notes, known.lost, nil
}

func (s *Store) readNotes() (*keptNotes, error) {
	var file notesFile
	err := settings.Read(s.notesPath(), format, &file)
	if errors.Is(err, fs.ErrNotExist) {
		return &keptNotes{vm.Notes{}, !missing(s.notedPath())}, nil
	}
	if err := cmp.Or(err, s.markNoted()); err != nil { // A damaged file is marked too, since it is about to be deleted.
		return nil, err
	}
	notes := vm.Notes{}
	for _, saved := range file.Notes {
		tenant, isTenant := id.ParseTenant(saved.Tenant)
		of, isVM := id.ParseVM(saved.VM)
		disk, isDisk := id.ParseDisk(saved.Disk)
		host, isHost := id.ParseHost(saved.Host)
		if !isTenant || !isVM || !isDisk || !isHost {
			return nil, fmt.Errorf("%s has the damaged note %v", s.notesPath(), saved)
		}
		notes[disk] = vm.Note{Tenant: tenant, VM: of, Disk: disk, Host: host, Version: saved.Version}
	}
	return &keptNotes{notes, file.Lost}, nil
}

// Note returns once the notes would survive a power cut. all says that they make up for any that were lost.
func (s *Store) Note(news []vm.Note, all bool) error {
	s.notebook.writing.Lock()
	defer s.notebook.writing.Unlock()
	known, lost, err := s.Notes()
	if err != nil {
		return err
	}
	notes, file := maps.Clone(known), notesFile{Format: format, Lost: lost && !all}
	for _, n := range news {
		if !notes.Has(n) {
			notes[n.Disk] = n
		}
	}
	byAge := func(a, b vm.Note) int { return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Disk, b.Disk)) }
	for _, n := range slices.SortedFunc(maps.Values(notes), byAge) {
		file.Notes = append(file.Notes, savedNote{n.Tenant.String(), n.VM.String(), n.Disk.String(), n.Host.String(), n.Version})
	}
	if err := settings.Write(s.notesPath(), file); err != nil {
		return err
	}
	if err := s.markNoted(); err != nil {
		return err
	}
	s.notebook.synced.Store(&keptNotes{notes, file.Lost})
	return nil
}
