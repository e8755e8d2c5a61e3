package apply

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// noteEpochs keeps the ids of some epochs from being issued again.
func (w *write) noteEpochs(former ...id.Epoch) {
	w.Settings().FormerEpochs = model.SortedSet(slices.Concat(w.FormerEpochs(), former))
}
