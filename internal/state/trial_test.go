package state

import (
	"math/rand/v2"
	"testing"

	"github.com/tidwall/btree"

	"github.com/palisade-cloud/palisade/internal/id"
)

// BenchmarkAtomicEdit compares two ways to make one edit that can be abandoned.
func BenchmarkAtomicEdit(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 1))
	tree := new(btree.Map[id.VM, *VM])
	for range 120_000 {
		v := &VM{ID: id.VM(r.Uint64() >> 24)}
		tree.Set(v.ID, v)
	}
	keys := tree.Keys()
	b.Run("copy the tree", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			next := tree.Copy()
			v, _ := next.Get(pick(r, keys))
			next.Set(v.ID, new(*v))
			tree = next
		}
	})
	for _, v := range tree.Values() {
		tree.Set(v.ID, v)
	}
	b.Run("draft", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			var o overlay[id.VM, VM]
			v, _ := tree.Get(pick(r, keys))
			tree.Set(v.ID, o.edit(v.ID, v))
		}
	})
}
