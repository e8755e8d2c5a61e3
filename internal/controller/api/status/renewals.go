package status

import (
	"github.com/palisade-cloud/palisade/internal/controller/api/vms"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// renewalProblems names the hosts on which a guest still has the faults of the release that started its QEMU.
func renewalProblems(st *store.View, overview rollout.Overview) []string {
	return vms.ProblemsByCause(st, overview, "guests have yet to be renewed", func(h *model.Host) string {
		if h.Kind != vm.Guests {
			return ""
		}
		return h.Store.Renewal
	})
}
