package wire

import (
	"encoding/binary"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// MaxUpdate is the most bytes of edits, entries, VMs and profile in a datagram. A host that lacks more pulls it.
const MaxUpdate = MaxDatagram / 2

// Stamp is a reading of a replica's clock, which the acknowledgement repeats so that the round trip can be measured.
type Stamp uint32

// Update takes a host whose head is at least From to To. The host skips what it has.
type Update struct {
	// Token names the filter that it is for.
	Token    id.Token
	Stamp    Stamp
	From, To id.Version
	// Deferred are the tenants, in order, whose edits are left out. The update is whole for all others, and shares no edits.
	Deferred []id.Tenant
	// Omitted says that the host must pull what is left out, since it is too much or too old for a datagram.
	// If no tenant is deferred, everything since From is left out.
	Omitted bool
	// SkipsFences says that Directory has only the entries that change a route.
	SkipsFences bool
	// Called says that the sender has calls for the host's VMs.
	Called bool
	// Revoked says that the host is shut out as of To. The update has nothing else.
	Revoked bool
	// Shown, unless zero, is a report of which the state shows everything. The update has nothing else, and is not acknowledged.
	Shown ReportID
	// VMsAt is the version that last changed the host's assignment, or zero if that was before From.
	VMsAt id.Version
	// Amendment is a vm.Amendment that leads to it, in CBOR. If it is empty, the host must pull one.
	Amendment []byte `cbor:"-"`
	// Edits is written by AppendEdit, and Directory by AppendEntry. A tenant's second edit, which may follow a shared one, has the ops for this host alone.
	Edits, Directory []byte `cbor:"-"`
	// Shared, unless zero, is the key of further edits, which come with the update from a relay.
	Shared Key
	// Profile is nil unless it may have changed since From.
	Profile *Profile
	Answer  *Answer
}

// Profile is what concerns one host alone, and what is small and seldom changes.
type Profile struct {
	// Session is the unfenced session of the filter's token, or zero if the agent must join.
	Session id.Session `cbor:"1,keyasint,omitempty"`
	// Latest is the host's latest session, of any token.
	Latest id.Session `cbor:"2,keyasint,omitempty"`
	// Tunnel, Addr and NAT are those that Session joined with.
	Tunnel policy.Endpoint `cbor:"3,keyasint,omitzero"`
	Addr   policy.Endpoint `cbor:"4,keyasint,omitzero"`
	NAT    policy.Addr     `cbor:"380,keyasint,omitempty"`
	// Cloned says that another machine has joined as this host, so that this filter cannot.
	Cloned bool `cbor:"5,keyasint,omitempty"`

	Panel Panel `cbor:"6,keyasint"`
	// Seated says that the host is on that panel, or on the one before.
	Seated bool `cbor:"7,keyasint,omitempty"`

	Tenants     []id.Tenant    `cbor:"8,keyasint,omitempty"` // sorted
	Network     policy.Network `cbor:"10,keyasint"`
	Controllers []string       `cbor:"11,keyasint,omitempty"`
	Start       Start          `cbor:"12,keyasint,omitzero"`

	// UnboundAt is zero, or a version since which no address has left the host's VMs.
	UnboundAt id.Version `cbor:"60,keyasint,omitempty"`
	// DetachedAt is the same for floating addresses alone.
	DetachedAt id.Version `cbor:"580,keyasint,omitempty"`
	// FloatingAt is zero, or a version since which none of those has come or left. A restore may bring back an earlier one.
	FloatingAt id.Version `cbor:"582,keyasint,omitempty"`
	// Restoring is set, and Tenants is empty, while other hosts may still serve the epoch before a restore.
	Restoring *Restoring `cbor:"61,keyasint,omitzero"`
	// InheritsSecrets says that the host must keep the tunnel's secrets that it had before a restore, beside Network's.
	InheritsSecrets bool `cbor:"370,keyasint,omitempty"`
}

// Restoring has the tenants that a host may hold only if it knows that their addresses there are still its own.
type Restoring struct {
	Tenants []id.Tenant `cbor:"1,keyasint,omitempty"` // sorted
}

// Panel is the witnesses as one host asks them.
type Panel struct {
	ID    id.Version `cbor:"1,keyasint,omitempty"`
	Seats []Seat     `cbor:"2,keyasint,omitempty"`
}

// Seat is a witness, and the key that only it and the asking host have.
type Seat struct {
	Host id.Host         `cbor:"1,keyasint"`
	Addr policy.Endpoint `cbor:"2,keyasint"`
	Key  Key             `cbor:"3,keyasint"`
}

// NoTime is what a replica gives while it does not know the time. It is later than the end of any rule.
const NoTime policy.Time = 1 << 43

// Answer is a replica's to all of a Request but the lease, which has a Grant. Its update reaches the version that the Grant names.
type Answer struct {
	Request RequestID `cbor:"1,keyasint"`
	// Returned repeats the request's Returns once the log no longer has that session.
	Returned id.Session `cbor:"11,keyasint,omitempty"`
	// Joining says that the replica has proposed the request's Join. Otherwise a host that asked to join must wait its turn.
	Joining bool `cbor:"10,keyasint,omitempty"`
	// Term is the leader's. A host that is about to join needs it for its first request for a lease.
	Term uint64 `cbor:"1100,keyasint,omitempty"`
	// Live, unless zero, is the request's session, which is not fenced.
	Live id.Session `cbor:"1240,keyasint,omitempty"`
	// FleetEnforced goes with Live. It is a version up to which all hosts enforce every change of the network.
	FleetEnforced id.Version `cbor:"1160,keyasint,omitempty"`
	// AddressesAt goes with Live. Unless zero, it is a version at which the state had the request's further addresses as the host's.
	AddressesAt id.Version `cbor:"1161,keyasint,omitempty"`
	// InRound says that it has waited for the host's round, and so says nothing of the way that the request went.
	InRound bool `cbor:"1227,keyasint,omitempty"`
}

const omittedBit, calledBit, sharedBit, revokedBit, skipsFencesBit, shownBit, vmsBit = 1, 2, 4, 8, 16, 32, 64

func (*Update) kind() Kind { return KindUpdate }

func (u *Update) appendTo(b []byte) []byte {
	b = le.AppendUint32(le.AppendUint64(b, uint64(u.Token)), uint32(u.Stamp))
	shared := u.Shared != Key{}
	b = append(b, flag(u.Omitted, omittedBit)|flag(u.Called, calledBit)|flag(shared, sharedBit)|flag(u.Revoked, revokedBit)|flag(u.SkipsFences, skipsFencesBit)|
		flag(u.Shown != 0, shownBit)|flag(u.VMsAt != 0, vmsBit))
	if u.Shown != 0 {
		b = le.AppendUint64(b, uint64(u.Shown))
	}
	if u.VMsAt != 0 {
		b = appendBytes(binary.AppendUvarint(b, uint64(u.VMsAt)), u.Amendment)
	}
	if shared {
		b = append(b, u.Shared[:]...)
	}
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(u.To)), uint64(u.To-u.From))
	b = appendBytes(appendBytes(b, u.Edits), u.Directory)
	b = appendOptional(appendOptional(b, u.Profile), u.Answer)
	for _, t := range u.Deferred {
		b = binary.AppendUvarint(b, uint64(t))
	}
	return b
}

// Empty reports whether the update leaves out everything since From.
func (u *Update) Empty() bool { return u.Omitted && len(u.Deferred) == 0 }

// Parse reads an opened datagram, which Edits, Directory and Amendment go on pointing into.
func (u *Update) Parse(body []byte) error {
	r := reader{rest: body}
	u.Token, u.Stamp = id.Token(r.fixed(8)), Stamp(r.fixed(4))
	flags := r.fixed(1)
	u.Omitted, u.Called, u.Revoked = flags&omittedBit != 0, flags&calledBit != 0, flags&revokedBit != 0
	u.SkipsFences = flags&skipsFencesBit != 0
	u.Shown, u.VMsAt, u.Amendment, u.Shared = 0, 0, nil, Key{}
	if flags&shownBit != 0 {
		u.Shown = ReportID(r.fixed(8))
	}
	if flags&vmsBit != 0 {
		u.VMsAt, u.Amendment = id.Version(r.varint()), r.bytes()
	}
	if flags&sharedBit != 0 {
		copy(u.Shared[:], r.take(uint64(len(u.Shared))))
	}
	u.To = id.Version(r.varint())
	u.From = u.To - id.Version(r.varint())
	u.Edits, u.Directory = r.bytes(), r.bytes()
	u.Profile, u.Answer = readOptional[Profile](&r), readOptional[Answer](&r)
	u.Deferred = u.Deferred[:0]
	for len(r.rest) > 0 {
		u.Deferred = append(u.Deferred, id.Tenant(r.varint()))
	}
	return r.err()
}

// AppendEdit adds a tenant's edit to Update.Edits.
func AppendEdit(b []byte, e policy.Edit) []byte {
	return appendBytes(binary.AppendUvarint(binary.AppendUvarint(b, uint64(e.Tenant)), uint64(e.Floor)), e.Ops)
}

// ParseEdits appends the edits in b, which they go on pointing into, to list.
func ParseEdits(list []policy.Edit, b []byte) ([]policy.Edit, error) {
	r := reader{rest: b}
	for len(r.rest) > 0 {
		list = append(list, policy.Edit{Tenant: id.Tenant(r.varint()), Floor: id.Version(r.varint()), Ops: r.bytes()})
	}
	return list, r.err()
}
