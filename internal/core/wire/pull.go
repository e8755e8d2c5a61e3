package wire

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// These are the paths of a replica's HTTPS service to hosts. Each takes a POST. Bodies are CBOR, and
// the client's certificate says which host asks.
const (
	PullPath   = "/3/pull"   // a Pull, for a Pulled
	CallsPath  = "/3/calls"  // nothing, for a list of Call
	ResultPath = "/3/result" // a Result, for nothing
)

// Pull asks for what a host lacks.
type Pull struct {
	Token id.Token `cbor:"1,keyasint"`
	// Epoch and Head are what an update can continue from. Epoch is zero if the host needs a reset.
	Epoch id.Epoch   `cbor:"2,keyasint,omitempty"`
	Head  id.Version `cbor:"3,keyasint,omitempty"`
	// Tenants asks for a snapshot of each tenant that the host should have, and that is not in Held.
	Tenants bool        `cbor:"4,keyasint,omitempty"`
	Held    []id.Tenant `cbor:"5,keyasint,omitempty"` // sorted
	// Directory asks for the entries of all hosts.
	Directory bool `cbor:"6,keyasint,omitempty"`
	// VMsAt is the Profile.VMsAt of the VMs that the host knows, or zero.
	VMsAt id.Version `cbor:"7,keyasint,omitempty"`
	Start Start      `cbor:"8,keyasint,omitzero"` // as in an Ack
	// Bare asks that a reset come without snapshots. The host then loads its tenants while it follows their changes, however long that takes.
	Bare bool `cbor:"230,keyasint,omitempty"`
	// NoVMs leaves the host's VMs out of all but a reset. With their user data they can be megabytes, which no update should wait for.
	NoVMs bool `cbor:"362,keyasint,omitempty"`
	// Dark says that the host has no lease. It takes a reset with its snapshots in place of a longer backlog of edits.
	Dark bool `cbor:"432,keyasint,omitempty"`
}

// Pulled is all as of Update.To, which is at least what was committed when the host asked.
type Pulled struct {
	Epoch id.Epoch `cbor:"1,keyasint"`
	Keys  Keys     `cbor:"2,keyasint"`
	// Reset says that this replaces all that the host holds. The update then has only its To and its profile.
	Reset         bool          `cbor:"3,keyasint,omitempty"`
	Update        Update        `cbor:"4,keyasint"` // always with a profile
	Snapshots     []Snapshot    `cbor:"5,keyasint,omitempty"`
	Directory     []byte        `cbor:"6,keyasint,omitempty"`
	VMs           []vm.Spec     `cbor:"7,keyasint,omitempty"`  // by id, unless the host knows them
	Disks         []vm.DiskSpec `cbor:"70,keyasint,omitempty"` // with VMs
	Store         vm.StoreSpec  `cbor:"71,keyasint,omitzero"`  // with VMs
	RemovedImages [][32]byte    `cbor:"75,keyasint,omitempty"` // with VMs
	// NoVMs says that they were left out, which must never be taken for an empty list.
	NoVMs bool `cbor:"363,keyasint,omitempty"`
	// TextKept names those of VMs whose keys and user data are left out.
	TextKept []id.VM `cbor:"431,keyasint,omitempty"`
	// Attached goes with Snapshots, and with Reset.
	Attached policy.Attached `cbor:"256,keyasint,omitempty"`
	// RestoredAgo goes with Profile.Restoring. At least so long has passed since the restore.
	RestoredAgo time.Duration `cbor:"60,keyasint,omitempty"`
}

// Size is about how many bytes it takes. It is zero for nil.
func (p *Pulled) Size() int {
	if p == nil {
		return 0
	}
	size := len(p.Update.Edits) + len(p.Directory)
	for _, s := range p.Snapshots {
		size += len(s.Facts) + len(s.Since)
	}
	return size
}

// Keys are a host's own.
type Keys struct {
	Link    Key `cbor:"1,keyasint"`
	Witness Key `cbor:"2,keyasint"`
}

// Snapshot is a tenant's window. Facts are shared by many hosts, and Since continues them.
type Snapshot struct {
	Tenant id.Tenant  `cbor:"1,keyasint"`
	Floor  id.Version `cbor:"2,keyasint,omitempty"`
	Facts  []byte     `cbor:"3,keyasint,omitempty"`
	Since  []byte     `cbor:"4,keyasint,omitempty"`
}

// CallID ties a Result to its Call.
type CallID uint64

// Call carries an API client's request to a VM's driver.
type Call struct {
	ID   CallID  `cbor:"1,keyasint"`
	Call vm.Call `cbor:"2,keyasint"`
}

// Result is what became of a Call.
type Result struct {
	ID     CallID    `cbor:"1,keyasint"`
	Answer vm.Answer `cbor:"2,keyasint"`
	Error  string    `cbor:"3,keyasint,omitempty"`
}
