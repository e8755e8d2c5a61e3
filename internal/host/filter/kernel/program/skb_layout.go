package program

import (
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
	"github.com/cilium/ebpf/features"
)

// SKBLayout has the offsets of the fields of struct sk_buff that __sk_buff leaves out. gsoType is of struct skb_shared_info.
type SKBLayout struct{ buffer, end, sum, gsoType uint32 }

// These fields are neighbours, and each read is costly, so they are read in pairs.
type (
	skbBuffer struct{ head, data uint64 }
	skbSum    struct{ start, offset uint16 }
)

// KernelLayout is nil if a program cannot read those fields, as under lockdown=confidentiality.
var KernelLayout = sync.OnceValue(func() *SKBLayout {
	types, err := btf.LoadKernelSpec()
	if err != nil || features.HaveProgramHelper(ebpf.SchedCLS, asm.FnProbeReadKernel) != nil {
		return nil
	}
	complete := true
	find := func(structure, field string, size int) (offset uint32) {
		var s *btf.Struct
		found := types.TypeByName(structure, &s) == nil
		if found {
			offset, found = offsetOfMember(s.Members, field, size)
		}
		complete = complete && found
		return offset
	}
	layout := &SKBLayout{
		buffer: find("sk_buff", "head", 8), end: find("sk_buff", "end", 4),
		sum: find("sk_buff", "csum_start", 2), gsoType: find("skb_shared_info", "gso_type", 4),
	}
	paired := find("sk_buff", "data", 8) == layout.buffer+8 && find("sk_buff", "csum_offset", 2) == layout.sum+2
	if !complete || !paired {
		return nil
	}
	return layout
})

// offsetOfMember also looks within members that have no name.
func offsetOfMember(members []btf.Member, name string, size int) (offset uint32, found bool) {
	for _, m := range members {
		if m.Name == name {
			actual, err := btf.Sizeof(m.Type)
			return m.Offset.Bytes(), err == nil && actual == size && m.BitfieldSize == 0
		}
		var inner []btf.Member
		switch t := m.Type.(type) {
		case *btf.Struct:
			inner = t.Members
		case *btf.Union:
			inner = t.Members
		}
		if offset, found = offsetOfMember(inner, name, size); found && m.Name == "" {
			return m.Offset.Bytes() + offset, true
		}
	}
	return 0, false
}
