package bpf

import (
	"math"
	"reflect"

	"github.com/cilium/ebpf/asm"
)

// Expr is an unsigned 64-bit number that is worked out wherever it is used.
// It leaves its value in the first register, and may use the others.
type Expr func(*Builder, []asm.Register)

// constant reports the value of an operand that is a Go integer.
func constant(x any) (uint64, bool) {
	switch v := reflect.ValueOf(x); {
	case v.CanInt():
		return uint64(v.Int()), true
	case v.CanUint():
		return v.Uint(), true
	}
	return 0, false
}

func immediate(x any) (int32, bool) {
	n, ok := constant(x)
	return int32(n), ok && n <= math.MaxInt32
}

func (b *Builder) eval(x any, regs ...asm.Register) {
	if e, ok := x.(Expr); ok {
		e(b, regs)
	} else if n, ok := immediate(x); ok {
		b.emit(asm.Mov.Imm(regs[0], n))
	} else if n, ok := constant(x); ok {
		b.emit(asm.LoadImm(regs[0], int64(n), asm.DWord))
	} else {
		b.load(x, regs[0])
	}
}

func register(r asm.Register) Expr {
	return func(b *Builder, regs []asm.Register) { b.emit(asm.Mov.Reg(regs[0], r)) }
}

func frame(offset int) Expr { return Add(register(asm.RFP), signed(offset)) }

func signed(n int) Expr {
	return func(b *Builder, regs []asm.Register) { b.emit(asm.Mov.Imm(regs[0], int32(n))) }
}

func operator(op asm.ALUOp) func(first any, rest ...any) Expr {
	return func(first any, rest ...any) Expr {
		return func(b *Builder, regs []asm.Register) {
			b.eval(first, regs...)
			for _, x := range rest {
				if n, ok := immediate(x); ok {
					b.emit(op.Imm(regs[0], n))
				} else {
					b.eval(x, regs[1:]...)
					b.emit(op.Reg(regs[0], regs[1]))
				}
			}
		}
	}
}

// The operators, which group from the left.
var (
	Add, Sub, Mul = operator(asm.Add), operator(asm.Sub), operator(asm.Mul)
	And, Or, Xor  = operator(asm.And), operator(asm.Or), operator(asm.Xor)
	Shl, Shr, Div = operator(asm.LSh), operator(asm.RSh), operator(asm.Div)
)

// Clamp holds x between two constants, which the verifier then knows of it.
func Clamp(x any, least, most int32) Expr {
	return func(b *Builder, regs []asm.Register) {
		b.eval(x, regs...)
		for i, within := range []asm.JumpOp{asm.JGE, asm.JLE} {
			var end label
			bound := []int32{least, most}[i]
			b.jump(&end, within.Imm(regs[0], bound, ""))
			b.emit(asm.Mov.Imm(regs[0], bound))
			b.land(end)
		}
	}
}

// Cond is a condition. It jumps to the label if its truth is as given.
type Cond func(b *Builder, truth bool, to *label)

func comparison(holds, fails asm.JumpOp) func(x, y any) Cond {
	return func(x, y any) Cond {
		return func(b *Builder, truth bool, to *label) {
			op := fails
			if truth {
				op = holds
			}
			b.eval(x, asm.R1, asm.R2, asm.R3, asm.R4)
			if n, ok := immediate(y); ok {
				b.jump(to, op.Imm(asm.R1, n, ""))
			} else {
				b.eval(y, asm.R2, asm.R3, asm.R4, asm.R5)
				b.jump(to, op.Reg(asm.R1, asm.R2, ""))
			}
		}
	}
}

// The comparisons.
var (
	Eq, Ne = comparison(asm.JEq, asm.JNE), comparison(asm.JNE, asm.JEq)
	Lt, Ge = comparison(asm.JLT, asm.JGE), comparison(asm.JGE, asm.JLT)
	Gt, Le = comparison(asm.JGT, asm.JLE), comparison(asm.JLE, asm.JGT)
)

// Not negates a condition.
func Not(c Cond) Cond { return func(b *Builder, truth bool, to *label) { c(b, !truth, to) } }

// All is Go's &&.
func All(conds ...Cond) Cond { return shortCircuit(false, conds) }

// Any is Go's ||.
func Any(conds ...Cond) Cond { return shortCircuit(true, conds) }

// shortCircuit has the deciding truth as soon as one of the conditions has.
func shortCircuit(deciding bool, conds []Cond) Cond {
	return func(b *Builder, truth bool, to *label) {
		var past label
		decided, last := to, len(conds)-1
		if truth != deciding {
			decided = &past
		}
		for _, c := range conds[:last] {
			c(b, deciding, decided)
		}
		conds[last](b, truth, to)
		b.land(past)
	}
}
