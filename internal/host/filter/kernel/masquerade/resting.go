package masquerade

import (
	"context"
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
)

// ForgetRested frees the memory of ports whose rest is over, and their part of an allowance. The gate does not wait for that to use them.
func (t *Table) ForgetRested(ctx context.Context, sweeper *program.Sweeper) error {
	var k layout.MappingKey
	var m layout.Mapping
	// A trie's walk starts again if its last key is deleted.
	over, each := map[layout.MappingKey]bool{}, t.Resting.Iterate()
	for ctx.Err() == nil && each.Next(unsafe.Pointer(&k), unsafe.Pointer(&m)) {
		if hasRested(m.Seen, t.ticks()) {
			over[k] = true
		}
	}
	for k := range over {
		if ctx.Err() != nil {
			break
		}
		if err := sweeper.DropRest(k); err != nil {
			return err
		}
	}
	return each.Err()
}

func hasRested(seen, now uint32) bool {
	return now-seen+program.Lag >= uint32(program.Lag+layout.RestTicks)
}

// ticks is the time as the programs keep it.
func (t *Table) ticks() uint32 {
	return uint32(t.now() >> layout.TickShift)
}
