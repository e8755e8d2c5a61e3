package bpf

import (
	"encoding/binary"
	"math"
	"reflect"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// Integers in network byte order, at any alignment. As operands they are plain numbers.
type (
	BE16 [2]byte
	BE32 [4]byte
)

// NewBE16 lays a number out in network byte order.
func NewBE16(n uint16) BE16 { return BE16(binary.BigEndian.AppendUint16(nil, n)) }

// NewBE32 lays a number out in network byte order.
func NewBE32(n uint32) BE32 { return BE32(binary.BigEndian.AppendUint32(nil, n)) }

// view ties a Go value to memory at an offset from a register, or else from a pointer in a slot of its function's stack.
type view struct {
	value  unsafe.Pointer
	size   uintptr
	base   asm.Register
	offset int16
	slot   int16
	// owner is the function that made it, unless the view is persistent.
	owner    *function
	variable *variable // unless it views something else
}

// A variable is a part of the scratch area that belongs to one routine.
type variable struct {
	offset int16
	size   uintptr
	inUse  bool
}

func newView[T any](b *Builder, v view) *T {
	t := new(T)
	v.value, v.size = unsafe.Pointer(t), unsafe.Sizeof(*t)
	if v.owner == nil {
		b.persistent = append(b.persistent, v)
	} else {
		b.views = append(b.views, v)
	}
	return t
}

// place returns the register and the offset at which ptr's memory is. It may load the spare register.
func (b *Builder) place(ptr any, spare asm.Register) (asm.Register, int16) {
	at := reflect.ValueOf(ptr).Pointer()
	for _, views := range [][]view{b.persistent, b.views} {
		for i := len(views) - 1; i >= 0; i-- { // The newest are the likeliest.
			v := &views[i]
			offset := at - uintptr(v.value)
			switch {
			case offset >= v.size:
			case int(v.offset)+int(offset) > math.MaxInt16:
				panic("bpf: " + b.fn.name + " uses a field that lies too far into its value")
			case v.owner == nil:
				return v.base, v.offset + int16(offset)
			case v.variable != nil:
				if v.owner.routine != b.fn.routine {
					b.captures++
				}
				return v.base, v.offset + int16(offset)
			case v.owner == b.fn:
				b.emit(asm.LoadMem(spare, asm.RFP, v.slot, asm.DWord))
				return spare, int16(offset)
			}
		}
	}
	panic("bpf: " + b.fn.name + " uses another function's view, or memory of a block that has ended")
}

var sizes = map[uintptr]asm.Size{1: asm.Byte, 2: asm.Half, 4: asm.Word, 8: asm.DWord}

// sizeOf returns the size of the integer at ptr, and the code that swaps its bytes in a register if they need that.
func sizeOf(ptr any, r asm.Register) (size asm.Size, swap []asm.Instruction) {
	t := reflect.TypeOf(ptr).Elem()
	size, ok := sizes[t.Size()]
	if !ok {
		panic("bpf: " + t.String() + " is no integer")
	}
	if t == reflect.TypeFor[BE16]() || t == reflect.TypeFor[BE32]() {
		swap = append(swap, asm.HostTo(asm.BE, r, size))
	}
	return size, swap
}

func (b *Builder) load(ptr any, into asm.Register) {
	size, swap := sizeOf(ptr, into)
	base, offset := b.place(ptr, into)
	b.emit(asm.LoadMem(into, base, offset, size))
	b.emit(swap...)
}

// Set stores an operand, cut to the size of its place.
func (b *Builder) Set(ptr, x any) {
	size, swap := sizeOf(ptr, asm.R1)
	b.eval(x, asm.R1, asm.R2, asm.R3, asm.R4, asm.R5)
	b.emit(swap...)
	base, offset := b.place(ptr, asm.R2)
	b.emit(asm.StoreMem(base, offset, asm.R1, size))
}

// SetIf is Set on a condition.
func (b *Builder) SetIf(c Cond, ptr, x any) { b.If(c, func() { b.Set(ptr, x) }) }

// Copy copies a value whose size is a multiple of four.
func Copy[T any](b *Builder, to, from *T) {
	toBase, toOffset := b.place(to, asm.R2)
	fromBase, fromOffset := b.place(from, asm.R3)
	for i := int16(0); i < int16(unsafe.Sizeof(*to)); i += 4 {
		b.emit(asm.LoadMem(asm.R1, fromBase, fromOffset+i, asm.Word), asm.StoreMem(toBase, toOffset+i, asm.R1, asm.Word))
	}
}

// Atomic applies op to a word with x, and returns what the word was. CmpXchg also takes the value to expect.
func (b *Builder) Atomic(op asm.AtomicOp, word *uint64, x any, expect ...any) *uint64 {
	old := asm.R1
	b.eval(x, asm.R1, asm.R2, asm.R3, asm.R4, asm.R5)
	for _, e := range expect {
		b.eval(e, asm.R0, asm.R2, asm.R3, asm.R4)
		old = asm.R0
	}
	base, offset := b.place(word, asm.R2)
	atomic := op.Mem(base, asm.R1, asm.DWord, offset)
	atomic.Constant = int64(op >> 8) // Version 0.22 of the library leaves this out, which makes every one an addition.
	b.emit(atomic)
	return b.keep(old)
}

// Address is a pointer as a helper's argument.
func Address(ptr any) Expr {
	return func(b *Builder, regs []asm.Register) {
		base, offset := b.place(ptr, regs[0])
		b.emit(asm.Mov.Reg(regs[0], base), asm.Add.Imm(regs[0], int32(offset)))
	}
}

// New makes a variable that is zero, and lasts until the end of its block.
func New[T any](b *Builder) *T {
	t := unset[T](b)
	base, offset := b.place(t, asm.R2)
	b.emit(asm.Mov.Imm(asm.R1, 0))
	for i := int16(0); i < int16(unsafe.Sizeof(*t)); i += 8 {
		b.emit(asm.StoreMem(base, offset+i, asm.R1, asm.DWord))
	}
	return t
}

// Persistent makes a variable that every function may use, and that shares its memory with no other.
// It holds whatever the CPU's last packet left in it, and is zero until it is first written.
//
// Programs that share a scratch area must make theirs in the same order. They come before any other variable, so that none of those overlaps one.
func Persistent[T any](b *Builder) *T {
	if slices.ContainsFunc(b.routines, func(r *routine) bool { return len(r.variables) > 0 }) {
		panic("bpf: a persistent variable follows another kind, so another program could write over it")
	}
	return newView[T](b, view{base: scratchReg, offset: b.reserve(unsafe.Sizeof(*new(T)))})
}

// unset is New for a variable that is written before it is read.
func unset[T any](b *Builder) *T {
	v := b.allocate(unsafe.Sizeof(*new(T)))
	return newView[T](b, view{base: scratchReg, offset: v.offset, owner: b.fn, variable: v})
}

// allocate takes the routine's first free variable of the size, or else gives it another.
func (b *Builder) allocate(size uintptr) *variable {
	r, size := b.fn.routine, inWords(size)
	for _, v := range r.variables {
		if !v.inUse && v.size == size {
			v.inUse = true
			return v
		}
	}
	v := &variable{offset: b.reserve(size), size: size, inUse: true}
	r.variables = append(r.variables, v)
	return v
}

func inWords(size uintptr) uintptr { return (size + 7) &^ 7 }

func (b *Builder) reserve(size uintptr) (offset int16) {
	offset, b.allocated = int16(b.allocated), b.allocated+inWords(size)
	if b.allocated > ScratchSize {
		panic("bpf: the scratch area is full")
	}
	return offset
}

// Var makes a variable with a value.
func (b *Builder) Var(x any) *uint64 {
	v := unset[uint64](b)
	b.Set(v, x)
	return v
}

func (b *Builder) keep(r asm.Register) *uint64 { return b.Var(register(r)) }

// Packet is the kernel's packet, as a helper's argument.
var Packet = register(skbReg)

// Context views the kernel's packet.
func Context[T any](b *Builder) *T { return newView[T](b, view{base: skbReg}) }

// pointed views what R0 points at, until the end of the block.
func pointed[T any](b *Builder) *T {
	b.fn.stack -= 8
	b.emit(asm.StoreMem(asm.RFP, b.fn.stack, asm.R0, asm.DWord))
	return newView[T](b, view{owner: b.fn, slot: b.fn.stack})
}

// Element views one of a view's elements. Their number must be a power of two, and the index wraps round.
func Element[T any](b *Builder, elements []T, index any) *T {
	b.eval(Add(Address(&elements[0]), Mul(And(index, len(elements)-1), unsafe.Sizeof(elements[0]))), asm.R0, asm.R1, asm.R2, asm.R3, asm.R4)
	return pointed[T](b)
}

// Lookup views a map's value. Each key but the last finds a map within a map. missing must not carry on.
func Lookup[T any](b *Builder, m *ebpf.Map, missing func(), keys ...any) *T {
	b.emit(asm.LoadMapPtr(asm.R0, m.FD()))
	for _, key := range keys {
		b.emit(asm.Mov.Reg(asm.R1, asm.R0))
		b.lookup(key, missing)
	}
	return pointed[T](b)
}

// LongKey is a key of two words.
type LongKey [2]any

// lookup searches the map in R1. On a little-endian machine, one word serves for keys of four bytes and of eight.
func (b *Builder) lookup(key any, missing func()) {
	if long, is := key.(LongKey); is {
		at := b.fn.stack - 16 // Linux 6.1 takes no key from the scratch area.
		for i, word := range long {
			b.eval(word, asm.R2, asm.R3, asm.R4, asm.R5)
			b.emit(asm.StoreMem(asm.RFP, at+int16(8*i), asm.R2, asm.DWord))
		}
		b.emit(asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, int32(at)))
	} else {
		b.eval(key, asm.R2, asm.R3, asm.R4, asm.R5)
		b.emit(asm.StoreMem(asm.RFP, mapKey, asm.R2, asm.DWord), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, mapKey))
	}
	b.emit(asm.FnMapLookupElem.Call())
	var found label
	b.jump(&found, asm.JNE.Imm(asm.R0, 0, ""))
	missing()
	b.land(found)
}
