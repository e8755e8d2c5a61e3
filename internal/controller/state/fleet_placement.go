package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// load is an amount of all that placement counts.
type load struct {
	Size
	diskMiB int
}

func (a load) plus(b load, times int) load {
	return load{a.Size.plus(b.times(times)), a.diskMiB + times*b.diskMiB}
}

func (a load) covers(b load) bool { return b.within(a.Size) && b.diskMiB <= a.diskMiB }

func (a load) orMore(b load) load {
	return load{Size{max(a.CPUs, b.CPUs), max(a.MemoryMiB, b.MemoryMiB)}, max(a.diskMiB, b.diskMiB)}
}

// need is what a VM takes of its host.
type need struct {
	load
	guest bool
	// base is part of the load, but a host that has it already needs no room for it.
	base baseFile
	// repository says that its disk is to be made of a snapshot.
	repository bool
}

// least is what the VM takes of a host that has its image.
func (n need) least() load { return load{n.Size, n.diskMiB - n.base.sizeMiB} }

// footprint is the VM's size with what its QEMU takes.
func (v *VM) footprint() Size {
	if v.Disk == 0 {
		return v.taken()
	}
	return v.taken().withOverhead()
}

func (a Size) withOverhead() Size {
	return Size{a.CPUs, a.MemoryMiB + vm.OverheadMiB(a.CPUs, a.MemoryMiB)}
}

func (p *placer) need(v *VM) need {
	if !v.hasDisk() {
		return need{load: load{Size: v.taken()}}
	}
	base, repository := p.base.originOf(v).baseFile(), v.Snapshot != 0 && p.base.hasOrigin(v)
	if d := p.base.Disk(v.Disk); d != nil && d.mayHoldData() {
		base, repository = d.baseFile(), false
	}
	return need{load{v.taken().withOverhead(), vm.LayerRoomMiB(v.DiskMiB) + base.sizeMiB + v.Rescue.roomMiB()}, true, base, repository}
}

// on returns what a VM takes of one host. An image that is there, or that the same command brings there, needs no more room.
func (p *placer) on(h id.Host, n need) need {
	if n.base.image != 0 && (p.base.hosts.Get(h).bases.Get(n.base) > 0 || p.arriving[baseOnHost{n.base, h}] > 0) {
		n.diskMiB -= n.base.sizeMiB
	}
	return n
}

// fits reports whether the host could run such a VM, and has the room.
func (p *placer) fits(s slot, n need) bool {
	used := s.used.plus(p.on(s.host, n).load, 1)
	return s.takes(n) && used.within(s.capacity.Size) && (!n.guest || used.diskMiB <= s.capacity.diskMiB)
}

// slot is a host as placement sees it.
type slot struct {
	load           int // the share in use of its scarcest resource, in millionths
	vms            int
	host           id.Host
	used, capacity load
	class
}

func compareSlots(a, b *slot) int {
	return cmp.Or(cmp.Compare(a.load, b.load), cmp.Compare(a.vms, b.vms), cmp.Compare(a.host, b.host))
}

func (a *slot) before(b *slot) bool { return compareSlots(a, b) < 0 }

func (a *slot) free() load { return a.capacity.plus(a.used, -1).orMore(load{}) }

// with returns the slot with a VM more, or with by = -1 one fewer.
func (a slot) with(n need, by int) slot {
	a.vms, a.used = a.vms+by, a.used.plus(n.load, by)
	a.load = max(a.used.CPUs*1e6/a.capacity.CPUs, a.used.MemoryMiB*1e6/a.capacity.MemoryMiB)
	if a.capacity.diskMiB > 0 {
		a.load = max(a.load, a.used.diskMiB*1e6/a.capacity.diskMiB)
	}
	return a
}

// takes reports whether the host could run such a VM, if it had the room.
func (a class) takes(n need) bool {
	return n.guest == a.guests && (a.sound || !n.guest) && (!a.lacksRepository || !n.repository)
}

func (h *Host) slot() slot {
	return slot{
		vms: h.VMs, host: h.ID, used: load{h.Used, h.ReservedMiB}, capacity: load{h.Capacity, h.OfferedMiB()},
		class: class{zone: h.Zone, guests: h.Kind == vm.Guests, sound: h.Store.Problem == "", lacksRepository: h.Store.Repository.Unreached()},
	}.with(need{}, 0)
}

// open reports whether placement may choose the host.
func (h *Host) open() bool {
	return h.Live && !h.CutOff && !h.Cordoned && !h.Revoked && h.Slow.Delay == 0
}

// placer chooses hosts for one command, on a copy of the open hosts that shares their memory.
// It is good only until a host is stored.
type placer struct {
	base    *State
	open    openHosts
	spreads spreadGroups
	gen     cow.Generation // its own, so that it writes to nothing of the state's
	changed map[id.Host]*slot
	// unsorted has the changes that open lacks. Most commands place one VM, and so never pay for sorting it in.
	unsorted []Diff[slot]
	// arriving counts the VMs that have been placed, by their image and host.
	arriving map[baseOnHost]int
	// oneTenant says that the command is a tenant's change.
	oneTenant bool
}

type baseOnHost struct {
	base baseFile
	host id.Host
}

func (s *State) newPlacer() *placer {
	return &placer{base: s, open: s.openHosts, spreads: s.spreads, gen: cow.Next(), changed: map[id.Host]*slot{}, arriving: map[baseOnHost]int{}}
}

func (p *placer) slot(h id.Host) slot {
	if s, ok := p.changed[h]; ok {
		return *s
	}
	return p.base.hosts.Get(h).slot()
}

// count adds a VM to a host, or with by = -1 takes it off.
func (p *placer) count(h id.Host, n need, by int) {
	was := p.slot(h)
	// The first VM to come brings the image, and it is the last to be taken off.
	image := baseOnHost{n.base, h}
	if by < 0 && p.arriving[image] > 0 {
		p.arriving[image]--
	}
	now := was.with(p.on(h, n), by)
	if by > 0 && n.guest {
		p.arriving[image]++
	}
	p.changed[h] = &now
	if p.base.hosts.Get(h).open() {
		p.unsorted = append(p.unsorted, Diff[slot]{&was, &now})
	}
}

// sorted returns the open hosts, with all that has been counted.
func (p *placer) sorted() *openHosts {
	for _, diff := range p.unsorted {
		p.open.remove(p.gen, *diff.Before)
		p.open.add(p.gen, *diff.After)
	}
	p.unsorted = p.unsorted[:0]
	return &p.open
}

// crowded reports whether one more VM could take the host past its limit of tenants. Each that the operator's command has moved there may be another's.
func (p *placer) crowded(s slot) bool {
	tenants := len(p.base.ledger.Host(s.host).Tenants())
	if !p.oneTenant {
		tenants += max(0, s.vms-p.base.hosts.Get(s.host).VMs)
	}
	return tenants >= policy.MaxTenants
}

// choose gives a VM the least loaded open host that has room and is within its bounds, or returns zero.
func (p *placer) choose(v *VM, avoid id.Host) id.Host {
	best := p.find(v, avoid)
	if best != 0 {
		p.count(best, p.need(v), +1)
		p.spreads.edit(p.gen, v, func(g *SpreadGroup, gen cow.Generation, v *VM) { g.seats.Set(gen, best, v.ID) })
	}
	return best
}

func (p *placer) find(v *VM, avoid id.Host) id.Host {
	n, b := p.need(v), p.base.boundsOf(v, &p.spreads)
	var best slot
	for _, t := range p.sorted().trees {
		if !t.slot.takes(n) || !b.allowZone(t.slot.zone) {
			continue
		}
		t.visit(n.least(), func(s slot) bool {
			suits := s.host != avoid && s.load < 1e6 && b.allowHost(s.host) && p.fits(s, n) && !p.crowded(s)
			if suits && (best.host == 0 || s.before(&best)) {
				best = s
			}
			return !suits
		})
	}
	return best.host
}

// outOfBounds says why choose found no host for a VM that would have one but for its zone or its spread group. Otherwise it returns nil.
func (p *placer) outOfBounds(v *VM, avoid id.Host) *Error {
	host, name, freer := "host", v.Name, *v
	if !p.oneTenant {
		name = p.base.tenants.Get(v.Tenant).Name + "/" + name
	}
	if avoid != 0 {
		host = "other host"
	}
	if v.Zone != "" {
		host += " in zone " + v.Zone
	}
	freer.Spread = Spread{}
	switch {
	case p.find(&freer, avoid) == 0:
	case v.Spread.OverZones:
		return refuse(CodeNoCapacity, "spread_group", "VM %s needs a zone with no other VM of spread group %s, and no %s that has room for it is in one", name, v.Spread.Group, host)
	default:
		return refuse(CodeNoCapacity, "spread_group", "every %s that has room for VM %s has a VM of spread group %s already", host, name, v.Spread.Group)
	}
	freer.Zone = ""
	switch {
	case p.find(&freer, avoid) == 0:
		return nil
	case !slices.ContainsFunc(p.sorted().trees, func(t *slotTree) bool { return t.slot.zone == v.Zone }):
		return refuse(CodeNoCapacity, "zone", "no %s can take VM %s, which must be in that zone: none is live and open to new VMs", host, name)
	}
	return refuse(CodeNoCapacity, "zone", "no %s can take VM %s, which must be in that zone and needs %s", host, name, p.need(v))
}

// noRoom says why choose found no host.
func (p *placer) noRoom(v *VM, avoid id.Host) *Error {
	if p.sorted().count == 0 {
		return refuse(CodeNoCapacity, "", "no host is live and open to new VMs, so VM %s has nowhere to run", v.Name)
	}
	if v.isBounded() {
		if err := p.outOfBounds(v, avoid); err != nil {
			return err
		}
	}
	n, suitable := p.need(v), false
	var least slot
	for _, t := range p.open.trees {
		t.visit(load{}, func(s slot) bool {
			if least.host == 0 || s.before(&least) {
				least = s
			}
			suitable = suitable || s.host != avoid && s.takes(n)
			return s.host == avoid
		})
	}
	if p.fits(least, n) && p.crowded(least) {
		return refuse(CodeNoCapacity, "", "no host can take VM %s: those with room have VMs of %d tenants, which is the limit", v.Name, policy.MaxTenants)
	}
	switch {
	case suitable:
		return refuse(CodeNoCapacity, "", "no host that could take VM %s has %s free", v.Name, n)
	case n.repository:
		return refuse(CodeNoCapacity, "from_snapshot", "VM %s is made of a snapshot, and no host that could take it both starts real guests and reaches the snapshot repository", v.Name)
	case avoid != 0 && n.guest:
		return refuse(CodeNoCapacity, "", "VM %s has an image, and no other host that is open to new VMs can start a real guest", v.Name)
	case avoid != 0:
		return refuse(CodeNoCapacity, "", "no other host is open to VMs without an image, such as %s", v.Name)
	case n.guest:
		return refuse(CodeNoCapacity, "image", "VM %s has an image, and no host that is open to new VMs can start a real guest", v.Name)
	}
	return refuse(CodeNoCapacity, "image", "VM %s needs an image, since every host that is open to new VMs runs real guests", v.Name)
}

func (n need) String() string {
	if n.guest {
		return fmt.Sprintf("%d CPUs, %d MiB of memory (with QEMU's own) and %d MiB of disk (with the image)", n.CPUs, n.MemoryMiB, n.diskMiB)
	}
	return fmt.Sprintf("%d CPUs and %d MiB of memory", n.CPUs, n.MemoryMiB)
}

// placeVMs finds room for the VMs that a change creates, moves or resizes.
func (ed *editor) placeVMs() *Error {
	var leaving []*VM
	var bound, free, reseated []Diff[VM]
	for _, diff := range ed.vms.diffs {
		was, now := diff.Before, diff.After
		if !samePlace(cmp.Or(was, &noVM), cmp.Or(now, &noVM)) {
			reseated = append(reseated, diff)
		}
		if was != nil && now != nil && was.Host == now.Host && was.Size == now.Size && was.DiskMiB == now.DiskMiB {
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
	if len(bound)+len(free)+len(reseated)+len(ed.staged) == 0 {
		return nil
	}
	p := ed.base.newPlacer()
	p.oneTenant = true
	if err := p.seat(reseated); err != nil {
		return err
	}
	// A VM that may go to any zone must not take the only place of one that may not.
	slices.SortStableFunc(free, func(a, b Diff[VM]) int { return set(a.After.Zone == "") - set(b.After.Zone == "") })
	for _, v := range leaving {
		p.count(v.Host, p.need(v), -1)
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
		diff.After.Host = p.choose(diff.After, avoid)
		if diff.After.Host == 0 {
			return p.noRoom(diff.After, avoid)
		}
	}
	return ed.placeMoves(p)
}

// bind makes room for a VM on the host that it names.
func (p *placer) bind(diff Diff[VM]) *Error {
	v, n := diff.After, p.need(diff.After)
	h := p.base.hosts.Get(v.Host)
	arrives := diff.Before == nil || diff.Before.Host != v.Host
	switch {
	case h == nil:
		return noHost(v.Host)
	case (h.Cordoned || h.Revoked) && arrives:
		return refuse(CodeConflict, "host", "host %s is cordoned or revoked, and takes no new VMs", h.Name)
	case p.crowded(p.slot(h.ID)) && arrives:
		return refuse(CodeNoCapacity, "host", "host %s has VMs of %d tenants, which is the limit, and takes no new VM", h.Name, policy.MaxTenants)
	case arrives && !p.slot(h.ID).takes(n):
		return refuse(CodeConflict, "host", "host %s cannot take VM %s: %s", h.Name, v.Name, h.unsuited(n))
	case !p.hasRoom(diff, arrives):
		return refuse(CodeNoCapacity, "", "the host of VM %s has no room for %s", v.Name, n)
	}
	p.count(h.ID, n, +1)
	return nil
}

// hasRoom holds a VM that stays on its host only to the resources that it takes more of, since the host may offer less than it has given out.
func (p *placer) hasRoom(diff Diff[VM], arrives bool) bool {
	s, now := p.slot(diff.After.Host), p.need(diff.After)
	if arrives {
		return p.fits(s, now)
	}
	was, used := p.need(diff.Before), s.used.plus(p.on(s.host, now).load, 1)
	return (now.CPUs <= was.CPUs || used.CPUs <= s.capacity.CPUs) && (now.MemoryMiB <= was.MemoryMiB || used.MemoryMiB <= s.capacity.MemoryMiB) &&
		(now.diskMiB <= was.diskMiB || used.diskMiB <= s.capacity.diskMiB)
}

// unsuited says why the host does not take such a VM.
func (h *Host) unsuited(n need) string {
	switch {
	case !n.guest:
		return "it runs real guests, so the VM needs an image"
	case h.Kind == 0:
		return "its agent has yet to say whether it runs real guests"
	case h.Kind != vm.Guests:
		return fmt.Sprintf("it runs VMs of the kind %s, which boot no image", h.Kind)
	}
	return cmp.Or(h.Store.Problem, h.Store.Repository.Problem)
}
