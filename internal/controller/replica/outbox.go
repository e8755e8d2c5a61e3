package replica

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Datagram is one to or from a host.
type Datagram struct {
	Addr policy.Endpoint
	Data []byte
}

// Outbox is datagrams to send. Its memory is used again.
type Outbox struct {
	datagrams []Datagram

	parcels   []parcel
	bundles   []bundle
	secret    wire.Key
	maxUpdate int

	bytes, sealed, shared []byte
	message               wire.Bundle
}

// recipient is where and how to send to a host.
type recipient struct {
	addr    policy.Endpoint
	channel wire.Channel
}

// parcel is an update, which goes direct unless it is in a bundle.
type parcel struct {
	to recipient
	wire.Update
}

// bundle is parcels[first:end], which go through a relay.
type bundle struct {
	relay      recipient
	first, end int
	wait       time.Duration
	repeatable bool
	shared     []byte // edits that the parcels leave out
}

func (o *Outbox) reset(secret wire.Key, maxUpdate int) {
	o.datagrams, o.parcels, o.bundles, o.bytes = o.datagrams[:0], o.parcels[:0], o.bundles[:0], o.bytes[:0]
	o.secret, o.maxUpdate = secret, maxUpdate
}

// extend returns one more element, which keeps any memory that it had before the slice was emptied.
func extend[T any](s *[]T) *T {
	if n := len(*s); n < cap(*s) {
		*s = (*s)[:n+1]
	} else {
		*s = append(*s, *new(T))
	}
	return &(*s)[len(*s)-1]
}

// add returns an update to fill in.
func (o *Outbox) add(to recipient) *wire.Update {
	p := extend(&o.parcels)
	p.to = to
	return &p.Update
}

// retract takes back the last update.
func (o *Outbox) retract() { o.parcels = o.parcels[:len(o.parcels)-1] }

// through has the updates from first on go through a relay.
func (o *Outbox) through(relay recipient, first int, wait time.Duration, shared []byte) *bundle {
	b := extend(&o.bundles)
	*b = bundle{relay: relay, first: first, end: len(o.parcels), wait: wait, shared: append(b.shared[:0], shared...)}
	return b
}

// Seal returns the datagrams, once after each Turn. Two outboxes of one lane must not be sealed at the same time, or a nonce could repeat.
func (o *Outbox) Seal() []Datagram {
	next := 0
	direct := func(end int) {
		for ; next < end; next++ {
			o.post(&o.parcels[next].to, &o.parcels[next].Update)
		}
	}
	for i := range o.bundles {
		b := &o.bundles[i]
		direct(b.first)
		o.sealBundle(b)
		next = b.end
	}
	direct(len(o.parcels))
	return o.datagrams
}

// sealingRoom is more than a bundle adds to its parcels and shared edits.
const sealingRoom = 128

func (o *Outbox) sealBundle(b *bundle) {
	m := &o.message
	*m = wire.Bundle{Wait: b.wait, Repeatable: b.repeatable, Shared: m.Shared[:0], Parcels: m.Parcels[:0]}
	var key wire.Key
	if len(b.shared) > 0 {
		o.shared, key = wire.SealShared(o.shared[:0], o.secret, b.shared)
		for end := 0; ; m.Parcels = m.Parcels[:0] {
			if m.Shared, end = wire.AppendPiece(m.Shared[:0], o.shared, end, o.maxUpdate); end == len(o.shared) {
				break
			}
			for i := b.first; i < b.end; i++ {
				m.Parcels = wire.AppendParcel(m.Parcels, o.parcels[i].to.addr, nil)
			}
			o.post(&b.relay, m)
		}
	}
	for i := b.first; i < b.end; i++ {
		p := &o.parcels[i]
		p.Shared = key
		o.sealed = p.to.channel.Seal(o.sealed[:0], &p.Update)
		if len(m.Parcels) > 0 && len(m.Shared)+len(m.Parcels)+len(o.sealed) > wire.MaxDatagram-sealingRoom {
			o.post(&b.relay, m)
			m.Parcels = m.Parcels[:0]
		}
		m.Parcels = wire.AppendParcel(m.Parcels, p.to.addr, o.sealed)
	}
	if len(m.Parcels) > 0 {
		o.post(&b.relay, m)
	}
}

func (o *Outbox) post(to *recipient, m wire.Body) {
	start := len(o.bytes)
	o.bytes = to.channel.Seal(o.bytes, m)
	o.datagrams = append(o.datagrams, Datagram{to.addr, o.bytes[start:]})
}
