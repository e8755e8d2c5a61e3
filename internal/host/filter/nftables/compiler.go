package nftables

import (
	"math"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// compiler turns updates into staged elements. It does no I/O.
type compiler struct {
	*mirror
	host  id.Host
	zones *zoneTable

	policy  policy.Set
	tenants map[id.Tenant]*tenant
	// idle holds the tenants that the directory has and the policy does not, and when each
	// may be deleted. That takes long for a large tenant, so it is done a step at a time.
	idle map[id.Tenant]time.Time

	entries map[key]entry

	localsChanged bool
	err           error // the first thing in this update that cannot be installed
}

// newCompiler carries on from what the kernel has. Its first update must be a Reset.
func newCompiler(m *mirror, host id.Host, zones *zoneTable, epoch id.Epoch, head id.Version) *compiler {
	c := &compiler{mirror: m, host: host, zones: zones, idle: map[id.Tenant]time.Time{}}
	c.policy.Epoch, c.policy.Head = epoch, head
	return c
}

// update stages an update that the policy's Check has passed.
func (c *compiler) update(u *policy.Update) error {
	fleet := &c.policy.Fleet
	controllers, moved := fleet.Controllers, make(map[id.Host]policy.Endpoint, len(u.Routes))
	for _, r := range u.Routes {
		moved[r.Host], _ = fleet.Tunnel(r.Host)
	}
	if err := c.policy.Apply(u); err != nil {
		return err
	}
	if u.Reset {
		c.reset()
	}
	for h, was := range moved {
		c.stageHost(h, was)
	}
	if u.Network != nil {
		c.stageReserved(slices.Concat(controllers, fleet.Controllers)...)
	}
	for _, t := range u.Drops {
		c.drop(t)
	}
	for _, l := range u.Loads {
		c.drop(l.Tenant)
	}
	for _, e := range u.Edits {
		if t := c.tenants[e.Tenant]; t != nil {
			t.lists.Edited(e.Ops)
		}
	}
	for _, l := range u.Loads {
		c.load(l)
	}
	if c.localsChanged {
		c.stageLocals()
		c.localsChanged = false
	}
	return c.err
}

func (c *compiler) reset() {
	c.clear(hostAddrs, entries)
	c.services.releaseAll()
	for name := range c.directory.held {
		c.idle[name] = time.Time{}
	}
	c.tenants, c.localsChanged = map[id.Tenant]*tenant{}, true
	c.entries = map[key]entry{}
}

func (c *compiler) drop(name id.Tenant) {
	if t := c.tenants[name]; t != nil {
		t.lists.Clear()
		delete(c.tenants, name)
		c.idle[name], c.localsChanged = time.Time{}, true
	}
}

func (c *compiler) load(l policy.Load) {
	delete(c.idle, l.Tenant)
	c.directory.clear(l.Tenant, math.MaxInt)
	t := &tenant{compiler: c, id: l.Tenant, locals: map[policy.Addr]id.VM{}}
	t.lists = policy.NewLists(l.Table, c.host, t)
	c.tenants[l.Tenant] = t
}

// prepare stages some VMs of a tenant that is about to be loaded, unless packets may be using its part of the directory.
func (c *compiler) prepare(name id.Tenant, vms []policy.VM, now time.Time) {
	if c.unknown || c.tenants[name] != nil {
		return
	}
	c.idle[name] = now.Add(time.Minute)
	for _, vm := range vms {
		c.directory.stage(name, vm)
	}
}

// tidy stages the deletion of a few milliseconds' worth of idle VMs.
func (c *compiler) tidy(now time.Time) {
	left := 500
	for name, from := range c.idle {
		if now.Before(from) {
			continue
		}
		if left -= c.directory.clear(name, left); left == 0 {
			return
		}
		delete(c.idle, name)
	}
}
