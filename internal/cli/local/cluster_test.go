package local

import (
	"net/netip"
	"testing"
)

// So many draws at random would repeat a block in all but one run of 500.
func TestNoLoopbackBlockIsGivenTwice(t *testing.T) {
	given := map[netip.Addr]bool{}
	for range 900 {
		block := LoopbackBlock()
		if given[block] {
			t.Fatalf("%v was given twice", block)
		}
		given[block] = true
	}
}
