package disks

import (
	"reflect"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// checkAmendments holds a command to naming all that it has changed of hosts' specs and disks. Nothing else would bring that to them.
func (w *world) checkAmendments(before *state.State, result *state.Result) {
	if before.Ledger().Epoch() != w.log.Ledger().Epoch() {
		return // Hosts are reset.
	}
	for _, h := range w.hosts {
		parts := slices.DeleteFunc(slices.Clone(result.Amended), func(part model.Amended) bool { return part.Host != h.id })
		w.checkAmendment(before, h.id, parts)
	}
}

func (w *world) checkAmendment(before *state.State, h id.Host, parts []model.Amended) {
	told := before.Assignment(h)
	told.Amend(new(w.log.Amendment(h, parts)))
	want := w.log.Assignment(h)
	if !sameList(told.Specs, want.Specs) || !sameList(told.Disks, want.Disks) {
		w.fail(Amended, "host %d is told of %v, and so has %+v and %+v in place of %+v and %+v", h, parts, told.Specs, told.Disks, want.Specs, want.Disks)
	}
}

func sameList[T any](a, b []T) bool { return len(a)+len(b) == 0 || reflect.DeepEqual(a, b) }
