package bpf

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

func TestMain(m *testing.M) { namespacetest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newMap(t *testing.T, spec ebpf.MapSpec) *ebpf.Map {
	t.Helper()
	m, err := ebpf.NewMap(&spec)
	must(t, err)
	t.Cleanup(func() { m.Close() })
	return m
}

// assemble gives the program an ordinary array as its scratch area, so that its runs share one whatever their CPU.
func assemble(t *testing.T, body func(*Builder)) asm.Instructions {
	return Program(newMap(t, ebpf.MapSpec{Type: ebpf.Array, KeySize: 4, ValueSize: ScratchSize, MaxEntries: 1}), body)
}

// load returns a function that has the kernel run the program once.
func load(t *testing.T, body func(*Builder)) func() uint32 {
	t.Helper()
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.SchedCLS, License: "Apache-2.0", Instructions: assemble(t, body)})
	must(t, err)
	t.Cleanup(func() { program.Close() })
	return func() uint32 {
		result, err := program.Run(&ebpf.RunOptions{Data: make([]byte, 64)})
		must(t, err)
		return result
	}
}

func TestProgramsGiveWhatGoWould(t *testing.T) {
	for name, c := range map[string]struct {
		want uint32
		body func(*Builder)
	}{
		"a store is cut to its place": {0x34, func(b *Builder) {
			bytes := New[[2]uint8](b)
			b.Set(&bytes[0], 0x1234)
			b.Return(Add(&bytes[0], &bytes[1]))
		}},
		"network order is swapped": {0x12, func(b *Builder) {
			n := New[BE32](b)
			b.Set(n, 0x12345678)
			b.Return(&n[0])
		}},
		"an index wraps round": {7, func(b *Builder) {
			list := New[[4]uint64](b)
			b.Set(Element(b, list[:], b.Var(6)), 7)
			b.Return(&list[2])
		}},
		"a loop continues and breaks": {0 + 1 + 3 + 4, func(b *Builder) {
			sum := b.Var(0)
			b.Loop(100, func(i *uint64) {
				b.If(Eq(i, 2), b.Continue)
				b.If(Eq(i, 5), b.Break)
				b.Set(sum, Add(sum, i))
			})
			b.Return(sum)
		}},
		"a return leaves nested loops and one function": {123, func(b *Builder) {
			b.Return(Add(100, b.Call("search", func([]*uint64) {
				b.Loop(10, func(i *uint64) {
					b.Loop(10, func(j *uint64) { b.ReturnIf(All(Eq(i, 2), Eq(j, 3)), Add(Mul(i, 10), j)) })
				})
			})))
		}},
		"a loop that runs out drops the packet": {Drop, func(b *Builder) {
			b.Call("endless", func([]*uint64) { b.Repeat(10, func(*uint64) {}) })
			b.Return(99)
		}},
		"a swap happens only from the expected value": {1*100 + 1*10 + 3, func(b *Builder) {
			word := b.Var(1)
			missed, taken := b.Atomic(asm.CmpXchg, word, 2, 5), b.Atomic(asm.CmpXchg, word, 3, 1)
			b.Return(Add(Mul(missed, 100), Mul(taken, 10), word))
		}},
		"a new variable has nothing of the last in its place": {0, func(b *Builder) {
			b.If(Eq(0, 0), func() { b.Set(&New[[3]uint32](b)[2], 5) })
			b.Return(&New[[3]uint32](b)[2])
		}},
		"a function spares the variables of a later caller": {2 + 4 + 30 + 400, func(b *Builder) {
			double := func(x any) *uint64 {
				return b.Call("double", func(params []*uint64) { b.Return(b.Var(Mul(params[0], 2))) }, x)
			}
			first := b.Var(0)
			b.If(Eq(0, 0), func() { b.Set(first, double(1)) })
			tens, hundreds := b.Var(30), b.Var(400)
			b.Return(Add(first, double(2), tens, hundreds))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if got := load(t, c.body)(); got != c.want {
				t.Errorf("got %d, want %d", got, c.want)
			}
		})
	}
}

func TestRandomConditionsAgreeWithGo(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	edges := []uint64{0, 1, 1<<31 - 1, 1 << 31, 1<<32 - 1, 1 << 32, 1 << 63, 1<<64 - 1}
	operand := func(b *Builder) (any, uint64) {
		x, y := edges[random.IntN(len(edges))], edges[random.IntN(len(edges))]
		i := random.IntN(7)
		return []any{x, b.Var(x), Add(x, y), Sub(x, y), And(x, y), Xor(x, y), Shr(x, 31)}[i], []uint64{x, x, x + y, x - y, x & y, x ^ y, x >> 31}[i]
	}
	var condition func(b *Builder, depth int) (Cond, bool)
	condition = func(b *Builder, depth int) (Cond, bool) {
		if depth == 0 {
			left, x := operand(b)
			right, y := operand(b)
			i := random.IntN(6)
			return []func(x, y any) Cond{Eq, Ne, Lt, Le, Gt, Ge}[i](left, right), []bool{x == y, x != y, x < y, x <= y, x > y, x >= y}[i]
		}
		left, x := condition(b, depth-1)
		right, y := condition(b, depth-1)
		i := random.IntN(3)
		return []Cond{All(left, right), Any(left, right), Not(left)}[i], []bool{x && y, x || y, !x}[i]
	}
	firstWrong := load(t, func(b *Builder) {
		for i := range 300 {
			b.block(func() {
				c, holds := condition(b, i%4)
				if holds {
					c = Not(c)
				}
				b.ReturnIf(c, 1+i)
			})
		}
	})()
	if firstWrong != 0 {
		t.Errorf("the kernel and Go differ on condition %d", firstWrong)
	}
}

func TestMapsAreReadAndWritten(t *testing.T) {
	m := newMap(t, ebpf.MapSpec{Type: ebpf.Hash, KeySize: 8, ValueSize: 8, MaxEntries: 4})
	must(t, m.Put(uint64(1), uint64(41)))
	load(t, func(b *Builder) {
		IfFound(b, m, b.Var(1), func(value *uint64) { b.Put(m, b.Var(2), b.Var(Add(value, 1))) })
		b.Delete(m, b.Var(1))
	})()
	var moved uint64
	must(t, m.Lookup(uint64(2), &moved))
	if err := m.Lookup(uint64(1), new(uint64)); moved != 42 || !errors.Is(err, ebpf.ErrKeyNotExist) {
		t.Errorf("the new key has %d, and the old one gives %v", moved, err)
	}
}

func TestOnlyAPersistentVariableOutlastsAPacket(t *testing.T) {
	run := load(t, func(b *Builder) {
		runs := Persistent[uint64](b)
		b.If(Eq(0, 0), func() { b.Var(100) })
		fresh := New[uint64](b)
		b.Set(runs, Add(runs, 1))
		b.Set(fresh, Add(fresh, 1))
		b.Return(Add(Mul(runs, 10), fresh))
	})
	if first, second := run(), run(); first != 11 || second != 21 {
		t.Errorf("got %d and then %d, want 11 and 21", first, second)
	}
}

func TestBlocksShareTheirMemory(t *testing.T) {
	load(t, func(b *Builder) {
		for range 4 {
			b.If(Eq(0, 0), func() { New[[ScratchSize / 2]byte](b) })
		}
	})
}

func TestMistakesPanicWhileAssembling(t *testing.T) {
	const twoFunctions, foreignMemory = "two different functions", "another function's view, or memory of a block"
	for name, c := range map[string]struct {
		want string
		body func(*Builder)
	}{
		"one generator with two settings": {twoFunctions, func(b *Builder) {
			for _, size := range []int{4, 16} {
				b.Call("size", func([]*uint64) { b.Loop(1, func(*uint64) { b.Return(size) }) })
			}
		}},
		"a persistent variable where another program may have its own": {"could write over it", func(b *Builder) {
			b.Call("late", func([]*uint64) { Persistent[uint64](b) }, 1)
		}},
		"another number of arguments": {twoFunctions, func(b *Builder) {
			b.Call("f", func([]*uint64) {}, 1, 2)
			b.Call("f", func([]*uint64) {}, 1)
		}},
		"a variable after its block": {foreignMemory, func(b *Builder) {
			var escaped *uint64
			b.If(Eq(0, 0), func() { escaped = b.Var(1) })
			b.Return(escaped)
		}},
		"another variable of the caller's, two calls down": {twoFunctions, func(b *Builder) {
			for _, callers := range []*uint64{b.Var(1), b.Var(2)} {
				b.Call("outer", func([]*uint64) { b.Call("inner", func([]*uint64) { b.Return(callers) }) })
			}
		}},
		"an element from outside a loop": {foreignMemory, func(b *Builder) {
			element := Element(b, New[[2]uint64](b)[:], 0)
			b.Loop(1, func(*uint64) { b.Return(element) })
		}},
		"too many variables": {"the scratch area is full", func(b *Builder) { New[[ScratchSize]byte](b) }},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if got := fmt.Sprint(recover()); !strings.Contains(got, c.want) {
					t.Errorf("got the panic %q, want %q", got, c.want)
				}
			}()
			assemble(t, c.body)
		})
	}
}
