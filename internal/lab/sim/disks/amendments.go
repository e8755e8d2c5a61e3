package disks

import (
	"reflect"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// amended is a host's assignment, as the amendments of one log and epoch have left it.
type amended struct {
	vm.Assignment
	log   *state.Live
	epoch id.Epoch
}

func (h *host) isAmended() bool {
	return h.amended.log == h.w.log && h.amended.epoch == h.w.log.Ledger().Epoch()
}

// amend follows each command.
func (w *world) amend(result *model.Result) {
	for _, h := range w.hosts {
		parts := slices.DeleteFunc(slices.Clone(result.Amended), func(part model.Amended) bool { return part.Host != h.id })
		if len(parts) > 0 && h.isAmended() {
			h.amended.Amend(new(w.log.Amendment(h.id, parts)))
		}
	}
}

// checkAmendments holds commands to naming all that they change of a host's specs and disks. Nothing else would bring that to it.
func (h *host) checkAmendments(want *vm.Assignment) {
	if told := &h.amended; !h.isAmended() {
		*told = amended{log: h.w.log, epoch: h.w.log.Ledger().Epoch()}
		told.Amend(&vm.Amendment{Assignment: *want, Whole: true})
	} else if !sameList(told.Specs, want.Specs) || !sameList(told.Disks, want.Disks) {
		h.w.fail(Amended, "host %d has %+v and %+v in place of %+v and %+v", h.id, told.Specs, told.Disks, want.Specs, want.Disks)
	}
}

func sameList[T any](a, b []T) bool { return len(a)+len(b) == 0 || reflect.DeepEqual(a, b) }
