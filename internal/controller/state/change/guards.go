package change

import (
	"fmt"
	"runtime/debug"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// A step is about the work of comparing one rule. Edits count those that grow with stored objects, and not with the request.
const (
	// movedPerStep is how many rules can be moved aside in one.
	movedPerStep = 4
	// stepsPerRecord is for each record that is read, and stepsPerEdited for each VM that is unpacked and edited.
	stepsPerRecord, stepsPerEdited = 4, 64
)

// checkSteps comes before each edit. Quotas bound the work of one edit, and of a whole policy, so neither is ever refused.
func (ed *Editor) checkSteps() *model.Error {
	if ed.steps > model.MaxSteps && !ed.whole {
		return model.Refuse(model.CodeInvalid, "", "the edits before this one go through over %d rules and other records, which is all that one change may; split it into several", model.MaxSteps)
	}
	return nil
}

// refusePanic is deferred by Plan, which stores nothing. Every replica plans from the same state, and so refuses alike.
func (p *Planner) refusePanic(refusal **model.Error) {
	if cause := recover(); cause != nil {
		p.Panic = fmt.Sprintf("%v\n%s", cause, debug.Stack())
		*refusal = model.Refuse(model.CodeConflict, "", "the controllers met a bug of their own in this change, and have made none of it; tell the operator, and try its edits one by one")
	}
}
