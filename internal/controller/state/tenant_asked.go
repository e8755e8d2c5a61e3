package state

import (
	"cmp"
	"encoding/binary"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// Asked is the writes that asked a VM to start or stop, with no report of it between.
type Asked struct {
	First, Last id.Version
	// Between holds the latest of the others, oldest first, in versionSize bytes each.
	Between cbor.ByteString `cbor:",omitempty"`
}

const (
	versionSize = 8
	maxBetween  = 64
)

// includes takes every write for one that asked, as far back as Between has overflowed.
func (a Asked) includes(v id.Version) bool {
	if v <= a.First || v >= a.Last {
		return v == a.First || v == a.Last
	}
	for i := 0; i < len(a.Between); i += versionSize {
		if asked := id.Version(binary.BigEndian.Uint64([]byte(a.Between[i : i+versionSize]))); asked >= v {
			return asked == v || i == 0 && len(a.Between) == maxBetween*versionSize
		}
	}
	return false
}

// ask notes in a copy of a VM that the write waits for it. It comes before the edit, which may outdate the report.
func (d *draft) ask(v *VM) {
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

// storeAsked keeps that note of the VMs in which a stored draft has changed nothing else.
func (w *write) storeAsked(d *draft) {
	for _, diff := range d.vms.diffs {
		if diff.After != nil && diff.After.Asked.Last == w.version && diff.After.Version != w.version {
			w.storeVM(diff)
		}
	}
}

// askedVM is an entry of the index that finds VMs by their Asked. Those that were asked more than once come last.
type askedVM struct {
	again bool
	first id.Version
	vm    id.VM
}

func (a askedVM) Before(b askedVM) bool {
	if a.again != b.again {
		return b.again
	}
	return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.vm, b.vm)) < 0
}

func (s *tenancy) indexAsked(v, was, now *VM) {
	if was.Asked == now.Asked {
		return
	}
	entry := func(a Asked) askedVM { return askedVM{a.First != a.Last, a.First, v.ID} }
	s.asked.Delete(s.gen, entry(was.Asked))
	if now.Asked.First != 0 {
		s.asked.Add(s.gen, entry(now.Asked))
	}
}

// AskedAt lists the VMs that a write started or stopped, unless they have done so and been asked again.
func (s *tenancy) AskedAt(at id.Version) (vms []*VM) {
	for _, from := range [...]askedVM{{first: at}, {again: true}} {
		for a := range s.asked.From(from) {
			if a.again != from.again || a.first > at {
				break
			}
			if v := s.FindVM(a.vm); v.Asked.includes(at) {
				vms = append(vms, v)
			}
		}
	}
	return vms
}
