package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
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
	synced  atomic.Pointer[vm.Notes]
}

type notesFile struct {
	Format int         `json:"format"`
	Notes  []savedNote `json:"notes"`
}

type savedNote struct {
	Tenant  string     `json:"tenant"`
	VM      string     `json:"vm"`
	Disk    string     `json:"disk"`
	Host    string     `json:"host"`
	Version id.Version `json:"version"`
}

func (s *Store) notesPath() string { return s.beside("-notes.json") }

// Notes returns those that would survive a power cut.
func (s *Store) Notes() (vm.Notes, error) {
	if known := s.notebook.synced.Load(); known != nil {
		return *known, nil
	}
	var file notesFile
	if err := settings.Read(s.notesPath(), format, &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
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
	// The last agent may have ended between the file's rename and the sync of that.
	if len(notes) > 0 {
		if err := s.syncDir(filepath.Dir(s.notesPath())); err != nil {
			return nil, err
		}
	}
	s.notebook.synced.CompareAndSwap(nil, &notes)
	return *s.notebook.synced.Load(), nil
}

// Note returns once the notes would survive a power cut.
func (s *Store) Note(news []vm.Note) error {
	s.notebook.writing.Lock()
	defer s.notebook.writing.Unlock()
	known, err := s.Notes()
	if err != nil {
		return err
	}
	notes, file := maps.Clone(known), notesFile{Format: format}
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
	s.notebook.synced.Store(&notes)
	return nil
}
