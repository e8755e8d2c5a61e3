package filter

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Flows shows what a filter has passed and refused. It may be called at any time, from any goroutine.
// A VM that is not plugged in has no records and no refusals.
type Flows interface {
	// Running lists the VMs that are plugged in, but for those for which the host stands by.
	Running() ([]nat.Owner, error)
	// Records visits those of a VM's records that are in use.
	Records(vm id.VM, visit func(Record)) error
	Refusals(id.VM, flow.Lane) (flow.Refused, error)
	// Answers lists what the VM's resolver has told it, and the patterns that its rules have.
	Answers(id.VM) ([]flow.Answer, map[domain.Digest]bool, error)
	// TakeNotes gives out each note of a masqueraded flow once, also of a VM that has been unplugged. A new agent may get some again.
	// After an error, any since the last call may be lost. One goroutine calls it at a time.
	TakeNotes(take func(nat.Notes)) error
}

// Record is that of a live flow.
type Record struct {
	flow.Carried
	Idle time.Duration
	// Public is nil unless the flow is masqueraded. It looks up what the peer sees, which is zero if the flow has no port.
	Public func() policy.Endpoint
}
