package store

import (
	"encoding/binary"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A pulse is a count in the header of a running guest's layer. It rises after any write, so a copy of the same run that is written
// over the file takes it back. Only the guest's Sentry raises it, since a write to a store that hangs would keep an agent from ending.
type pulse uint64

const (
	pulseExtension = 0x50414c50 // "PALP"
	pulseLength    = 8
)

// lastPulse is how far a layer is known to have come. It is noted beside the store, where no copy of the guest's folder takes it back too.
type lastPulse struct {
	Generation vm.Generation
	Pulse      pulse
}

func (s *Store) pulsesDir() string { return filepath.Clean(s.dir) + "-pulses" }

// pulsePath has the agent's note for the next agent or Sentry. It is not synced, and counts only while the guest's QEMU lives.
func (s *Store) pulsePath(of id.Disk) string { return filepath.Join(s.pulsesDir(), of.String()) }

// readLastPulse is zero if there is no note.
func readLastPulse(path string) (last lastPulse) {
	saved, _ := os.ReadFile(path)
	_, _ = binary.Decode(saved, be, &last)
	return last
}

func (last lastPulse) note(path string, flags int) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flags, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	return binary.Write(file, be, last)
}

// pulser follows the layer of one boot.
type pulser struct {
	folder, layer pinned
	// disk is zero for a guest that a release before 0.4.0 started.
	disk id.Disk
	last lastPulse
	// witness is the layer, open since the first pulse. The kernel tells it of each write-back that fails.
	witness *os.File
	// lossy says that one has. The count may then fall by itself, and proves nothing for the rest of the boot.
	lossy bool
}

func (s *Store) newPulser(folder, layer pinned) pulser {
	h, _ := readHeader(layer.path())    // A file with no header has no mark either.
	witness, _ := os.Open(layer.path()) // Without one, the layer counts as lossy.
	last := readLastPulse(s.pulsePath(h.mark.disk))
	if last.Generation < h.mark.generation {
		last = lastPulse{Generation: h.mark.generation}
	}
	return pulser{folder: folder, layer: layer, disk: h.mark.disk, last: last, witness: witness}
}

// keepsPulses writes the header back, and reports whether that and every earlier write-back has succeeded.
func (p *pulser) keepsPulses() bool {
	p.lossy = p.lossy || unix.SyncFileRange(int(p.witness.Fd()), 0, headerScanned, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) != nil
	return !p.lossy
}

// isTakenBack reports whether only a copy can explain the header's count.
func (p *pulser) isTakenBack(h header) bool {
	return p.last.isAheadOf(h) && writePulse(p.layer.path(), h.pulse) == nil && p.keepsPulses()
}

// Pulse reports whether the layer is still what its guest has written. If it is not, it never boots again.
func (r *Run) Pulse() (intact bool) {
	return r.verify(func(h header) {
		if h.mark.generation == r.last.Generation && h.pulse > r.last.Pulse {
			r.last.Pulse = h.pulse
			_ = r.last.note(r.store.pulsePath(r.disk), 0) // The next agent can go by the header.
		}
	})
}

// verify marks a copy as old, or else passes the header on, while no other pulser runs.
// It waits for a file that has been truncated to get its new header, and leaves the count to a pulser that is at work.
func (p *pulser) verify(then func(header)) (intact bool) {
	lock, err := os.Open(p.folder.path())
	if err != nil {
		return true
	}
	defer lock.Close()
	alone := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil
	defer func() { _ = unix.Flock(int(lock.Fd()), unix.LOCK_UN) }() // A child that is being forked shares the lock.
	h, err := readHeader(p.layer.path())
	switch {
	case err != nil || p.disk == 0:
	case h.mark.disk != p.disk || h.mark.generation < p.last.Generation || alone && p.isTakenBack(h):
		p.markAsOld(p.layer)
		return false
	case alone:
		then(h)
	}
	return true
}

// isAheadOf compares pulses only within a generation, since each boot counts anew, and a pulser can outlast its boot.
func (last lastPulse) isAheadOf(h header) bool {
	return h.mark.generation == last.Generation && h.pulse < last.Pulse && (h.pulse != 0 || !h.qemuMayRewrite())
}

// qemuMayRewrite reports whether a running QEMU has cause to write the whole header, as it read that before the first pulse.
func (h header) qemuMayRewrite() bool {
	const (
		incompatibleAt, dirtyOrCorrupt = 72, 0b11
		compatibleAt, lazyRefcounts    = 80, 0b1
		bitmapsExtension               = 0x23852875
	)
	return be.Uint64(h.bytes[incompatibleAt:])&dirtyOrCorrupt != 0 || be.Uint64(h.bytes[compatibleAt:])&lazyRefcounts != 0 || h.bytes.Extension(bitmapsExtension) != nil
}

func writePulse(path string, p pulse) error {
	return writeExtension(path, 0, pulseExtension, be.AppendUint64(nil, uint64(p)))
}
