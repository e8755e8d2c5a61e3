// Package store writes a host's policy into memory that the kernel's program reads. An update only appends, and takes effect with one write.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/outermap"
)

// Tables is the policy in the kernel: a store for each tenant, and one for the fleet that leads to them.
type Tables struct {
	state    *layout.HostState
	outerMap *outermap.Map
	fleet    *store
	tenants  map[id.Tenant]*tenant
	// Held has the committed head, and an empty table for each tenant, for its Check.
	Held policy.Set
	// floating has every floating address that leads to a VM on this host, or will once its floor has moved.
	floating map[policy.Addr]struct{}
	// BeforeCommit, unless it is nil, is told the floating addresses that the update leaves this host's VMs.
	BeforeCommit          func(floating []policy.Addr)
	expiry, expiryInForce policy.Expiry
	// Failed says that the stores hold a part of an update.
	Failed bool
	// replaced has the slots that the next commit puts out of use, and added those that were filled since the last.
	replaced []uint32
	added    map[uint32]bool

	// editing guards tenants against Stage and other readers.
	editing sync.Mutex

	mu       sync.Mutex
	prepared map[weak.Pointer[policy.Table]]*tenant
}

// Open takes over the stores that the last commit leads to, and retires the rest of the outer map's filled slots.
func Open(state *layout.HostState, stores *outermap.Map, filled []uint32) (*Tables, error) {
	t := &Tables{
		state: state, outerMap: stores, tenants: map[id.Tenant]*tenant{}, prepared: map[weak.Pointer[policy.Table]]*tenant{},
		floating: map[policy.Addr]struct{}{}, added: map[uint32]bool{},
	}
	if err := t.open(filled); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

func (t *Tables) open(slots []uint32) (err error) {
	if t.state.Commit == 0 {
		return t.Apply(&policy.Update{Reset: true})
	}
	if t.fleet, err = openStore(t.outerMap, layout.StoreRef(t.state.Commit&(1<<layout.RefBits-1)), t.committed()); err != nil {
		return err
	}
	inUse, head := map[uint32]bool{t.fleet.ref.Slot(): true}, t.fleet.fact(layout.HeadKey)
	t.expiry.Last = policy.Time(t.fleet.fact(layout.ExpiredKey)[0])
	held := &policy.Update{Reset: true, Epoch: id.Epoch(head[0]), To: id.Version(head[1])}
	for k := range t.fleet.all {
		if k.Kind() == layout.LocalKey && t.fleet.fact(k)[1] != 0 {
			t.floating[policy.Addr(k)] = struct{}{}
		}
		if k.Kind() == layout.BehindKey && t.fleet.fact(k)[0] != 0 {
			held.Behind = append(held.Behind, policy.Lag{Tenant: id.Tenant(k), Head: id.Version(t.fleet.fact(k)[1])})
		}
		if f := t.fleet.fact(k); k.Kind() == layout.TenantKey && f[0] != 0 {
			s, err := openStore(t.outerMap, layout.StoreRef(f[0]), t.committed())
			if err != nil {
				return err
			}
			s.floor, inUse[s.ref.Slot()] = id.Version(f[1]), true
			t.tenants[id.Tenant(k)] = &tenant{store: s, host: t.state.Host, deadlines: s.savedDeadlines()}
			t.noteDeadlines(t.tenants[id.Tenant(k)])
			held.Loads = append(held.Loads, policy.Load{Tenant: id.Tenant(k)})
		}
	}
	t.outerMap.Retire(slices.DeleteFunc(slots, func(slot uint32) bool { return inUse[slot] })...)
	slices.SortFunc(held.Behind, func(a, b policy.Lag) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return t.hold(held)
}

func (t *Tables) committed() uint64 { return t.state.Commit >> layout.RefBits }

func (t *Tables) hold(u *policy.Update) error {
	outline := policy.Update{Epoch: u.Epoch, From: u.From, To: u.To, Reset: u.Reset, Drops: u.Drops, Behind: u.Behind}
	for _, l := range u.Loads {
		outline.Loads = append(outline.Loads, policy.Load{Tenant: l.Tenant, Table: policy.NewTable()})
	}
	return t.Held.Apply(&outline)
}

// Close leaves the policy in force to the kernel.
func (t *Tables) Close() {
	t.letGo()
	for _, p := range t.prepared {
		p.close()
	}
}

// letGo closes the stores in force, which the kernel keeps.
func (t *Tables) letGo() {
	for tenant := range t.tenants {
		t.drop(tenant)
	}
	if t.fleet != nil {
		t.replaced, t.fleet = append(t.replaced, t.fleet.close()...), nil
	}
}

func (t *Tables) drop(tenant id.Tenant) {
	if old := t.tenants[tenant]; old != nil {
		t.replaced = append(t.replaced, old.close()...)
		delete(t.tenants, tenant)
	}
}

// Apply makes the whole update, or leaves the last one in force.
func (t *Tables) Apply(u *policy.Update) error {
	t.editing.Lock()
	defer t.editing.Unlock()
	if err := t.Held.Check(u); err != nil {
		return err
	}
	if t.Failed && !u.Reset {
		return fmt.Errorf("%w: the filter needs a snapshot after an update that failed", policy.ErrOutOfOrder)
	}
	t.expiryInForce, t.Failed = t.Expiry(), true
	if u.Reset {
		t.letGo()
		// Nothing leads to what an update that failed has left, and this one may need the slots.
		t.replaced = slices.DeleteFunc(t.replaced, func(slot uint32) bool { return t.added[slot] })
		t.outerMap.Retire(slices.Collect(maps.Keys(t.added))...)
		clear(t.added)
		fleet, err := newStore(t.outerMap, 2*len(u.Routes), 3*len(u.Routes))
		if err != nil {
			return err
		}
		t.fleet, t.expiry.Last = fleet, 0
	}
	if err := errors.Join(t.Write(u), t.publish(t.fleet)); err != nil {
		return fmt.Errorf("changing the kernel's tables: %w", err)
	}
	if t.BeforeCommit != nil {
		all, _ := t.FloatingHere()
		t.BeforeCommit(all)
	}
	atomic.StoreUint64(&t.state.Commit, t.fleet.update<<layout.RefBits|uint64(t.fleet.ref))
	t.outerMap.Retire(t.replaced...)
	t.Failed, t.replaced = false, nil
	clear(t.added)
	return t.hold(u)
}

// Write is the part of apply that comes before the commit, and so has no effect on packets.
func (t *Tables) Write(u *policy.Update) error {
	t.fleet.update = t.committed() + 1
	was := t.expiry.Next
	return errors.Join(t.editFleet(u), t.noteBehind(u.Behind), t.editTenants(u), t.expire(u, was))
}

// Holders says whether this host's route has an address, as its tunnel's or its NAT address, and whether another's has.
// rests says that this filter has taken it over from another host.
func (t *Tables) Holders(a policy.Addr) (own, others, rests bool) {
	routes, route := t.fleet.fact(layout.TunnelAddrKey | layout.Key(a))[0], t.fleet.fact(layout.RouteKey|layout.Key(t.state.Host))
	if route[0] == uint64(a) || route[2] == uint64(a) {
		return true, routes > 1, route[3] == uint64(policy.Tag(t.state.Token))
	}
	return false, routes > 0, false
}

// RefOf is zero for a tenant that has no store.
func (t *Tables) RefOf(tenant id.Tenant) layout.StoreRef {
	if held := t.tenants[tenant]; held != nil {
		return held.ref
	}
	return 0
}

func (t *Tables) publish(s *store) error {
	isNew := s.ref == 0
	left, err := s.publish()
	if isNew && err == nil {
		t.added[s.ref.Slot()] = true
	}
	t.replaced = append(t.replaced, left...)
	return err
}

func (t *Tables) editFleet(u *policy.Update) error {
	s := t.fleet
	err := s.setFact(layout.HeadKey, uint64(u.Epoch), uint64(u.To))
	if u.Reset || u.Network != nil {
		err = errors.Join(err, t.setNetwork(cmp.Or(u.Network, &policy.Network{})))
	}
	count := func(route layout.Key, by uint64) {
		add := func(k layout.Key, asNAT uint64) {
			err = errors.Join(err, s.setFact(k, s.fact(k)[0]+by, s.fact(k)[1]+asNAT))
		}
		if tunnel := s.fact(route); tunnel[0] != 0 {
			add(layout.TunnelPortKey|layout.Key(tunnel[1]), 0)
			if nat := tunnel[2]; nat != 0 {
				add(layout.TunnelAddrKey|layout.Key(tunnel[0]), 0)
				add(layout.TunnelAddrKey|layout.Key(nat), by)
			} else {
				add(layout.TunnelAddrKey|layout.Key(tunnel[0]), by)
			}
		}
	}
	for _, r := range slices.Concat(t.droppedRoutes(u), u.Routes) {
		k := layout.RouteKey | layout.Key(r.Host)
		count(k, ^uint64(0))
		err = errors.Join(err, s.setFact(k, uint64(r.Tunnel.Addr), uint64(r.Tunnel.Port), uint64(r.NAT), uint64(r.RestsFor)))
		count(k, 1)
	}
	return err
}

// droppedRoutes returns a removal for each route that an update replaces with none.
func (t *Tables) droppedRoutes(u *policy.Update) (removals []policy.Route) {
	if !u.AllRoutes {
		return nil
	}
	kept := make(map[id.Host]bool, len(u.Routes))
	for _, r := range u.Routes {
		kept[r.Host] = true
	}
	for k := range t.fleet.all {
		if k.Kind() == layout.RouteKey && !kept[id.Host(k)] {
			removals = append(removals, policy.Route{Host: id.Host(k)})
		}
	}
	return removals
}

// noteBehind replaces the list of tenants that are behind the head. Only the next agent reads it.
func (t *Tables) noteBehind(behind policy.Lags) (err error) {
	for _, was := range t.Held.Behind {
		if behind.HeadOf(was.Tenant, id.Forever) == id.Forever {
			err = errors.Join(err, t.fleet.setFact(layout.BehindKey|layout.Key(was.Tenant)))
		}
	}
	for _, l := range behind {
		key := layout.BehindKey | layout.Key(l.Tenant)
		if was := t.fleet.fact(key); was[0] == 0 || was[1] != uint64(l.Head) {
			err = errors.Join(err, t.fleet.setFact(key, 1, uint64(l.Head)))
		}
	}
	return err
}

func (t *Tables) setNetwork(n *policy.Network) error {
	var pools, floating, reserved, closed, resolvers []layout.Box
	for _, p := range n.Pools {
		if slices.Contains(n.Floating, p) {
			floating = append(floating, rangeBox(p.Addr, p.Last()))
		} else {
			pools = append(pools, rangeBox(p.Addr, p.Last()))
		}
	}
	for _, p := range policy.NotUnicastBlocks {
		reserved = append(reserved, rangeBox(p.Addr, p.Last()))
	}
	for _, a := range slices.Concat(n.Controllers, n.Expected, n.Leaving) {
		reserved = append(reserved, rangeBox(a, a))
	}
	for first, last := range n.Outside.ClosedRanges {
		closed = append(closed, rangeBox(first, last))
	}
	for _, a := range n.Outside.Resolvers {
		resolvers = append(resolvers, rangeBox(a, a))
	}
	atomic.StoreUint32(&t.state.MTU, uint32(n.GuestMTU()))
	s, others := t.fleet, n.Secrets.Others
	return errors.Join(s.put(layout.PoolsKey, appendWindow(nil, pools, 0)), s.put(layout.ReservedKey, appendWindow(nil, reserved, 0)),
		s.put(layout.FloatingPoolsKey, appendWindow(nil, floating, 0)), s.setFact(layout.KnownNATKey, uint64(n.KnownNAT)),
		s.put(layout.ClosedKey, appendWindow(nil, closed, 0)), s.put(layout.ResolversKey, appendWindow(nil, resolvers, 0)),
		s.setFact(layout.SecretsKey, 1, uint64(n.Secrets.Send), uint64(others[0]), uint64(others[1]), uint64(others[2])))
}

func (t *Tables) editTenants(u *policy.Update) error {
	for _, e := range u.Edits {
		if err := t.editTenant(e); err != nil {
			return err
		}
	}
	for _, tenant := range u.Drops {
		t.drop(tenant)
		if err := t.fleet.setFact(layout.TenantKey | layout.Key(tenant)); err != nil {
			return err
		}
	}
	for _, l := range u.Loads {
		loaded, err := t.load(l.Table)
		if err != nil {
			return err
		}
		t.drop(l.Tenant)
		t.tenants[l.Tenant] = loaded
		if err := t.editTenant(policy.Edit{Tenant: l.Tenant, Floor: l.Floor, Ops: l.Ops}); err != nil {
			return err
		}
	}
	return nil
}

func (t *Tables) editTenant(e policy.Edit) error {
	tenant := t.tenants[e.Tenant]
	tenant.writing.Lock()
	defer tenant.writing.Unlock()
	tenant.update = t.fleet.update
	err := errors.Join(tenant.edit(e.Ops, e.Floor), t.publish(tenant.store))
	settled := tenant.checkpoint()
	err = errors.Join(err, t.fleet.setFact(layout.TenantKey|layout.Key(e.Tenant), uint64(tenant.ref), uint64(tenant.floor), settled.Update, uint64(settled.Version),
		tenant.fact(layout.BlockKindsKey)[0], tenant.fact(layout.EntryKindsKey)[0]))
	t.noteDeadlines(tenant)
	for _, a := range tenant.moved {
		if b, _ := tenant.binding(a); b.On(tenant.host) {
			if !tenant.hasRange(a) { // Otherwise the address may be another tenant's too.
				err = errors.Join(err, t.fleet.setFact(layout.LocalKey|layout.Key(a), uint64(e.Tenant)))
			}
			err = errors.Join(err, t.leadTo(e.Tenant, a))
		}
	}
	tenant.moved = nil
	return err
}

// FindLocal returns the tenant and the address of a VM that the head has on this host, or zeros.
func (t *Tables) FindLocal(vm id.VM) (id.Tenant, policy.Addr) {
	t.editing.Lock()
	defer t.editing.Unlock()
	if t.Failed {
		return 0, 0
	}
	for k := range t.fleet.all {
		if k.Kind() != layout.LocalKey {
			continue
		}
		owner := id.Tenant(t.fleet.fact(k)[0])
		if tenant := t.tenants[owner]; tenant != nil {
			if b, _ := tenant.binding(policy.Addr(k)); b.VM == vm && b.Host == tenant.host {
				return owner, policy.Addr(k)
			}
		}
	}
	return 0, 0
}

// Prepare builds a table's store ahead of its load. If it cannot, the load says why.
func (t *Tables) Prepare(table *policy.Table) {
	built, err := loadTenant(t.outerMap, t.state.Host, table)
	if err != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if old := t.prepared[weak.Make(table)]; old != nil {
		old.close()
	}
	t.prepared[weak.Make(table)] = built
}

func (t *Tables) load(table *policy.Table) (*tenant, error) {
	t.mu.Lock()
	built := t.prepared[weak.Make(table)]
	delete(t.prepared, weak.Make(table))
	t.mu.Unlock()
	if built != nil {
		return built, nil
	}
	return loadTenant(t.outerMap, t.state.Host, table)
}

// ForgetAbandoned frees what was prepared for tables that are gone.
func (t *Tables) ForgetAbandoned() {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.prepared, func(table weak.Pointer[policy.Table], built *tenant) bool {
		abandoned := table.Value() == nil
		if abandoned {
			built.close()
		}
		return abandoned
	})
}
