// Package bpf writes eBPF programs for tc from Go, with variables, conditions, loops and functions.
//
// A Builder's methods emit code when they are called, so Go's own control flow unrolls. An operand is an
// integer, an Expr, or a pointer to an integer within a view. A view is a Go value that only lends its
// layout to some memory of the kernel's, so one struct describes a map to both the program and its driver.
//
// All variables are in a scratch area for each CPU, where the verifier does not track them. It therefore
// checks each function once, and an index must be masked in the expression that uses it.
//
// A variable or a view ends with the block that made it, as in Go, and its memory is then used again.
// Whatever is used outside its block panics while the program is assembled.
package bpf

import (
	"fmt"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
)

// ScratchSize is the size of a value of the scratch map, a per-CPU array of one.
const ScratchSize = 8192

// Every function has the packet and the scratch area in these registers.
const (
	skbReg     = asm.R6
	scratchReg = asm.R7
)

// The fixed part of a stack frame. The pointers of views follow.
const (
	savedScratch = -8
	savedSKB     = -16
	mapKey       = -24
)

// Builder collects one program.
type Builder struct {
	fn       *function // being written
	routines []*routine
	// views last until the end of their blocks, and persistent ones for the whole program.
	views, persistent []view
	allocated         uintptr // of the scratch area
	aborted           *uint64
	// checking is set while a routine is written again, to compare it with its definition.
	checking bool
	// captures counts the uses of one routine's variables by another.
	captures int
}

// A routine is a named function and the bodies of its loops, each of which is a function to the kernel.
// No two routines share memory, so any of them may call any other.
type routine struct {
	functions []*function // the named one first
	params    []*variable
	variables []*variable
	// captures says that it, or a routine that it calls, uses a variable of its caller's.
	captures bool
}

type function struct {
	routine  *routine
	name     string
	callback bool
	code     asm.Instructions
	length   int   // of code, in the units of a jump
	dead     bool  // nothing leads to the next instruction
	stack    int16 // the last slot in use
	// A loop's body leaves these for its caller if it returns.
	returned, result *uint64
}

// A label is a place further on, and holds the jumps that lead there.
type label []struct{ index, next int }

// Program assembles body. It must end with Return.
func Program(scratch *ebpf.Map, body func(*Builder)) asm.Instructions {
	entry := new(routine)
	b := &Builder{routines: []*routine{entry}}
	b.define(&function{routine: entry, name: "palisade"}, func() {
		b.emit(asm.Mov.Reg(skbReg, asm.R1), asm.LoadMapPtr(asm.R1, scratch.FD()))
		b.lookup(0, func() { b.Return(Drop) })
		b.emit(asm.Mov.Reg(scratchReg, asm.R0))
		b.aborted = Persistent[uint64](b)
		b.Set(b.aborted, 0)
		body(b)
	})
	var code asm.Instructions
	for _, r := range b.routines {
		for _, f := range r.functions {
			f.code[0] = btf.WithFuncMetadata(f.code[0].WithSymbol(f.name), f.signature(len(code) == 0))
			code = append(code, f.code...)
		}
	}
	return code
}

var (
	long        = &btf.Int{Name: "long", Size: 8, Encoding: btf.Signed}
	skbParam    = btf.FuncParam{Name: "skb", Type: &btf.Pointer{Target: &btf.Struct{Name: "__sk_buff"}}}
	memoryParam = btf.FuncParam{Name: "scratch", Type: &btf.Pointer{Target: &btf.Struct{Name: "scratch", Size: ScratchSize}}}
)

func (f *function) signature(entry bool) *btf.Func {
	params, linkage := []btf.FuncParam{skbParam, memoryParam}, btf.GlobalFunc
	if entry {
		params = params[:1]
	} else if f.callback {
		params, linkage = []btf.FuncParam{{Name: "i", Type: long}, {Name: "frame", Type: &btf.Pointer{Target: long}}}, btf.StaticFunc
	}
	return &btf.Func{Name: f.name, Linkage: linkage, Type: &btf.FuncProto{Return: long, Params: params}}
}

func (b *Builder) define(f *function, body func()) {
	caller := b.fn
	b.fn, f.stack, f.routine.functions = f, mapKey, append(f.routine.functions, f)
	b.block(body)
	b.exit(0)
	b.fn = caller
}

// emit leaves out what nothing can reach, which the verifier would refuse.
func (b *Builder) emit(code ...asm.Instruction) {
	if f := b.fn; !f.dead {
		f.code, f.length = append(f.code, code...), f.length+int(asm.Instructions(code).Size()/asm.InstructionSize)
	}
}

func (b *Builder) jump(to *label, jump asm.Instruction) {
	if f := b.fn; !f.dead {
		b.emit(jump.WithReference(""))
		*to = append(*to, label{{len(f.code) - 1, f.length}}...)
		f.dead = jump.OpCode.JumpOp() == asm.Ja
	}
}

func (b *Builder) land(l label) {
	for _, jump := range l {
		b.fn.code[jump.index].Offset, b.fn.dead = int16(b.fn.length-jump.next), false
	}
}

func (b *Builder) exit(result any) {
	b.eval(result, asm.R0, asm.R1, asm.R2, asm.R3)
	b.emit(asm.Return())
	b.fn.dead = true
}

// block ends the variables and the views that body makes.
func (b *Builder) block(body func()) {
	stack, outer := b.fn.stack, len(b.views)
	body()
	for _, v := range b.views[outer:] {
		if v.variable != nil {
			v.variable.inUse = false
		}
	}
	b.fn.stack, b.views = stack, b.views[:outer]
}

// If runs then or, if there is one, otherwise.
func (b *Builder) If(c Cond, then func(), otherwise ...func()) {
	var skip, end label
	c(b, false, &skip)
	b.block(then)
	if len(otherwise) > 0 {
		b.jump(&end, asm.Ja.Label(""))
	}
	b.land(skip)
	for _, body := range otherwise {
		b.block(body)
	}
	b.land(end)
}

// Return ends the function, from within loops too.
func (b *Builder) Return(result any) {
	f := b.fn
	if !f.callback {
		b.exit(result)
		return
	}
	b.Set(f.result, result)
	b.Set(f.returned, 1)
	b.Break()
}

// ReturnIf is Return on a condition.
func (b *Builder) ReturnIf(c Cond, result any) { b.If(c, func() { b.Return(result) }) }

// Abort ends the program and drops the packet, from within any function or loop. No caller sees a result, or runs on.
func (b *Builder) Abort() {
	b.Set(b.aborted, 1)
	b.Return(Drop)
}

// Break ends the loop.
func (b *Builder) Break() { b.exit(1) }

// Continue ends one round of the loop.
func (b *Builder) Continue() { b.exit(0) }

// Loop runs body up to limit times. The body is a function of the kernel's, which allows eight
// nested ones, and it cannot use the views that Lookup or Element have made outside it.
func (b *Builder) Loop(limit any, body func(i *uint64)) { b.loop(limit, body) }

// Repeat is a Loop that its body must end in fewer than limit rounds, or else the program aborts.
func (b *Builder) Repeat(limit int, body func(i *uint64)) {
	b.If(Ge(b.loop(limit, body), limit), b.Abort)
}

// loop gives the number of rounds that began.
func (b *Builder) loop(limit any, body func(i *uint64)) *uint64 {
	r := b.fn.routine
	f := &function{routine: r, name: fmt.Sprintf("%s_loop%d", r.name(), len(r.functions)), callback: true}
	f.returned, f.result = b.Var(0), unset[uint64](b)
	b.define(f, func() {
		b.emit(asm.LoadMem(skbReg, asm.R2, 0, asm.DWord), asm.LoadMem(scratchReg, asm.R2, savedScratch-savedSKB, asm.DWord))
		body(b.keep(asm.R1))
	})
	b.emit(asm.StoreMem(asm.RFP, savedSKB, skbReg, asm.DWord), asm.StoreMem(asm.RFP, savedScratch, scratchReg, asm.DWord))
	callback := asm.Instruction{OpCode: asm.LoadImmOp(asm.DWord), Src: asm.PseudoFunc, Dst: asm.R2, Constant: -1}.WithReference(f.name)
	rounds := b.Helper(asm.FnLoop, limit, Expr(func(b *Builder, _ []asm.Register) { b.emit(callback) }), frame(savedSKB), 0)
	b.ReturnIf(Ne(f.returned, 0), f.result)
	return rounds
}

// Call calls a function, which its first call defines. Its result is zero unless it returns another.
// It panics if a later call's body would write other code, since that code would silently never run.
func (b *Builder) Call(name string, body func(params []*uint64), args ...any) *uint64 {
	i := slices.IndexFunc(b.routines, func(r *routine) bool { return r.name() == name })
	if i < 0 {
		i, b.routines = len(b.routines), append(b.routines, new(routine))
		b.writeRoutine(b.routines[i], name, body, len(args))
	} else if !b.checking || b.routines[i].captures {
		b.check(b.routines[i], body, len(args))
	}
	for j, param := range b.routines[i].params {
		b.eval(args[j], asm.R1, asm.R2, asm.R3, asm.R4, asm.R5)
		b.emit(asm.StoreMem(scratchReg, param.offset, asm.R1, asm.DWord))
	}
	b.emit(asm.Mov.Reg(asm.R1, skbReg), asm.Mov.Reg(asm.R2, scratchReg), asm.Call.Label(name))
	result := b.keep(asm.R0)
	b.ReturnIf(Ne(b.aborted, 0), Drop)
	return result
}

func (r *routine) name() string { return r.functions[0].name }

func (b *Builder) writeRoutine(r *routine, name string, body func(params []*uint64), params int) {
	captures := b.captures
	defer func() { r.captures = b.captures > captures }()
	b.define(&function{routine: r, name: name}, func() {
		views := make([]*uint64, params)
		for i := range views {
			views[i] = unset[uint64](b)
		}
		r.params = slices.Clone(r.variables[:params])
		b.emit(asm.Mov.Reg(skbReg, asm.R1), asm.Mov.Reg(scratchReg, asm.R2))
		b.ReturnIf(Eq(register(scratchReg), 0), 0) // It never is, but the verifier must be shown that.
		body(views)
	})
}

// check writes a routine again. The copy takes the same variables in the same order, so equal bodies give equal code.
func (b *Builder) check(defined *routine, body func(params []*uint64), params int) {
	again := new(routine)
	for _, v := range defined.variables {
		again.variables = append(again.variables, &variable{offset: v.offset, size: v.size})
	}
	checking := b.checking
	b.checking = true
	b.writeRoutine(again, defined.name(), body, params)
	b.checking = checking
	if params != len(defined.params) || !slices.EqualFunc(defined.functions, again.functions, sameCode) {
		panic("bpf: two different functions are called " + defined.name())
	}
}

func sameCode(f, g *function) bool {
	return slices.EqualFunc(f.code, g.code, func(x, y asm.Instruction) bool {
		return x.OpCode == y.OpCode && x.Dst == y.Dst && x.Src == y.Src && x.Offset == y.Offset && x.Constant == y.Constant && x.Reference() == y.Reference()
	})
}

// Helper calls one of the kernel's functions.
func (b *Builder) Helper(fn asm.BuiltinFunc, args ...any) *uint64 {
	b.helper(fn, args...)
	return b.keep(asm.R0)
}

func (b *Builder) helper(fn asm.BuiltinFunc, args ...any) {
	for i, arg := range args {
		b.eval(arg, asm.R1+asm.Register(i), asm.R0, asm.R8, asm.R9)
	}
	b.emit(fn.Call())
}

// Drop is the verdict of a tc program that ends a packet.
const Drop = 2
