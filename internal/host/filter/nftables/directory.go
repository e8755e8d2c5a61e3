package nftables

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// directory is the mirror of the sets that list every VM of the host's tenants.
// They have most of the elements, so it keeps VMs and works the elements out from them.
type directory struct {
	held   map[id.Tenant]map[policy.Addr]policy.VM
	staged map[place]policy.VM // with no ID, to be taken out
}

type place struct {
	tenant id.Tenant
	addr   policy.Addr
}

func newDirectory() directory {
	return directory{held: map[id.Tenant]map[policy.Addr]policy.VM{}, staged: map[place]policy.VM{}}
}

func (d *directory) stage(t id.Tenant, vm policy.VM) { d.staged[place{t, vm.Addr}] = vm }

// clear takes out up to limit of a tenant's VMs, and returns how many.
func (d *directory) clear(t id.Tenant, limit int) (n int) {
	for addr := range d.held[t] {
		if n == limit {
			break
		}
		d.stage(t, policy.VM{Addr: addr})
		n++
	}
	return n
}

func (d *directory) flush(into *difference) {
	for p, is := range d.staged {
		held := d.held[p.tenant]
		if held == nil {
			held = map[policy.Addr]policy.VM{}
			d.held[p.tenant] = held
		}
		p.compare(held[p.addr], is, into)
		if held[p.addr] = is; is.ID == 0 {
			delete(held, p.addr)
		}
		if len(held) == 0 {
			delete(d.held, p.tenant)
		}
	}
	d.staged = map[place]policy.VM{}
}

func (p place) key(set setID) key { return set.key().tenant(p.tenant).addr(p.addr) }

func (p place) compare(was, is policy.VM, d *difference) {
	if was.ID != is.ID || was.Host != is.Host {
		d.note(p.key(macs), change{was.ID.MAC(), was.ID != 0}, change{is.ID.MAC(), is.ID != 0})
		d.note(p.key(homes).mac(was.ID), change{present: was.ID != 0}, change{})
		d.note(p.key(homes).mac(is.ID), change{}, change{number(uint32(is.Host)), is.ID != 0})
	}
	slot := func(vm policy.VM, n int) change {
		if n >= len(vm.Groups) {
			return change{}
		}
		return change{number(uint32(vm.Groups[n])), true}
	}
	for n := range max(len(was.Groups), len(is.Groups)) {
		if before, after := slot(was, n), slot(is, n); before != after {
			d.note(p.key(slots).number(uint32(n)<<kindShift), before, after)
		}
	}
}

// sample returns a key in each of the directory's sets, if some VM is in a group.
func (d *directory) sample() []key {
	for t, held := range d.held {
		for _, vm := range held {
			if p := (place{t, vm.Addr}); len(vm.Groups) > 0 {
				return []key{p.key(macs), p.key(homes).mac(vm.ID), p.key(slots).number(0)}
			}
		}
	}
	return nil
}
