package sim

import (
	"bytes"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// awaitAssignments holds the amendments that each agent has taken to adding up to the log's specs.
func (w *world) awaitAssignments() {
	w.await(timing.Lease, "every host to have its assignment", func() bool {
		return !slices.ContainsFunc(w.hosts, func(h *host) bool {
			same := func(a, b vm.Spec) bool { return bytes.Equal(wire.Marshal(a), wire.Marshal(b)) }
			return h.agent == nil || !slices.EqualFunc(h.agent.assignment.Specs, w.truth.Assignment(h.id).Specs, same)
		})
	})
}
