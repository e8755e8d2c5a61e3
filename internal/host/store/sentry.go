package store

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

// A Sentry keeps up the pulse of one guest's layer for as long as its QEMU lives, whatever becomes of the agent.
//
// Now and then it syncs a pulse, and notes that as the disk's anchor. No power cut takes the real file back behind its anchor,
// so that exposes the earlier copies of a boot which had no orderly end to raise the generation.
type Sentry struct {
	store *Store
	dir   string
	pulser
}

// Sentry is for the disk in dir. It does nothing until an agent has begun to Hold that.
func (s *Store) Sentry(dir string) *Sentry { return &Sentry{store: s, dir: dir} }

// Pulse makes sure that a copy which has been written over the layer never boots. It reports whether it has raised the count.
func (s *Sentry) Pulse() (raised bool) {
	if s.follows() {
		s.verify(func(h header) { raised = s.beat(h, bySentry) })
	}
	return raised
}

// Anchor is a Pulse that outlasts a power cut. If it fails, the one before still holds.
func (s *Sentry) Anchor() {
	if !s.Pulse() || syncHeader(s.layer.path()) != nil || !s.keepsPulses() {
		return
	}
	path := s.store.anchorPath(s.disk)
	if first := missing(path); s.last.note(path, unix.O_DSYNC) == nil && first {
		for _, dir := range []string{s.store.anchorsDir(), s.store.pulsesDir(), filepath.Dir(s.store.pulsesDir())} {
			_ = fsync.Dir(dir)
		}
	}
}

// syncHeader leaves the rest of the file for its guest to flush. Only msync syncs a part of a file without writing to it.
func syncHeader(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, headerScanned, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	return errors.Join(unix.Msync(mapped, unix.MS_SYNC), unix.Munmap(mapped))
}

func (s *Sentry) follows() bool {
	if s.layer.File != nil {
		return true
	}
	folder, err := pin(s.dir)
	if err != nil {
		return false
	}
	layer, err := pin(folder.in(runningFile))
	if err != nil {
		folder.Close()
		return false
	}
	s.pulser = newPulser(folder, layer)
	return true
}

func (s *Store) anchorsDir() string { return filepath.Join(s.pulsesDir(), "anchors") }

func (s *Store) anchorPath(of id.Disk) string { return filepath.Join(s.anchorsDir(), of.String()) }

func (s *Store) isBehindAnchor(d *Disk) bool {
	anchor := readLastPulse(s.anchorPath(d.Disk)) // It is written last, so it is read first.
	if anchor.Generation != d.Generation {
		return false
	}
	h, err := readHeader(d.Path(LayerFile))
	return err == nil && anchor.isAheadOf(h)
}

func (s *Store) forgetPulses(of id.Disk) error {
	return errors.Join(os.RemoveAll(s.pulsePath(of)), os.RemoveAll(s.anchorPath(of)))
}
