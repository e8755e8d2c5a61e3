package usage

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A host offers a batch again if it is asked before the sheet that has it is committed.
func TestABatchThatIsOfferedAgainIsBookedOnce(t *testing.T) {
	h := handover{Booked: map[id.Host]vm.BatchID{}, Open: questions{}, Marked: map[id.Host]Second{}}
	batch := vm.Batch{ID: vm.BatchID{Tally: 1}, Counts: []vm.Count{{Tenant: 1, VM: 1}}}
	for _, want := range []int{1, 0} {
		c := collection{offers: map[id.Host]offer{1: {Batch: batch}}}
		rows, _ := c.book(&h, Period{0, 10}, state.New().View)
		equal(t, "the rows with the bytes", len(rows), want)
	}
}
