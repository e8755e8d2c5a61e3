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
	// left is the layer as the last beat left it, and is nil before the first.
	left     os.FileInfo
	anchored lastPulse
}

// Sentry is for the disk in dir. It does nothing until an agent has begun to Hold that.
func (s *Store) Sentry(dir string) *Sentry { return &Sentry{store: s, dir: dir} }

// Pulse makes sure that a copy which has been written over the layer never boots.
// It leaves an idle guest's file clean, since QEMU would never flush that again if the write-back of a pulse failed.
func (s *Sentry) Pulse() {
	if s.follows() {
		s.verify(func(h header) {
			if s.hasChanged(h) {
				s.beat(h)
			}
		})
	}
}

func (s *Sentry) hasChanged(h header) bool {
	now, err := s.layer.Stat()
	return err != nil || s.left == nil || !now.ModTime().Equal(s.left.ModTime()) || now.Size() != s.left.Size() || h.pulse != s.last.Pulse
}

// beat reports whether it has raised the count. A store that takes no pulse takes no copy either.
func (s *Sentry) beat(h header) bool {
	next := max(h.pulse, s.last.Pulse) + 1
	if h.mark.generation != s.last.Generation || writePulse(s.layer.path(), next) != nil {
		return false
	}
	was := s.left
	s.last.Pulse = next
	s.left, _ = s.layer.Stat() // Without that, the layer counts as changed.
	// QEMU never shortens the file. A copy of an idle guest's has the right count, but could undo a write that comes while it is written back.
	if was != nil && s.left != nil && s.left.Size() < was.Size() && s.keepsPulses() {
		s.markAsOld(s.layer)
	}
	return true
}

// Anchor is a Pulse that outlasts a power cut. If it fails, the one before still holds.
func (s *Sentry) Anchor() {
	raised := false
	if s.Pulse(); s.last != s.anchored {
		s.verify(func(h header) { raised = s.beat(h) })
	}
	if !raised || syncHeader(s.layer.path()) != nil || !s.keepsPulses() {
		return
	}
	path := s.store.anchorPath(s.disk)
	first := missing(path)
	if s.last.note(path, unix.O_DSYNC) != nil {
		return
	}
	if s.anchored = s.last; first {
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
	s.pulser = s.store.newPulser(folder, layer)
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
	return errors.Join(os.RemoveAll(s.pulsePath(of)), os.RemoveAll(s.replacedPath(of)), os.RemoveAll(s.anchorPath(of)))
}
