package apply

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
)

// hashRefusal leaves out the wording, so that a patch release may mend it.
func (w *write) hashRefusal(err *model.Error) {
	if w.Results() != 0 {
		w.SetResults(model.FingerprintOf(w.Results(), w.result.Version, w.result.Replayed, err.Code, err.Edit))
	}
}

// hashResult follows each command that is accepted.
func (w *write) hashResult() {
	if w.Results() == 0 { // It begins with all the records, so that replicas which have imported different ones find out.
		w.SetResults(w.Fingerprint())
		return
	}
	sum, edits := w.Results().Then(fingerprint.Of(&w.result)), w.Ledger().Events().Edits
	for i := range edits {
		e := &edits[i]
		sum += fingerprint.Sum(e.Tenant).Then(fingerprint.Sum(e.Floor)).Then(fingerprint.Of(&e.Ops))
	}
	w.SetResults(sum)
}
