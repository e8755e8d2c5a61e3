package userspace

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter"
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
	if p := j.sender; p != nil {
		if !p.sent.Spend(p.bandwidth, len(j.Bytes), j.Now) {
			j.inbound = false
			return packet.BandwidthLimit
		}
		j.addTo(&p.traffic, j.tunnel.To, vm.SentInside, vm.SentOutside)
	}
	if p := j.next.port; p != nil {
		if !p.received.Spend(p.bandwidth, len(j.Bytes), j.Now) {
			return packet.BandwidthLimit
		}
		j.addTo(&p.traffic, j.tunnel.From, vm.ReceivedInside, vm.ReceivedOutside)
	}
	return 0
}

func (j *journey) addTo(t *vm.Traffic, peer id.VM, inside, outside int) {
	if peer == 0 {
		t[outside] += uint64(len(j.Bytes))
	} else {
		t[inside] += uint64(len(j.Bytes))
	}
}

// Readings implements filter.Counter.
func (c *Core) Readings() ([]filter.Reading, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	readings := slices.Clone(c.ended)
	c.isRead = true
	for _, p := range c.ports {
		readings = append(readings, p.reading())
	}
	return readings, nil
}

// Saved implements filter.Counter.
func (c *Core) Saved(port uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = slices.DeleteFunc(c.ended, func(r filter.Reading) bool { return r.Port == port })
}

func (c *Core) keepLastReading(p *Port) {
	if last := p.reading(); len(c.ended) < filter.MaxLastReadings {
		last.Last = true
		c.ended = append(c.ended, last)
	}
}

// PortsChanged implements filter.Counter.
func (c *Core) PortsChanged() <-chan struct{} { return c.portChanges }

func (p *Port) reading() filter.Reading {
	return filter.Reading{Port: uint64(p.core.cfg.Token) + p.number, Tenant: p.room.Tenant, VM: p.room.VM.VM, Traffic: p.traffic}
}
