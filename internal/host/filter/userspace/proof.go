package userspace

import (
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// wrappedStarts has the start of the latest packet that left under each wrapper's identifier.
type wrappedStarts struct {
	mu   sync.Mutex
	byID map[uint16][packet.StartLen]byte
}

func (w *wrappedStarts) note(p *packet.Packet, secret policy.Secret) {
	if p.Offset != 0 || len(p.Bytes) < packet.StartLen {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byID == nil {
		w.byID = map[uint16][packet.StartLen]byte{}
	}
	w.byID[p.WrapperID(secret)] = [packet.StartLen]byte(p.Bytes)
}

func (w *wrappedStarts) last(id uint16) [packet.StartLen]byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.byID[id]
}

func (c *Core) sendFromFloating(j *journey) {
	p := j.WithSrc(j.Floating)
	if j.needsProof {
		c.wrapped.note(&p, j.secret)
	}
	switch {
	case !j.needsProof:
		c.cfg.Uplink(p.Bytes)
	case len(p.Bytes) <= j.mtu:
		c.cfg.Uplink(p.Wrapped(j.secret))
	default:
		for _, b := range p.Split(j.mtu) {
			c.cfg.Uplink((&packet.Packet{Header: p.Header, Bytes: b}).Wrapped(j.secret))
		}
	}
}

// unwrap takes any proof out of a packet from the outside. It reports false if the packet lacks one that it needs.
func (c *Core) unwrap(p *packet.Packet) bool {
	fleet, plain, ok := &c.set.Fleet, *p, true
	if fleet.NeedsProof(p.Src, p.Dst) {
		plain, ok = p.Unwrapped()
		ok = ok && p.Proves(&fleet.Secrets)
	} else if quoted, found := p.QuotedWrapper(); found && fleet.NeedsProof(quoted.Src, quoted.Dst) {
		plain, ok = p.AboutUnwrapped(c.wrapped.last(quoted.IPID))
	}
	if ok {
		*p = plain
	}
	return ok
}

// AsFromAHost gives a packet any proof that FromUplink would ask of it. It lets a simulation send a call's second flight alone.
func (c *Core) AsFromAHost(b []byte) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p, err := packet.Parse(b); err == nil && c.set.Fleet.NeedsProof(p.Src, p.Dst) {
		return p.Wrapped(c.set.Fleet.Secrets.Send)
	}
	return b
}
