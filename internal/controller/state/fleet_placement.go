package state

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// slot is a host as placement sees it.
type slot struct {
	load           int // the share in use of its scarcer resource, in millionths
	vms            int
	host           id.Host
	used, capacity Size
}

func (a slot) Before(b slot) bool {
	return cmp.Or(cmp.Compare(a.load, b.load), cmp.Compare(a.vms, b.vms), cmp.Compare(a.host, b.host)) < 0
}

func newSlot(h id.Host, vms int, used, capacity Size) slot {
	load := max(used.CPUs*1e6/capacity.CPUs, used.MemoryMiB*1e6/capacity.MemoryMiB)
	return slot{load, vms, h, used, capacity}
}

func (a slot) fits(size Size) bool { return a.used.plus(size).within(a.capacity) }

func (h *Host) slot() slot { return newSlot(h.ID, h.VMs, h.Used, h.Capacity) }

// open reports whether placement may choose the host.
func (h *Host) open() bool { return h.Live && !h.CutOff && !h.Cordoned && !h.Revoked }

// placer chooses hosts for one command, on a copy of the open hosts that shares their memory.
// It is good only until a host is stored.
type placer struct {
	base    *State
	open    cow.Set[slot]
	gen     cow.Generation // its own, so that it writes to nothing of the state's
	changed map[id.Host]slot
	// oneTenant says that the command is a tenant's change.
	oneTenant bool
}

func (s *State) newPlacer() *placer {
	return &placer{base: s, open: s.openHosts, gen: cow.Next(), changed: map[id.Host]slot{}}
}

func (p *placer) slot(h id.Host) slot {
	if s, ok := p.changed[h]; ok {
		return s
	}
	return p.base.hosts.Get(h).slot()
}

// count adds a VM to a host, or with by = -1 takes it off.
func (p *placer) count(h id.Host, size Size, by int) {
	was := p.slot(h)
	now := newSlot(h, was.vms+by, was.used.plus(Size{by * size.CPUs, by * size.MemoryMiB}), was.capacity)
	p.changed[h] = now
	if p.open.Delete(p.gen, was) {
		p.open.Add(p.gen, now)
	}
}

// crowded reports whether one more VM could take the host past its limit of tenants. Each that the operator's command has moved there may be another's.
func (p *placer) crowded(s slot) bool {
	tenants := len(p.base.ledger.Host(s.host).Tenants())
	if !p.oneTenant {
		tenants += max(0, s.vms-p.base.hosts.Get(s.host).VMs)
	}
	return p.base.holds(revision.TenantsPerHost) && tenants >= policy.MaxTenants
}

// choose gives a VM the least loaded open host with room, or returns zero. That
// is the first in order, unless the VM is too large for hosts that are less loaded.
func (p *placer) choose(size Size, avoid id.Host) (chosen id.Host) {
	for s := range p.open.All() {
		if s.host != avoid && s.fits(size) && !p.crowded(s) {
			chosen = s.host
		}
		if chosen != 0 || s.load >= 1e6 {
			break
		}
	}
	if chosen != 0 {
		p.count(chosen, size, +1)
	}
	return chosen
}

func (p *placer) noRoom(v *VM) *Error {
	if p.open.Len() == 0 {
		return refuse(CodeNoCapacity, "", "no host is live and open to new VMs, so VM %s has nowhere to run", v.Name)
	}
	if least, _ := p.open.Min(); least.fits(v.Size) && p.crowded(least) {
		return refuse(CodeNoCapacity, "", "no host can take VM %s: those with room have VMs of %d tenants, which is the limit", v.Name, policy.MaxTenants)
	}
	return refuse(CodeNoCapacity, "", "no host that could take VM %s has %d CPUs and %d MiB of memory free", v.Name, v.Size.CPUs, v.Size.MemoryMiB)
}

// placeVMs finds room for the VMs that a change creates, moves or resizes.
func (ed *editor) placeVMs() *Error {
	var leaving []*VM
	var bound, free []Diff[VM]
	for _, diff := range ed.vms.diffs {
		was, now := diff.Before, diff.After
		if was != nil && now != nil && was.Host == now.Host && was.Size == now.Size {
			continue
		}
		if was != nil {
			leaving = append(leaving, was)
		}
		if now != nil && now.Host != 0 {
			bound = append(bound, diff)
		} else if now != nil {
			free = append(free, diff)
		}
	}
	if len(bound)+len(free) == 0 {
		return nil
	}
	p := ed.base.newPlacer()
	p.oneTenant = true
	for _, v := range leaving {
		p.count(v.Host, v.Size, -1)
	}
	for _, diff := range bound {
		if err := p.bind(diff); err != nil {
			return err
		}
	}
	for _, diff := range free {
		var avoid id.Host
		if diff.Before != nil {
			avoid = diff.Before.Host
		}
		if diff.After.Host = p.choose(diff.After.Size, avoid); diff.After.Host == 0 {
			return p.noRoom(diff.After)
		}
	}
	return nil
}

// bind makes room for a VM on the host that it names.
func (p *placer) bind(diff Diff[VM]) *Error {
	v := diff.After
	h := p.base.hosts.Get(v.Host)
	switch {
	case h == nil:
		return noHost(v.Host)
	case (h.Cordoned || h.Revoked) && (diff.Before == nil || diff.Before.Host != v.Host):
		return refuse(CodeConflict, "host", "host %s is cordoned or revoked, and takes no new VMs", h.Name)
	case p.crowded(p.slot(h.ID)) && (diff.Before == nil || diff.Before.Host != v.Host):
		return refuse(CodeNoCapacity, "host", "host %s has VMs of %d tenants, which is the limit, and takes no new VM", h.Name, policy.MaxTenants)
	case !p.slot(h.ID).fits(v.Size):
		return refuse(CodeNoCapacity, "", "the host of VM %s has no room for %d CPUs and %d MiB of memory", v.Name, v.Size.CPUs, v.Size.MemoryMiB)
	}
	p.count(h.ID, v.Size, +1)
	return nil
}
