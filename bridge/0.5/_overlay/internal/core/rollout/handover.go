package rollout

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Handover is all that a ledger stores, with nothing left encoded.
type Handover struct {
	storedLedger
	Tenants []handedWindow `cbor:"1000,keyasint,omitempty"` // in place of Windows
}

type handedWindow struct {
	Tenant  id.Tenant  `cbor:"1,keyasint"`
	Floor   id.Version `cbor:"2,keyasint"`
	Facts   []fact     `cbor:"3,keyasint,omitempty"`
	Pending []pending  `cbor:"4,keyasint,omitempty"`
	Naming  Naming     `cbor:"5,keyasint,omitzero"`
}

type fact struct {
	Version  id.Version    `cbor:"1,keyasint,omitempty"`
	Kind     policy.OpKind `cbor:"2,keyasint"`
	VM       id.VM         `cbor:"3,keyasint,omitempty"`
	Addr     policy.Addr   `cbor:"4,keyasint,omitempty"`
	Host     id.Host       `cbor:"5,keyasint,omitempty"`
	Second   id.Host       `cbor:"6,keyasint,omitempty"`
	Floating policy.Addr   `cbor:"7,keyasint,omitempty"`
	Groups   []id.Group    `cbor:"8,keyasint,omitempty"`
	Group    id.Group      `cbor:"9,keyasint,omitempty"`
	Rule     policy.Rule   `cbor:"10,keyasint,omitzero"`
	Expires  policy.Time   `cbor:"11,keyasint,omitempty"`
}

// HandOver unpacks what Snapshot has encoded, and LoadLedger accepts.
func HandOver(data []byte) (h Handover, err error) {
	err = storedDecoding.Unmarshal(data, &h.storedLedger)
	for _, w := range h.Windows {
		h.Tenants = append(h.Tenants, handedWindow{w.Tenant, w.Floor, factsIn(w.Facts), w.Pending, w.Naming})
	}
	h.Format, h.Protocol, h.Windows = 0, 0, nil
	return h, err
}

func factsIn(encoded []byte) (facts []fact) {
	var d policy.Decoder
	for d.Reset(encoded); d.Next(); d.Op = (policy.Op{}) {
		op := &d.Op
		facts = append(facts, fact{d.Version, op.Kind, op.VM.ID, op.VM.Addr, op.VM.Host, op.VM.Second, op.VM.Floating, op.VM.Groups, op.Group, op.Rule, op.Expires})
	}
	return facts
}

// GiveVersionBack undoes Next, for a ledger whose next command is a restore.
func (l *Ledger) GiveVersionBack() { l.version-- }

// MayHaveOneWithin reports whether a controller may have started after one version, and up to another.
func (s Starts) MayHaveOneWithin(after, through id.Version) bool {
	forgotten := len(s) == startsKept && s[0].At > after
	return forgotten || slices.ContainsFunc(s, func(start wire.Start) bool { return after < start.At && start.At <= through })
}
