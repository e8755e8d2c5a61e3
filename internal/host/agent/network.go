package agent

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// secretsFor returns the tunnel's secrets under a profile. After a restore the controllers cannot know those that the
// hosts are using, so each host keeps its own until the fleet has moved to the new one. A host that has none needs none:
// it has lost its filter's memo, and so serves no VM before the others send under the new secret.
func (m *memo) secretsFor(p *wire.Profile) policy.Secrets {
	told := p.Network.Secrets
	if !p.InheritsSecrets {
		return told
	}
	return policy.Secrets{Send: cmp.Or(told.Send, m.Secrets.Send, told.Others[0])}.With(m.Secrets).With(told)
}

// SetAddresses gives all the addresses at which the host may answer other machines.
func (c *Core) SetAddresses(now time.Time, addrs []policy.Addr) {
	c.addresses = c.addressSeen.Update(now, addrs)
	if m, exposed := c.memo, c.exposed(); m.Epoch != 0 && exposed != nil && !slices.Equal(m.Exposed, *exposed) {
		m.Exposed = *exposed
		if err := c.remember(m); err != nil {
			c.Log.Warn("cannot keep the host's addresses for the next agent", "err", err)
		}
	}
}

// exposed returns the first few of the host's addresses that a rule could let a VM reach, or nil until the host knows the network.
func (c *Core) exposed() *[]policy.Addr {
	if c.profile == nil {
		return nil
	}
	return new(append([]policy.Addr{}, c.furtherAddresses(policy.Allow)...))
}

// furtherAddresses returns the first few of the host's addresses on which the network gives one of these verdicts.
func (c *Core) furtherAddresses(verdicts ...policy.Verdict) (addrs []policy.Addr) {
	if c.profile == nil {
		return nil
	}
	fleet := policy.Fleet{Network: c.profile.Network}
	fleet.Outside.Reported = nil // Those stay closed only for as long as they are reported.
	for _, a := range c.addresses {
		if len(addrs) < wire.MaxExposed && a != c.Tunnel.Addr && a != c.natAddr && slices.Contains(verdicts, fleet.Bars(a, policy.AnyProto, 0)) {
			addrs = append(addrs, a)
		}
	}
	return addrs
}

// watchAddresses runs beside the core, since the kernel may keep a list of addresses waiting while it makes VMs' devices.
func (d *daemon) watchAddresses() {
	for d.Addresses != nil && pause.For(d.alive.ctx, time.Second) == nil {
		if addrs, err := d.Addresses(); err != nil {
			d.Log.Warn("cannot list the host's addresses", "err", err)
		} else {
			d.do(func(now time.Time) { d.core.SetAddresses(now, addrs) })
		}
	}
}
