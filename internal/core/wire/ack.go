package wire

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Ack says that a filter holds every version up to Head. It stays true however late it comes.
type Ack struct {
	Token id.Token
	Head  id.Version
	// Stamp is that of the update which it answers, or zero.
	Stamp Stamp
	// Leased says that a replica has given the filter's latest session a lease.
	Leased bool
	// SlowLink says that the host's pulls have found its link too slow for a full update.
	SlowLink bool
	// Loading are tenants new to the host. It denies them all traffic until they
	// are loaded, which clears their revocations but opens none of their grants.
	// id.Fleet stands for some that a restarted agent cannot name yet.
	Loading []id.Tenant
	// Shed are those of Loading that the host has given up. Their VMs may be running, so their grants wait for the whole load.
	Shed []id.Tenant
	// Ahead is zero unless some tenants keep Head back.
	Ahead   Ahead
	Vouches *Vouches // only from a witness
	Request *Request
	// Start says which log Head is of. It is zero if the host does not know, and in a list.
	Start Start
	// Word is only in a list, and only if the host has made a request since the last.
	Word LeaseWord
}

// Ahead says that a filter holds every version up to Head of all its tenants but some. Like Ack.Head, it stays true.
type Ahead struct {
	Head id.Version
	// Except are, in order, the tenants that are behind or loading.
	Except []id.Tenant
	// Received says that the host has been sent their changes too, and is preparing them. Updates can continue from Head.
	Received bool
}

// Covers reports whether the filter holds a version of a tenant's. A change of the whole fleet concerns every tenant.
func (a *Ahead) Covers(t id.Tenant, v id.Version) bool {
	return a.Head >= v && t != id.Fleet && !slices.Contains(a.Except, t)
}

// Received is the version from which updates can continue.
func (a *Ack) Received() id.Version {
	if a.Ahead.Received {
		return a.Ahead.Head
	}
	return a.Head
}

// Start is the command with which a controller began, and the latest such that a host has applied.
type Start struct {
	_     struct{} `cbor:",toarray"`
	At    id.Version
	Nonce uint64
}

// RequestID never repeats, even across restarts. Since it holds the time of asking, the host need not remember it.
type RequestID struct {
	_    struct{} `cbor:",toarray"`
	Salt uint64   // of the agent's start
	At   int64    // on the host's clock, in nanoseconds
}

// Request asks for a lease or, with no Session, only for an update.
type Request struct {
	ID      RequestID  `cbor:"1,keyasint"`
	Session id.Session `cbor:"2,keyasint,omitempty"`
	// Addr is the host's socket, which a relay's answer is sent on to.
	Addr    policy.Endpoint `cbor:"3,keyasint"`
	Release string          `cbor:"4,keyasint,omitempty"`
	Join    *Join           `cbor:"5,keyasint,omitempty"`
	// CutOff says that the host should get no new VM: only witnesses get its requests answered, or its pulls keep failing.
	CutOff bool `cbor:"7,keyasint,omitempty"`
	// Behind says that the host has a grant and lacks its version. The leader may then waive the version of the next.
	Behind bool `cbor:"8,keyasint,omitempty"`
	// Small asks for an answer in one packet, and leaves the rest to a pull. Fragments wait in a queue of the host's that others can fill.
	Small bool    `cbor:"55,keyasint,omitempty"`
	Kind  vm.Kind `cbor:"71,keyasint,omitempty"`
	// Unreported says that the state may lack the status of one of the host's VMs.
	Unreported bool `cbor:"1220,keyasint,omitempty"`
	// Store is zero if the host has none, or has yet to look at it.
	Store vm.StoreStatus `cbor:"72,keyasint,omitzero"`
	// CertificateEnds is when the host's certificate expires, in Unix seconds.
	CertificateEnds int64 `cbor:"23,keyasint,omitempty"`
	// Dark says that the session has had a lease, and that it has run out.
	Dark bool `cbor:"120,keyasint,omitempty"`
	// Exposed has the host's addresses within Page that a rule could let VMs reach but for this report, once it knows them.
	Exposed *[]policy.Addr `cbor:"370,keyasint,omitzero"`
	// Sheltered has its other addresses there: those in closed networks or in pools for VMs, and those that a controller or a route has too.
	Sheltered []policy.Addr `cbor:"511,keyasint,omitempty"`
	Page      AddressPage   `cbor:"590,keyasint,omitzero"`
	// Faults say what the operator must mend on the host. There are at most MaxFaults.
	Faults []string `cbor:"380,keyasint,omitempty"`
	// Resolvers are those that the host's guests are told of.
	Resolvers []policy.Addr `cbor:"371,keyasint,omitempty"`
	// Returns, unless zero, is a session that the host gives back as it shuts down: see rollout.Return.
	Returns id.Session `cbor:"10,keyasint,omitempty"`
	// Deaf says that the host hears neither the replicas nor most witnesses. It asks only for an answer, since a grant
	// that may have arrived would have to be waited out.
	Deaf bool `cbor:"11,keyasint,omitempty"`
	// Unanswered is how long the host has been asking without hearing a grant or a majority's vouches.
	Unanswered time.Duration `cbor:"9,keyasint,omitempty"`
	// RoundTrip is how long a replica took to answer the last request.
	RoundTrip time.Duration `cbor:"12,keyasint,omitempty"`
	// Term repeats that of the last answer, to show that the request was made under this leader.
	Term uint64 `cbor:"1100,keyasint,omitempty"`
	// Time is the cluster's, as the host has counted on from its last grant, or zero. Wall is its own time of day in Unix milliseconds.
	// They tell controllers that have all rebooted how long they were off.
	Time policy.Time `cbor:"1080,keyasint,omitempty"`
	Wall int64       `cbor:"1081,keyasint,omitempty"`
}

// Renews is the session for which the request asks a lease, or zero.
func (q *Request) Renews() id.Session {
	if q.Deaf {
		return 0
	}
	return q.Session
}

// MaxExposed bounds Request.Exposed and Request.Sheltered together. A host with more addresses reports one page after another.
const MaxExposed = 64

// AddressPage is the range of addresses that a report speaks of. The zero value is all of them.
type AddressPage struct {
	First policy.Addr `cbor:"1,keyasint,omitempty"`
	Next  policy.Addr `cbor:"2,keyasint,omitempty"` // the next page's First, or zero on the last
	// Whole is the fingerprint of all pages' addresses, in order, if there are several pages.
	Whole fingerprint.Sum `cbor:"3,keyasint,omitempty"`
}

// Completes reports whether these are all the addresses that the host had as it sent the page, and no others.
func (p AddressPage) Completes(exposed, sheltered []policy.Addr) bool {
	return p.Whole == 0 || p.Whole == fingerprint.Of(slices.Sorted(slices.Values(slices.Concat(exposed, sheltered))))
}

// Replace returns a sorted list with the page's part of it replaced.
func (p AddressPage) Replace(all, part []policy.Addr) []policy.Addr {
	begin, _ := slices.BinarySearch(all, p.First)
	end := len(all)
	if p.Next > p.First {
		end, _ = slices.BinarySearch(all, p.Next)
	}
	return slices.Concat(all[:begin], part, all[end:])
}

// MaxFaults keeps a request in one packet.
const MaxFaults = 2

// Join asks for a session, unless the host has had one since After.
type Join struct {
	After  id.Session      `cbor:"1,keyasint,omitempty"`
	Tunnel policy.Endpoint `cbor:"2,keyasint,omitzero"`
	NAT    policy.Addr     `cbor:"380,keyasint,omitempty"`
	// KeptFloating says that no floating address has left the host since the backup that is being restored.
	KeptFloating bool `cbor:"580,keyasint,omitempty"`
}

// Vouches is a witness's acknowledgement of every fence up to Head: it vouches for those
// sessions no more, and says how long ago it last did.
type Vouches struct {
	Addr   policy.Endpoint `cbor:"1,keyasint"`
	Recent []Vouched       `cbor:"2,keyasint,omitempty"`
	// Others is the least time since it vouched for any fenced session that is not in Recent.
	Others time.Duration `cbor:"3,keyasint,omitempty"`
	// Head, unless zero, is the version up to which it has the fences. That is later than its Ack's while it lacks some tenant's changes,
	// and earlier while it lacks fences that it was spared before it had a seat.
	Head id.Version `cbor:"7,keyasint,omitempty"`
	// RevokedAt stands in for the Head of a witness that has been revoked. It vouches for no one unless it is enrolled again, which comes later.
	RevokedAt id.Version `cbor:"4,keyasint,omitempty"`
	// UnseatedAt, unless zero, is a version at which the host had lost its seat. This is then its last word:
	// it acknowledges no fence, and Recent and Others cover every vouch that it had given by then.
	UnseatedAt id.Version `cbor:"6,keyasint,omitempty"`
	// At is the witness's clock, as in a RequestID, that the ages count back from. Token is its filter's.
	At    int64    `cbor:"140,keyasint,omitempty"`
	Token id.Token `cbor:"141,keyasint,omitempty"`
	// Dependants lists, in order, the hosts that it has vouched for within timing.Fence. It comes only with a request.
	// It is nil if they are too many to list, or if no replica serves the witness, which then vouches for any host.
	Dependants *HostList `cbor:"5,keyasint,omitzero"`
}

// Vouched is the time since a vouch for a session.
type Vouched struct {
	_       struct{} `cbor:",toarray"`
	Session id.Session
	Ago     time.Duration
}

// Reached is the newest version that the acknowledgement speaks of.
func (a *Ack) Reached() id.Version {
	if a.Vouches == nil {
		return max(a.Head, a.Ahead.Head)
	}
	return max(a.Head, a.Ahead.Head, a.Vouches.Head)
}

const leasedBit, slowLinkBit, aheadBit, receivedBit = 1, 2, 4, 8

func (a *Ack) kind() Kind {
	if a.Request != nil {
		return KindRequest
	}
	return KindAck
}

func (a *Ack) appendTo(b []byte) []byte {
	return le.AppendUint64(binary.AppendUvarint(a.appendListed(b), uint64(a.Start.At)), a.Start.Nonce)
}

func (a *Ack) appendListed(b []byte) []byte {
	b = le.AppendUint32(le.AppendUint64(b, uint64(a.Token)), uint32(a.Stamp))
	b = append(b, flag(a.Leased, leasedBit)|flag(a.SlowLink, slowLinkBit)|flag(a.Ahead.Head != 0, aheadBit)|flag(a.Ahead.Received, receivedBit))
	b = binary.AppendUvarint(b, uint64(a.Head))
	if a.Ahead.Head != 0 {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(a.Ahead.Head)), uint64(len(a.Ahead.Except)))
		for _, t := range a.Ahead.Except {
			b = binary.AppendUvarint(b, uint64(t))
		}
	}
	b = binary.AppendUvarint(b, uint64(len(a.Loading)))
	for _, t := range a.Loading {
		b = append(binary.AppendUvarint(b, uint64(t)), flag(slices.Contains(a.Shed, t), 1))
	}
	return appendOptional(appendOptional(b, a.Vouches), a.Request)
}

func (a *Ack) read(r *reader) {
	*a = Ack{Token: id.Token(r.fixed(8)), Stamp: Stamp(r.fixed(4))}
	flags := r.fixed(1)
	a.Leased, a.SlowLink, a.Head = flags&leasedBit != 0, flags&slowLinkBit != 0, id.Version(r.varint())
	if flags&aheadBit != 0 {
		a.Ahead.Head, a.Ahead.Received = id.Version(r.varint()), flags&receivedBit != 0
		for n := r.varint(); n > 0 && !r.bad; n-- {
			a.Ahead.Except = append(a.Ahead.Except, id.Tenant(r.varint()))
		}
	}
	for n := r.varint(); n > 0 && !r.bad; n-- {
		t := id.Tenant(r.varint())
		a.Loading = append(a.Loading, t)
		if r.fixed(1) != 0 {
			a.Shed = append(a.Shed, t)
		}
	}
	a.Vouches, a.Request = readOptional[Vouches](r), readOptional[Request](r)
}

// Parse reads an opened datagram, and keeps nothing of it.
func (a *Ack) Parse(body []byte) error {
	r := reader{rest: body}
	a.read(&r)
	a.Start = Start{At: id.Version(r.varint()), Nonce: r.fixed(8)}
	return r.err()
}

// AppendAck adds a host's acknowledgement to a list that one replica passes to another.
func AppendAck(list []byte, host id.Host, a *Ack) []byte {
	return a.Word.appendTo(a.appendListed(le.AppendUint32(list, uint32(host))))
}

// EachAck visits such a list. The Ack is valid during the visit.
func EachAck(list []byte, visit func(id.Host, *Ack)) error {
	r, a := reader{rest: list}, new(Ack)
	for len(r.rest) > 0 {
		host := id.Host(r.fixed(4))
		a.read(&r)
		a.Word = readLeaseWord(&r)
		if !r.bad {
			visit(host, a)
		}
	}
	return r.err()
}

// Ask is a host's request to a witness, which passes any Relay on to a replica, and answers with a Vouch or a Receipt. With no Session it asks for none.
type Ask struct {
	Vouch
	// Urgent says that the host's lease is about to end, and that the replicas have just fallen silent.
	Urgent bool
	// Waited is how long the host has been asking the witnesses, since it last heard a replica or a majority of them.
	Waited time.Duration
	// Relay is a sealed Ack with a Request. Only one witness is given it.
	Relay []byte
}

// Vouch says that a witness knew of no fence of the session when the request reached it.
type Vouch struct {
	Request RequestID
	Session id.Session
}

// Receipt answers an Ask that gets no Vouch. It names no session, and shows only that the host can hear the witness.
type Receipt struct{ Vouch }

func (*Receipt) kind() Kind { return KindReceipt }
func (*Ask) kind() Kind     { return KindAsk }
func (*Vouch) kind() Kind   { return KindVouch }

func (v *Vouch) appendTo(b []byte) []byte {
	b = le.AppendUint64(le.AppendUint64(b, v.Request.Salt), uint64(v.Request.At))
	return le.AppendUint64(b, uint64(v.Session))
}

func (a *Ask) appendTo(b []byte) []byte {
	b = binary.AppendUvarint(append(a.Vouch.appendTo(b), flag(a.Urgent, 1)), uint64(a.Waited))
	return append(b, a.Relay...)
}

// Parse reads an opened Ask, Vouch or Receipt, which Relay goes on pointing into.
func (a *Ask) Parse(body []byte) error {
	r := reader{rest: body}
	a.Vouch = Vouch{RequestID{Salt: r.fixed(8), At: int64(r.fixed(8))}, id.Session(r.fixed(8))}
	if a.Urgent, a.Waited = false, 0; len(r.rest) > 0 {
		a.Urgent, a.Waited = r.fixed(1) != 0, time.Duration(r.varint())
	}
	a.Relay = r.rest
	return r.err()
}
