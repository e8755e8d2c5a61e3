package place

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func NoHost(h id.Host) *model.Error {
	return model.Refuse(model.CodeNotFound, "host", "there is no host %s", h)
}

func (p *Placer) Need(v *model.VM) store.Need {
	if !v.HasDisk() {
		return store.Need{Load: store.Load{Size: v.Taken()}}
	}
	base, repository := p.base.OriginOf(v).BaseFile(), v.Recovering != 0 || v.Snapshot != 0 && p.base.HasOrigin(v)
	if d := p.base.Disk(v.Disk); d != nil && d.MayHoldData() {
		base, repository = d.BaseFile(), false
	}
	return store.Need{Load: store.Load{Size: v.Taken().WithOverhead(), DiskMiB: vm.LayerRoomMiB(v.DiskMiB) + base.SizeMiB + v.Rescue.RoomMiB()}, Guest: true, Base: base, Repository: repository}
}

// on returns what a VM takes of one host. An image that is there, or that the same command brings there, needs no more room.
func (p *Placer) on(h id.Host, n store.Need) store.Need {
	if n.Base.Image != 0 && (p.base.HostEntry(h).HasBase(n.Base) || p.arriving[BaseOnHost{n.Base, h}] > 0) {
		n.DiskMiB -= n.Base.SizeMiB
	}
	return n
}

// fits reports whether the host could run such a VM, and has the room.
func (p *Placer) fits(s store.Slot, n store.Need) bool {
	used := s.Used.Plus(p.on(s.Host, n).Load, 1)
	return s.Takes(n) && used.Within(s.Capacity.Size) && (!n.Guest || used.DiskMiB <= s.Capacity.DiskMiB)
}

// Placer chooses hosts for one command, on a copy of the open hosts that shares their memory.
// It is good only until a host is stored.
type Placer struct {
	base    *store.View
	open    store.OpenHosts
	spreads store.SpreadGroups
	gen     cow.Generation // its own, so that it writes to nothing of the state's
	changed map[id.Host]*store.Slot
	// unsorted has the changes that open lacks. Most commands place one VM, and so never pay for sorting it in.
	unsorted []model.Diff[store.Slot]
	// arriving counts the VMs that have been placed, by their image and host.
	arriving map[BaseOnHost]int
	// brought has what the command has placed, by tenant and host.
	brought map[tenantOnHost]store.Share
	// OneTenant says that the command is a tenant's change.
	OneTenant bool
}

type BaseOnHost struct {
	Base model.BaseFile
	Host id.Host
}

func New(s *store.View) *Placer {
	return &Placer{base: s, open: s.OpenHosts(), spreads: s.Spreads(), gen: cow.Next(), changed: map[id.Host]*store.Slot{}, arriving: map[BaseOnHost]int{}}
}

func (p *Placer) Slot(h id.Host) store.Slot {
	if s, ok := p.changed[h]; ok {
		return *s
	}
	return store.SlotOf(&p.base.HostEntry(h).Host)
}

// Count adds a VM to a host, or with by = -1 takes it off.
func (p *Placer) Count(h id.Host, n store.Need, by int) {
	was := p.Slot(h)
	// The first VM to come brings the image, and it is the last to be taken off.
	image := BaseOnHost{n.Base, h}
	if by < 0 && p.arriving[image] > 0 {
		p.arriving[image]--
	}
	now := was.With(p.on(h, n), by)
	if by > 0 && n.Guest {
		p.arriving[image]++
	}
	p.changed[h] = &now
	if p.base.HostEntry(h).Open() {
		p.unsorted = append(p.unsorted, model.Diff[store.Slot]{Before: &was, After: &now})
	}
}

// sorted returns the open hosts, with all that has been counted.
func (p *Placer) sorted() *store.OpenHosts {
	for _, diff := range p.unsorted {
		p.open.Remove(p.gen, *diff.Before)
		p.open.Add(p.gen, *diff.After)
	}
	p.unsorted = p.unsorted[:0]
	return &p.open
}

// Crowded reports whether one more VM could take the host past its limit of tenants. Each that the operator's command has moved there may be another's.
func (p *Placer) Crowded(s store.Slot) bool {
	tenants := len(p.base.Ledger().Host(s.Host).Tenants())
	if !p.OneTenant {
		tenants += max(0, s.VMs-p.base.HostEntry(s.Host).VMs)
	}
	return tenants >= policy.MaxTenants
}

// Choose gives a VM the least loaded open host that has room and is within its bounds, or one that it is gathered on, or returns zero.
func (p *Placer) Choose(v *model.VM, avoid id.Host) id.Host {
	best := p.Find(v, avoid)
	if best != 0 {
		p.Count(best, p.Need(v), +1)
		p.bring(v, best)
		p.spreads.Edit(p.gen, v, func(g *model.SpreadGroup, gen cow.Generation, v *model.VM) { g.Seats.Set(gen, best, v.ID) })
	}
	return best
}

// withOldGuest lists the hosts on which a guest may still run on one of the VM's kept disks. The VM could not start there.
func (p *Placer) withOldGuest(v *model.VM) (hosts []id.Host) {
	if v.Disk == 0 && v.Recovering == 0 && !v.DiskLost {
		return nil
	}
	for _, d := range p.base.KeptOf(v.Tenant, v.ID) {
		if d.MayBeOccupied || d.Signs.Has(vm.Occupied) {
			hosts = append(hosts, d.Host)
		}
	}
	return hosts
}

func (p *Placer) Find(v *model.VM, avoid id.Host) id.Host {
	n, b, occupied := p.Need(v), p.base.BoundsOf(v, &p.spreads), p.withOldGuest(v)
	suits := func(s store.Slot) bool {
		return s.Host != avoid && !slices.Contains(occupied, s.Host) && s.Load < 1e6 && b.AllowHost(s.Host) && p.fits(s, n) && !p.Crowded(s)
	}
	least := p.leastLoaded(n, b.AllowZone, suits)
	if least.Host == 0 {
		return 0
	}
	return p.gather(v, n, least, b.AllowZone, suits)
}

// leastLoaded returns a slot with no host if none suits.
func (p *Placer) leastLoaded(n store.Need, inZone func(string) bool, suits func(store.Slot) bool) (best store.Slot) {
	for _, t := range p.sorted().Trees {
		if !t.Slot.Takes(n) || !inZone(t.Slot.Zone) {
			continue
		}
		t.Visit(n.Least(), func(s store.Slot) bool {
			found := suits(s)
			if found && (best.Host == 0 || s.Before(&best)) {
				best = s
			}
			return !found
		})
	}
	return best
}

// outOfBounds says why choose found no host for a VM that would have one but for its zone or its spread group. Otherwise it returns nil.
func (p *Placer) outOfBounds(v *model.VM, avoid id.Host) *model.Error {
	host, name, freer := "host", v.Name, *v
	if !p.OneTenant {
		name = p.base.TenantEntry(v.Tenant).Name + "/" + name
	}
	if avoid != 0 {
		host = "other host"
	}
	if v.Zone != "" {
		host += " in zone " + v.Zone
	}
	freer.Spread = model.Spread{}
	switch {
	case p.Find(&freer, avoid) == 0:
	case v.Spread.OverZones:
		return model.Refuse(model.CodeNoCapacity, "spread_group", "VM %s needs a zone with no other VM of spread group %s, and no %s that has room for it is in one", name, v.Spread.Group, host)
	default:
		return model.Refuse(model.CodeNoCapacity, "spread_group", "every %s that has room for VM %s has a VM of spread group %s already", host, name, v.Spread.Group)
	}
	freer.Zone = ""
	switch {
	case p.Find(&freer, avoid) == 0:
		return nil
	case !slices.ContainsFunc(p.sorted().Trees, func(t *store.SlotTree) bool { return t.Slot.Zone == v.Zone }):
		return model.Refuse(model.CodeNoCapacity, "zone", "no %s can take VM %s, which must be in that zone: none is live and open to new VMs", host, name)
	}
	return model.Refuse(model.CodeNoCapacity, "zone", "no %s can take VM %s, which must be in that zone and needs %s", host, name, p.Need(v))
}

// NoRoom says why choose found no host.
func (p *Placer) NoRoom(v *model.VM, avoid id.Host) *model.Error {
	if p.sorted().Count == 0 {
		return model.Refuse(model.CodeNoCapacity, "", "no host is live and open to new VMs, so VM %s has nowhere to run", v.Name)
	}
	if v.IsBounded() {
		if err := p.outOfBounds(v, avoid); err != nil {
			return err
		}
	}
	n, suitable := p.Need(v), false
	var least store.Slot
	for _, t := range p.open.Trees {
		t.Visit(store.Load{}, func(s store.Slot) bool {
			if least.Host == 0 || s.Before(&least) {
				least = s
			}
			suitable = suitable || s.Host != avoid && s.Takes(n)
			return s.Host == avoid
		})
	}
	if p.fits(least, n) && p.Crowded(least) {
		return model.Refuse(model.CodeNoCapacity, "", "no host can take VM %s: those with room have VMs of %d tenants, which is the limit", v.Name, policy.MaxTenants)
	}
	switch {
	case suitable && p.withOldGuest(v) != nil:
		return model.Refuse(model.CodeNoCapacity, "", "no host that could take VM %s has %s free, but for any on which its former guest may still run", v.Name, n)
	case suitable:
		return model.Refuse(model.CodeNoCapacity, "", "no host that could take VM %s has %s free", v.Name, n)
	case n.Repository:
		return model.Refuse(model.CodeNoCapacity, "from_snapshot", "VM %s is made of a snapshot, and no host that could take it both starts real guests and reaches the snapshot repository", v.Name)
	case avoid != 0 && n.Guest:
		return model.Refuse(model.CodeNoCapacity, "", "VM %s has an image, and no other host that is open to new VMs can start a real guest", v.Name)
	case avoid != 0:
		return model.Refuse(model.CodeNoCapacity, "", "no other host is open to VMs without an image, such as %s", v.Name)
	case n.Guest:
		return model.Refuse(model.CodeNoCapacity, "image", "VM %s has an image, and no host that is open to new VMs can start a real guest", v.Name)
	}
	return model.Refuse(model.CodeNoCapacity, "image", "VM %s needs an image, since every host that is open to new VMs runs real guests", v.Name)
}

// Bind makes room for a VM on the host that it names.
func (p *Placer) Bind(diff model.Diff[model.VM]) *model.Error {
	v, n := diff.After, p.Need(diff.After)
	h := p.base.HostEntry(v.Host)
	arrives := diff.Before == nil || diff.Before.Host != v.Host
	switch {
	case h == nil:
		return NoHost(v.Host)
	case (h.Cordoned || h.Revoked) && arrives:
		return model.Refuse(model.CodeConflict, "host", "host %s is cordoned or revoked, and takes no new VMs", h.Name)
	case p.Crowded(p.Slot(h.ID)) && arrives:
		return model.Refuse(model.CodeNoCapacity, "host", "host %s has VMs of %d tenants, which is the limit, and takes no new VM", h.Name, policy.MaxTenants)
	case arrives && !p.Slot(h.ID).Takes(n):
		return model.Refuse(model.CodeConflict, "host", "host %s cannot take VM %s: %s", h.Name, v.Name, store.Unsuited(&h.Host, n))
	case !p.hasRoom(diff, arrives):
		return model.Refuse(model.CodeNoCapacity, "", "the host of VM %s has no room for %s", v.Name, n)
	}
	p.Count(h.ID, n, +1)
	p.bring(v, h.ID)
	return nil
}

// hasRoom holds a VM that stays on its host only to the resources that it takes more of, since the host may offer less than it has given out.
func (p *Placer) hasRoom(diff model.Diff[model.VM], arrives bool) bool {
	s, now := p.Slot(diff.After.Host), p.Need(diff.After)
	if arrives {
		return p.fits(s, now)
	}
	was, used := p.Need(diff.Before), s.Used.Plus(p.on(s.Host, now).Load, 1)
	return (now.CPUs <= was.CPUs || used.CPUs <= s.Capacity.CPUs) && (now.MemoryMiB <= was.MemoryMiB || used.MemoryMiB <= s.Capacity.MemoryMiB) &&
		(now.DiskMiB <= was.DiskMiB || used.DiskMiB <= s.Capacity.DiskMiB)
}
