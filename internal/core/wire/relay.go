package wire

import (
	"encoding/binary"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A relay hands on datagrams that are sealed for other hosts and by them, so it can neither read nor forge one.

// Bundle has a relay hand on updates, and gather their acknowledgements.
type Bundle struct {
	// Wait is how long the relay waits for the last acknowledgement before it answers for the rest.
	Wait time.Duration
	// Repeatable says that the updates are small enough to send again to a host that may only be slow.
	Repeatable bool
	// Shared is written by AppendPiece, and Parcels by AppendParcel.
	Shared, Parcels []byte
}

func (*Bundle) kind() Kind { return KindBundle }

func (m *Bundle) appendTo(b []byte) []byte {
	return append(appendBytes(binary.AppendUvarint(append(b, flag(m.Repeatable, 1)), uint64(m.Wait)), m.Shared), m.Parcels...)
}

// Parse reads an opened datagram, which Shared and Parcels go on pointing into.
func (m *Bundle) Parse(body []byte) error {
	r := reader{rest: body}
	m.Repeatable, m.Wait = r.fixed(1) != 0, time.Duration(r.varint())
	m.Shared = r.bytes()
	m.Parcels = r.rest
	return r.err()
}

// AppendParcel adds a datagram, and where it goes, to Bundle.Parcels.
func AppendParcel(b []byte, to policy.Endpoint, datagram []byte) []byte {
	return appendBytes(appendEndpoint(b, to), datagram)
}

// EachParcel visits the parcels, up to any that is cut short.
func (m *Bundle) EachParcel(visit func(to policy.Endpoint, datagram []byte)) {
	for r := (reader{rest: m.Parcels}); len(r.rest) > 0; {
		if to, datagram := r.endpoint(), r.bytes(); !r.bad {
			visit(to, datagram)
		}
	}
}

// Via goes before an update that a relay hands on, and before its acknowledgement.
type Via struct {
	Replica policy.Endpoint
	Bundle  uint16 // the relay's count
}

// Append begins a datagram, which a sealed one completes. shared is Bundle.Shared, or nil.
func (v Via) Append(b, shared []byte) []byte {
	return appendBytes(le.AppendUint16(appendEndpoint(append(b, byte(KindVia)), v.Replica), v.Bundle), shared)
}

// ParseVia splits a datagram of KindVia. What it carries is empty if it is cut short.
func ParseVia(datagram []byte) (v Via, shared, carried []byte) {
	r := reader{rest: datagram}
	r.take(1)
	v = Via{r.endpoint(), uint16(r.fixed(2))}
	shared = r.bytes()
	return v, shared, r.rest
}

// BeginGathered begins a relay's datagram to a replica, which AppendGathered adds sealed acknowledgements to.
func BeginGathered(b []byte, relay id.Host) []byte {
	return le.AppendUint32(append(b, byte(KindGathered)), uint32(relay))
}

// SenderOf is HostOf, or the relay that a datagram of KindGathered claims to be from.
func SenderOf(datagram []byte) id.Host {
	if r := (reader{rest: datagram}); Kind(r.fixed(1)) == KindGathered {
		return id.Host(r.fixed(4))
	}
	return HostOf(datagram)
}

// AppendGathered adds a host's datagram.
func AppendGathered(b, datagram []byte) []byte { return appendBytes(b, datagram) }

// SoleGathered returns the host's datagram in one of KindGathered that has no other, or else nil.
func SoleGathered(datagram []byte) (relay id.Host, only []byte) {
	r := reader{rest: datagram}
	if Kind(r.fixed(1)) != KindGathered {
		return 0, nil
	}
	if relay, only = id.Host(r.fixed(4)), r.bytes(); len(r.rest) > 0 {
		return 0, nil
	}
	return relay, only
}

// EachGathered visits the hosts' datagrams in one of KindGathered, up to any that is cut short.
func EachGathered(datagram []byte, visit func(relay id.Host, datagram []byte)) {
	r := reader{rest: datagram}
	r.take(1)
	for relay := id.Host(r.fixed(4)); len(r.rest) > 0; {
		if inner := r.bytes(); !r.bad {
			visit(relay, inner)
		}
	}
}
