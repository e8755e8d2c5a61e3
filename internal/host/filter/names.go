package filter

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Names is what a host's resolver needs to know of the policy in force. Any goroutine may call it.
type Names interface {
	names.Directory
	// MayQuery judges a flow from a VM to the DNS port of an address outside, as if the VM had opened it.
	// It gives zero, or else the reason to refuse, which it counts among the VM's drops. It leaves no record.
	MayQuery(vm id.VM, resolver policy.Addr, proto policy.Proto) packet.Reason
}
