package store

import (
	"encoding/binary"
	"os"
	"path/filepath"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A pulse is a count in the header of a running guest's layer. It keeps rising, so a copy of the same run that is written
// over the file takes it back. Zero proves nothing: that is what QEMU read, and QEMU may write its own copy of the header back.
//
// No pulse is synced, since none is compared once its QEMU has gone.
type pulse uint64

const (
	pulseExtension = 0x50414c50 // "PALP"
	pulseLength    = 8
)

// lastPulse is kept for the next agent. It lies beside the store, where no copy of the guest's folder takes it back too.
type lastPulse struct {
	Generation vm.Generation
	Pulse      pulse
}

func (s *Store) pulsePath(of id.Disk) string {
	return filepath.Join(filepath.Clean(s.dir)+"-pulses", of.String())
}

func (r *Run) recallPulse() {
	h, _ := readHeader(r.layer.path()) // A file with no header has no mark either.
	r.mark, r.pulse = h.mark, h.pulse
	path := r.store.pulsePath(r.mark.disk)
	_ = os.Mkdir(filepath.Dir(path), 0o700) // As a rule it is there.
	saved, _ := os.ReadFile(path)           // There is none before the first pulse.
	var last lastPulse
	if _, err := binary.Decode(saved, be, &last); err == nil && last.Generation >= r.mark.generation {
		r.mark.generation, r.pulse = last.Generation, last.Pulse
	}
}

// Pulse reports whether the layer is still what its guest has written. If it is not, it never boots again.
func (r *Run) Pulse() (intact bool) {
	if r.isOverwritten() {
		return false
	}
	// A store that takes no pulse takes no copy either.
	if r.mark == (mark{}) || writePulse(r.layer.path(), r.pulse+1) != nil {
		return true
	}
	r.pulse++
	if file, err := os.OpenFile(r.store.pulsePath(r.mark.disk), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = binary.Write(file, be, lastPulse{r.mark.generation, r.pulse}) // The next agent can go by the header.
		file.Close()
	}
	return true
}

// isOverwritten waits for a file that has been truncated to get its new header, which it then marks as old.
func (r *Run) isOverwritten() bool {
	h, err := readHeader(r.layer.path())
	if err != nil || r.mark == (mark{}) {
		return false
	}
	if h.mark.disk == r.mark.disk && !r.isAheadOf(h) {
		return false
	}
	r.markAsOld(r.layer)
	return true
}

// isAheadOf compares pulses only within a generation, since each boot counts anew, and the Run of a host's shutdown can outlast its boot.
func (r *Run) isAheadOf(h header) bool {
	switch {
	case h.mark.generation != r.mark.generation:
		return h.mark.generation < r.mark.generation
	case h.bytes.Extension(pulseExtension) == nil:
		return r.pulse != 0 && !h.qemuMayRewrite()
	}
	return h.pulse != 0 && h.pulse < r.pulse
}

// qemuMayRewrite reports whether a running QEMU has cause to write the whole header, which drops an extension that was added after it read that.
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
