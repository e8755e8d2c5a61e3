package state

import (
	"encoding/binary"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// Asked is how release 0.3.1 remembered the writes that asked a VM to start or stop. It is zero from revision.StoredOperations on.
type Asked struct {
	First, Last id.Version
	// Between holds the latest of the others, oldest first, in versionSize bytes each.
	Between cbor.ByteString `cbor:",omitempty"`
}

const (
	versionSize = 8
	maxBetween  = 64
)

func (d *draft) askBefore040(v *VM) {
	a := &v.Asked
	switch {
	case !d.base.holds(revision.AskedVersions):
		return
	case v.Reported != 0 || a.First == 0:
		*a = Asked{First: d.version}
	case a.Last != a.First && a.Last != d.version:
		all := binary.BigEndian.AppendUint64([]byte(a.Between), uint64(a.Last))
		a.Between = cbor.ByteString(all[max(0, len(all)-maxBetween*versionSize):])
	}
	a.Last = d.version
}

func (w *write) storeAskedBefore040(d *draft) {
	for _, diff := range d.vms.diffs {
		if diff.After != nil && diff.After.Asked.Last == w.version && diff.After.Version != w.version {
			w.storeVM(diff)
		}
	}
}

// migrateAsked turns each Asked into conditions. The review at the end of the command ends those that are met.
func (w *write) migrateAsked() {
	for _, target := range slices.Sorted(w.vms.Keys()) {
		v := *w.FindVM(target)
		asked := v.Asked
		if asked.First == 0 {
			continue
		}
		v.Asked = Asked{}
		w.vms.Set(w.gen, target, &v)
		w.addAsk(&v, ask{Version: asked.First, Off: v.Stopped})
		for packed := range slices.Chunk([]byte(asked.Between), versionSize) {
			w.addAsk(&v, ask{Version: id.Version(binary.BigEndian.Uint64(packed)), Off: v.Stopped})
		}
		w.addAsk(&v, ask{Version: asked.Last, Off: v.Stopped})
	}
}
