package filter

import (
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Names is what a host's resolver needs to know of the policy in force. Any goroutine may call it.
type Names interface {
	names.Directory
	// MayQuery judges a flow from a VM to the DNS port of an address outside, as if the VM had opened it. A rule whose domain covers the name allows it too.
	// It gives zero, or else the reason to refuse, which it counts among the VM's drops. It leaves no record.
	MayQuery(vm id.VM, resolver policy.Addr, proto policy.Proto, name domain.Name) packet.Reason
	// Learn notes what a VM is about to be told. When it returns nil, every packet judged from then on sees all of that which a rule needs.
	Learn(id.VM, flow.Resolution) error
}
