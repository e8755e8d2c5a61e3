package wire

import (
	"encoding/binary"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Grant is the leader's word on a request for a lease. It is small, and waits for no update.
type Grant struct {
	Request RequestID
	Verdict
	// Version is the one that the filter must hold before the lease is of use.
	Version id.Version
	// Time is the cluster's when the leader noted the request, or NoTime.
	Time policy.Time
	// Term is the leader's. A request that does not repeat it may be refused.
	Term uint64
}

// Verdict is the part of a Grant that differs from host to host.
type Verdict struct {
	_ struct{} `cbor:",toarray"`
	// Session is zero if the request is refused.
	Session id.Session
	// Waived says that the lease is of use without the Version, once the session has had one that was not waived. The leader then counts it as it would a vouch.
	Waived bool
	// Overdue, unless zero, is a version that the host must acknowledge at once, or be fenced.
	Overdue id.Version
}

func (*Grant) kind() Kind { return KindGrant }

func (g *Grant) appendTo(b []byte) []byte {
	b = le.AppendUint64(le.AppendUint64(b, g.Request.Salt), uint64(g.Request.At))
	b = append(b, flag(g.Waived, 1))
	for _, n := range [...]uint64{uint64(g.Session), uint64(g.Overdue), uint64(g.Version), uint64(g.Time), g.Term} {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// Parse reads an opened datagram.
func (g *Grant) Parse(body []byte) error {
	r := reader{rest: body}
	g.Request, g.Waived = RequestID{Salt: r.fixed(8), At: int64(r.fixed(8))}, r.fixed(1) != 0
	g.Session, g.Overdue = id.Session(r.varint()), id.Version(r.varint())
	g.Version, g.Time, g.Term = id.Version(r.varint()), policy.Time(r.varint()), r.varint()
	return r.err()
}
