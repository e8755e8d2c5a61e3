package model

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Host is an enrolled server. The ledger holds its sessions.
type Host struct {
	ID       id.Host  `cbor:"1,keyasint"`
	Name     string   `cbor:"2,keyasint"`
	Rack     string   `cbor:"3,keyasint,omitempty"`
	Zone     string   `cbor:"840,keyasint,omitempty"`
	Enrolled Time     `cbor:"4,keyasint"`
	Capacity Size     `cbor:"5,keyasint"`
	Key      [32]byte `cbor:"6,keyasint"`
	Cordoned bool     `cbor:"7,keyasint,omitempty"`
	// Maintenance says that no tenant may start a VM there. It ends with the cordon.
	Maintenance bool `cbor:"190,keyasint,omitempty"`
	Revoked     bool `cbor:"8,keyasint,omitempty"`
	// Suspended says that it may have been revoked after the backup that was restored. It is not served until the operator resumes it.
	Suspended bool `cbor:"730,keyasint,omitempty"`
	// CertificateEnds is as its agent last said, or zero.
	CertificateEnds Date `cbor:"731,keyasint,omitempty"`
	// FormerKeys are revoked ones whose machines may still have sat as witnesses at the latest enrolment. It is replaced whole.
	FormerKeys [][32]byte `cbor:"191,keyasint,omitempty"`
	// Reassigned is the version at which its Assignments last changed.
	Reassigned id.Version `cbor:"9,keyasint,omitempty"`
	// JoinsFrom is where its enrolment said that its tunnel will be, until it has joined.
	JoinsFrom policy.Endpoint `cbor:"510,keyasint,omitzero"`
	// Exposed, Sheltered and Resolvers are as the host last reported them in a wire.Request. Each is replaced whole.
	Exposed   []policy.Addr `cbor:"370,keyasint,omitempty"`
	Sheltered []policy.Addr `cbor:"511,keyasint,omitempty"`
	Resolvers []policy.Addr `cbor:"371,keyasint,omitempty"`
	// Unreported says that its pages so far do not add up to its present addresses.
	Unreported bool `cbor:"590,keyasint,omitempty"`
	// Faults are what its agent last said that the operator must mend. They are replaced whole.
	Faults []string `cbor:"380,keyasint,omitempty"`
	// Live follows the ledger: the host has a session that may hold a lease.
	Live bool `cbor:"10,keyasint,omitempty"`
	// LostAt is when its last lease ended, and is zero while it may hold one.
	LostAt Time `cbor:"1340,keyasint,omitempty"`
	// Release is that of its agent. Agents before 0.3.0 did not say.
	Release string `cbor:"11,keyasint,omitempty"`
	// CutOff says that it reaches the controllers only through witnesses, and so cannot start a new VM.
	CutOff bool     `cbor:"12,keyasint,omitempty"`
	Slow   Slowness `cbor:"841,keyasint,omitzero"`
	// UnboundAt is a version since which no address has left its VMs.
	UnboundAt id.Version `cbor:"60,keyasint,omitempty"`
	// DetachedAt is zero, or one since which no floating address has.
	DetachedAt id.Version `cbor:"580,keyasint,omitempty"`
	// FloatingAt is zero, or one since which none has come or left. Unlike those two, it outlasts a restore.
	// It has no order, since an imported one may be a digest.
	FloatingAt id.Version `cbor:"582,keyasint,omitempty"`
	// Darkening are the commands whose records wait for its leases to end. It is replaced whole.
	Darkening []id.Version `cbor:"62,keyasint,omitempty"`
	// Maintenances are the commands that count on it to end the guests on its discarded disks. It is replaced whole.
	Maintenances []id.Version `cbor:"69,keyasint,omitempty"`
	// Drained are the VMs that its latest drain waits for. It is replaced whole.
	Drained []id.VM `cbor:"61,keyasint,omitempty"`

	// Kind is zero until its agent has said.
	Kind  vm.Kind `cbor:"73,keyasint,omitempty"`
	Store Store   `cbor:"74,keyasint,omitzero"`
	// Heard is of the last note that was applied.
	Heard Sent `cbor:"72,keyasint,omitzero"`
	// Used includes what its guests' QEMUs take. ReservedMiB is the room of its disks, of which KeptDisks have no VM.
	Used                        Size `cbor:"-"`
	VMs, ReservedMiB, KeptDisks int  `cbor:"-"`
}

// AddressesAfter returns what is known of the host's further addresses once a note's page is taken in.
func (h *Host) AddressesAfter(n *HostNote) (exposed, sheltered []policy.Addr, unreported bool) {
	if n.Exposed == nil {
		return h.Exposed, h.Sheltered, h.Unreported
	}
	exposed, sheltered = n.Page.Replace(h.Exposed, *n.Exposed), n.Page.Replace(h.Sheltered, n.Sheltered)
	return exposed, sheltered, !n.Page.Completes(exposed, sheltered)
}

func (h *Host) ReaddressedBy(n *HostNote) bool {
	exposed, sheltered, unreported := h.AddressesAfter(n)
	return !slices.Equal(h.Resolvers, n.Resolvers) || !slices.Equal(h.Exposed, exposed) || !slices.Equal(h.Sheltered, sheltered) || h.Unreported != unreported
}

// IsMissed reports whether it has no live session, and is neither new nor emptied by the operator.
func (h *Host) IsMissed() bool { return !h.Live && h.Kind != 0 && (!h.Cordoned || h.VMs > 0) }
