package userspace

import (
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
)

// Limit implements filter.Meter.
func (c *Core) Limit(v id.VM, to flow.Bandwidth) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.ports[v]; p != nil && p.bandwidth != to {
		p.bandwidth = to
		p.sent.Forgive()
		p.received.Forgive()
	}
	return nil
}

// spend charges those of an allowed packet's ends that are on this host.
func (j *journey) spend() packet.Reason {
	if p := j.sender; p != nil && !p.sent.Spend(p.bandwidth, len(j.Bytes), j.Now) {
		j.inbound = false
		return packet.BandwidthLimit
	}
	if p := j.next.port; p != nil && !p.received.Spend(p.bandwidth, len(j.Bytes), j.Now) {
		return packet.BandwidthLimit
	}
	return 0
}
