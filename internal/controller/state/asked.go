package state

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Asked is the first and the last write that asked a VM to start or stop, with no report of it between.
type Asked struct{ First, Last id.Version }

// ask notes in a copy of a VM that the write waits for it. It comes before the edit, which may outdate the report.
func (d *draft) ask(v *VM) {
	if !d.base.Revised() {
		return
	}
	if v.Asked.Last = d.version; v.Reported != 0 || v.Asked.First == 0 {
		v.Asked.First = d.version
	}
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

func (a askedVM) before(b askedVM) bool {
	if a.again != b.again {
		return b.again
	}
	return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.vm, b.vm)) < 0
}

func (s *State) indexAsked(v, was, now *VM) {
	if was.Asked == now.Asked {
		return
	}
	entry := func(a Asked) askedVM { return askedVM{a.First != a.Last, a.First, v.ID} }
	if s.asked.Delete(entry(was.Asked)); now.Asked.First != 0 {
		s.asked.Set(entry(now.Asked))
	}
}

// AskedAt lists the VMs that a write started or stopped, unless they have done so and been asked again.
func (s *State) AskedAt(at id.Version) (vms []*VM) {
	for _, from := range [...]askedVM{{first: at}, {again: true}} {
		s.asked.Ascend(from, func(a askedVM) bool {
			if a.again != from.again || a.first > at {
				return false
			}
			if v := s.FindVM(a.vm); at <= v.Asked.Last {
				vms = append(vms, v)
			}
			return true
		})
	}
	return vms
}
