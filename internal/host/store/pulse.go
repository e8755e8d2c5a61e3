package store

import (
	"encoding/binary"
	"os"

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
	// pulseFile has a lastPulse, for the next agent.
	pulseFile = "pulse"
)

type lastPulse struct {
	Disk       id.Disk
	Generation vm.Generation
	Pulse      pulse
}

func (r *Run) recallPulse() {
	var last lastPulse
	saved, _ := os.ReadFile(r.folder.in(pulseFile)) // There is none before the first pulse.
	if _, err := binary.Decode(saved, be, &last); err == nil {
		r.mark, r.pulse = mark{last.Disk, last.Generation}, last.Pulse
	} else if h, err := readHeader(r.layer.path()); err == nil {
		r.mark, r.pulse = h.mark, h.pulse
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
	if file, err := os.OpenFile(r.folder.in(pulseFile), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = binary.Write(file, be, lastPulse{r.mark.disk, r.mark.generation, r.pulse}) // The next agent can go by the header.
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
	if h.mark.disk == r.mark.disk && h.mark.generation >= r.mark.generation && (h.pulse == 0 || h.pulse >= r.pulse) {
		return false
	}
	r.markAsOld(r.layer)
	return true
}

func writePulse(path string, p pulse) error {
	return writeExtension(path, 0, pulseExtension, be.AppendUint64(nil, uint64(p)))
}
