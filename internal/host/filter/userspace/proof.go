package userspace

import "github.com/palisade-cloud/palisade/internal/core/packet"

func (c *Core) sendFromFloating(j *journey) {
	switch p := j.WithSrc(j.Floating); {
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
		plain, ok = p.AboutUnwrapped()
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
