package store

import (
	"encoding/binary"
	"os"
	"path/filepath"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Releases 0.4.0 and 0.5.0 had no seal, and watched for copies instead. What they left of an unended run is judged until settleRuns has replaced it.

const (
	// runningFile was a second name of the layer while a guest ran on it.
	runningFile = "running"
	// pulsesSuffix names the folder beside the store in which they noted each disk's anchor: the last pulse that its header had synced.
	pulsesSuffix   = "-pulses"
	pulseExtension = 0x50414c50 // "PALP"
)

// isDisplaced reports whether the file that such a guest ran on is left only under its second name.
// A store that was copied twice, once while its guests ran and once after, has a second name that is the older file.
func (d *Disk) isDisplaced() bool {
	if missing(d.Path(runningFile)) || sameFile(d.Path(runningFile), d.Path(LayerFile)) {
		return false
	}
	ranOn, _ := readHeader(d.Path(runningFile))
	layer, _ := readHeader(d.Path(LayerFile))
	return layer.mark.disk != d.Disk || layer.mark.generation <= ranOn.mark.generation
}

const displaced = "its file " + LayerFile + " is not the one that its guest last ran on, which is the file " + runningFile + " beside it"

func (s *Store) isBehindAnchor(d *Disk) bool {
	var anchor struct {
		Generation vm.Generation
		Pulse      uint64
	}
	saved, _ := os.ReadFile(filepath.Join(s.beside(pulsesSuffix), "anchors", d.Disk.String())) // As a rule there is none.
	_, _ = binary.Decode(saved, be, &anchor)
	h, err := readHeader(d.Path(LayerFile))
	if err != nil || h.mark.generation != anchor.Generation {
		return false
	}
	var pulse uint64
	_, _ = binary.Decode(h.bytes.Extension(pulseExtension), be, &pulse)
	return pulse < anchor.Pulse && (pulse != 0 || !h.qemuMayRewrite())
}

// qemuMayRewrite reports whether a running QEMU had cause to write the whole header, as it read that before the first pulse.
func (h header) qemuMayRewrite() bool {
	const (
		incompatibleAt, dirtyOrCorrupt = 72, 0b11
		compatibleAt, lazyRefcounts    = 80, 0b1
		bitmapsExtension               = 0x23852875
	)
	return be.Uint64(h.bytes[incompatibleAt:])&dirtyOrCorrupt != 0 || be.Uint64(h.bytes[compatibleAt:])&lazyRefcounts != 0 || h.bytes.Extension(bitmapsExtension) != nil
}
