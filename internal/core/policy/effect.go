package policy

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Effect says whether a change takes access away, gives some, or both.
type Effect struct {
	Revokes bool `cbor:"1,keyasint,omitempty"`
	Grants  bool `cbor:"2,keyasint,omitempty"`
}

// Effect classifies a change before it is applied.
func (f Facts) Effect(ops []Op) Effect {
	var e Effect
	for i := range ops {
		op := &ops[i]
		if entered, tells := op.TellsOfQuarantine(); tells {
			e.Revokes, e.Grants = e.Revokes || entered, e.Grants || !entered
			continue
		}
		if op.Kind != PutVM {
			grants := op.Kind == AddRule && !f.shortens(op) || op.Kind == RemoveBlock || op.Kind == RemoveRange || op.Kind == AddEntries || op.Kind == AddDomain || op.Kind == Renamed && !op.deletesGroup()
			e.Grants, e.Revokes = e.Grants || grants, e.Revokes || !grants
			continue
		}
		old := f.VM(op.VM.Addr)
		if old.ID == 0 {
			e.Grants = true
			continue
		}
		replaced := !op.VM.Continues(&old)
		e.Revokes = e.Revokes || old.Second != 0 && !op.VM.On(old.Second)
		e.Grants = e.Grants || op.VM.Second != 0 && op.VM.Second != old.Second
		e.Revokes = e.Revokes || replaced || !subset(old.Groups, op.VM.Groups)
		e.Grants = e.Grants || replaced || !subset(op.VM.Groups, old.Groups)
		if old.Floating != op.VM.Floating {
			e.Revokes, e.Grants = e.Revokes || old.Floating != 0, e.Grants || op.VM.Floating != 0
		}
	}
	return e
}

// shortens reports whether an AddRule only brings the end of a rule forward.
func (f Facts) shortens(op *Op) bool {
	if op.Expires == 0 {
		return false
	}
	deadline, held := f.Rule(op.Group, op.Rule)
	return held && op.Expires.Before(deadline)
}

func subset(a, b []id.Group) bool {
	return !slices.ContainsFunc(a, func(g id.Group) bool { return !slices.Contains(b, g) })
}
