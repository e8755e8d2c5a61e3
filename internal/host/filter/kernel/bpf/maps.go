package bpf

import (
	"reflect"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// These take keys and values that are in views, of any size that is a multiple of four.

// IfFound runs then with a view of a key's value, if the map has one.
func IfFound[T any](b *Builder, m *ebpf.Map, key any, then func(*T)) {
	b.block(func() { b.helper(asm.FnMapLookupElem, mapPointer(m), b.onStack(key)) })
	var null label
	b.jump(&null, asm.JEq.Imm(asm.R0, 0, ""))
	b.block(func() { then(pointed[T](b)) })
	b.land(null)
}

// Put gives a key a value, and gives zero unless it fails.
func (b *Builder) Put(m *ebpf.Map, key, value any) *uint64 {
	b.block(func() { b.helper(asm.FnMapUpdateElem, mapPointer(m), b.onStack(key), b.onStack(value), 0) })
	return b.keep(asm.R0)
}

// Delete removes a key, if the map has it.
func (b *Builder) Delete(m *ebpf.Map, key any) {
	b.block(func() { b.helper(asm.FnMapDeleteElem, mapPointer(m), b.onStack(key)) })
}

func mapPointer(m *ebpf.Map) Expr {
	return func(b *Builder, regs []asm.Register) { b.emit(asm.LoadMapPtr(regs[0], m.FD())) }
}

// onStack is the address of a copy, since Linux 6.1 takes no key or value from the scratch area.
func (b *Builder) onStack(ptr any) Expr {
	size := int16(reflect.TypeOf(ptr).Elem().Size())
	b.fn.stack -= (size + 7) &^ 7
	base, offset := b.place(ptr, asm.R2)
	for i := int16(0); i < size; i += 4 {
		b.emit(asm.LoadMem(asm.R1, base, offset+i, asm.Word), asm.StoreMem(asm.RFP, b.fn.stack+i, asm.R1, asm.Word))
	}
	return frame(int(b.fn.stack))
}
