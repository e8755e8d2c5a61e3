package core_test

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestASlowLeaderSeesALostZonesLeasesOut(t *testing.T) {
	w := newWorld(1, 5)
	w.ordered, w.timely = true, true
	nodes := w.settle(w.nodes...)
	w.busy(nodes[1], time.Second)
	w.isolate(nodes[3])
	w.isolate(nodes[4])
	w.busy(nodes[1], 1200*time.Millisecond)
	w.drops = func(m core.Message) bool { // one of the leader's links is congested
		return m.Probe != nil && m.From == nodes[2].id && m.To == nodes[0].id && w.now%(900*time.Millisecond) < 750*time.Millisecond
	}
	w.busy(nodes[1], timing.Lease)
	if !nodes[0].leads() {
		t.Error("it handed over, and so began the wait for those leases again")
	}
	w.busy(nodes[1], 2*timing.Lease)
	if nodes[0].leads() {
		t.Error("it never hands over")
	}
}
