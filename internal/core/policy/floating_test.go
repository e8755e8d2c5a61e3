package policy

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestAFloatingAddressIsNeverWithTwoVMs(t *testing.T) {
	const first, second, floating Addr = 1, 2, 99
	put := func(a, floating Addr) Op {
		return Op{Kind: PutVM, VM: VM{ID: id.VM(a), Addr: a, Host: 1, Floating: floating}}
	}
	table := NewTable()
	var facts Facts
	for i, step := range []struct {
		ops    []Op
		effect Effect
		floor  id.Version
		holder Addr
	}{
		{[]Op{put(first, 0), put(second, 0)}, Effect{Grants: true}, 1, 0},
		{[]Op{put(first, floating)}, Effect{Grants: true}, 1, 0},
		{nil, Effect{}, 2, first},
		{[]Op{put(first, floating)}, Effect{}, 2, first},
		{[]Op{put(first, 0), put(second, floating)}, Effect{Revokes: true, Grants: true}, 4, 0},
		{nil, Effect{}, 5, second},
		{[]Op{put(second, 0)}, Effect{Revokes: true}, 5, 0},
	} {
		if got := facts.Effect(step.ops); got != step.effect {
			t.Errorf("step %d has the effect %+v, want %+v", i, got, step.effect)
		}
		for _, op := range step.ops {
			facts.Apply(cow.Next(), &op)
		}
		table.edit(new(Decoder), AppendChange(nil, id.Version(i+1), step.ops...), step.floor)
		loaded, err := LoadTable(table.Encode(), step.floor)
		if err != nil {
			t.Fatal(err)
		}
		for _, a := range []Addr{first, second} {
			if got := table.Floating(a); (got == floating) != (a == step.holder) || loaded.Floating(a) != got {
				t.Errorf("step %d: %s has %s, and %s once loaded; the holder is %s", i, a, got, loaded.Floating(a), step.holder)
			}
		}
	}
}
