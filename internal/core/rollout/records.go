package rollout

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Records is all that a ledger stores, with nothing encoded. The importer fills it.
type Records struct {
	storedLedger
	Tenants []WindowRecord `cbor:"1000,keyasint"` // in place of Windows
}

// WindowRecord is one tenant's window.
type WindowRecord struct {
	storedWindow
	// Ops are the facts at the floor, at version zero, and then each later edit. They take the place of Facts.
	Ops []DatedOp `cbor:"1000,keyasint"`
}

// DatedOp is an op and the version of its change.
type DatedOp struct {
	Version id.Version
	Op      policy.Op
}

// Encode returns what LoadLedger reads.
func (r *Records) Encode() []byte {
	s := r.storedLedger
	s.Format = storedFormat
	for _, w := range r.Tenants {
		var last id.Version
		for i := range w.Ops {
			if v := w.Ops[i].Version; v != last {
				w.Facts, last = policy.AppendChange(w.Facts, v), v
			}
			w.Facts = policy.AppendOp(w.Facts, &w.Ops[i].Op)
		}
		s.Windows = append(s.Windows, w.storedWindow)
	}
	return must(cbor.Marshal(&s))
}
