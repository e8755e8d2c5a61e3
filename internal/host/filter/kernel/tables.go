package kernel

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
)

// tables is the policy in the kernel: a store for each tenant, and one for the fleet that leads to them.
type tables struct {
	state    *hostState
	outerMap *outerMap
	fleet    *store
	tenants  map[id.Tenant]*tenant
	// held has the committed head, and an empty table for each tenant, for its Check.
	held policy.Set
	// floating has every floating address that leads to a VM on this host, or will once its floor has moved.
	floating map[policy.Addr]struct{}
	// failed says that the stores hold a part of an update.
	failed bool
	// replaced has the slots that the next commit puts out of use, and added those that were filled since the last.
	replaced []uint32
	added    map[uint32]bool

	// editing guards tenants and their stores against stage.
	editing sync.Mutex

	mu       sync.Mutex
	prepared map[weak.Pointer[policy.Table]]*tenant
}

// open takes over the stores that the last commit leads to, and retires the rest of the slots.
func (t *tables) open(slots []uint32) (err error) {
	t.tenants, t.prepared = map[id.Tenant]*tenant{}, map[weak.Pointer[policy.Table]]*tenant{}
	t.floating, t.added = map[policy.Addr]struct{}{}, map[uint32]bool{}
	if t.state.commit == 0 {
		return t.apply(&policy.Update{Reset: true})
	}
	if t.fleet, err = openStore(t.outerMap, storeRef(t.state.commit&(1<<refBits-1)), t.committed()); err != nil {
		return err
	}
	inUse, head := map[uint32]bool{t.fleet.ref.slot(): true}, t.fleet.fact(headKey)
	held := &policy.Update{Reset: true, Epoch: id.Epoch(head[0]), To: id.Version(head[1])}
	for k := range t.fleet.all {
		if k.kind() == localKey && t.fleet.fact(k)[1] != 0 {
			t.floating[policy.Addr(k)] = struct{}{}
		}
		if f := t.fleet.fact(k); k.kind() == tenantKey && f[0] != 0 {
			s, err := openStore(t.outerMap, storeRef(f[0]), t.committed())
			if err != nil {
				return err
			}
			s.floor, inUse[s.ref.slot()] = id.Version(f[1]), true
			t.tenants[id.Tenant(k)] = &tenant{store: s, host: t.state.host}
			held.Loads = append(held.Loads, policy.Load{Tenant: id.Tenant(k)})
		}
	}
	t.outerMap.retire(slices.DeleteFunc(slots, func(slot uint32) bool { return inUse[slot] })...)
	return t.hold(held)
}

func (t *tables) committed() uint64 { return t.state.commit >> refBits }

func (t *tables) hold(u *policy.Update) error {
	outline := policy.Update{Epoch: u.Epoch, From: u.From, To: u.To, Reset: u.Reset, Drops: u.Drops}
	for _, l := range u.Loads {
		outline.Loads = append(outline.Loads, policy.Load{Tenant: l.Tenant, Table: policy.NewTable()})
	}
	return t.held.Apply(&outline)
}

func (t *tables) close() {
	t.letGo()
	for _, p := range t.prepared {
		p.close()
	}
}

// letGo closes the stores in force, which the kernel keeps.
func (t *tables) letGo() {
	for tenant := range t.tenants {
		t.drop(tenant)
	}
	if t.fleet != nil {
		t.replaced, t.fleet = append(t.replaced, t.fleet.close()...), nil
	}
}

func (t *tables) drop(tenant id.Tenant) {
	if old := t.tenants[tenant]; old != nil {
		t.replaced = append(t.replaced, old.close()...)
		delete(t.tenants, tenant)
	}
}

func (t *tables) apply(u *policy.Update) error {
	t.editing.Lock()
	defer t.editing.Unlock()
	if err := t.held.Check(u); err != nil {
		return err
	}
	if t.failed && !u.Reset {
		return fmt.Errorf("%w: the filter needs a snapshot after an update that failed", policy.ErrOutOfOrder)
	}
	t.failed = true
	if u.Reset {
		t.letGo()
		// Nothing leads to what an update that failed has left, and this one may need the slots.
		t.replaced = slices.DeleteFunc(t.replaced, func(slot uint32) bool { return t.added[slot] })
		t.outerMap.retire(slices.Collect(maps.Keys(t.added))...)
		clear(t.added)
		fleet, err := newStore(t.outerMap, 2*len(u.Routes), 3*len(u.Routes))
		if err != nil {
			return err
		}
		t.fleet = fleet
	}
	t.fleet.update = t.committed() + 1
	if err := errors.Join(t.editFleet(u), t.editTenants(u), t.publish(t.fleet)); err != nil {
		return fmt.Errorf("changing the kernel's tables: %w", err)
	}
	atomic.StoreUint64(&t.state.commit, t.fleet.update<<refBits|uint64(t.fleet.ref))
	t.outerMap.retire(t.replaced...)
	t.failed, t.replaced = false, nil
	clear(t.added)
	return t.hold(u)
}

func (t *tables) publish(s *store) error {
	isNew := s.ref == 0
	left, err := s.publish()
	if isNew && err == nil {
		t.added[s.ref.slot()] = true
	}
	t.replaced = append(t.replaced, left...)
	return err
}

func (t *tables) editFleet(u *policy.Update) error {
	s := t.fleet
	err := s.setFact(headKey, uint64(u.Epoch), uint64(u.To))
	if u.Reset || u.Network != nil {
		err = errors.Join(err, t.setNetwork(cmp.Or(u.Network, &policy.Network{})))
	}
	count := func(route key, by uint64) {
		add := func(k key) { err = errors.Join(err, s.setFact(k, s.fact(k)[0]+by)) }
		if tunnel := s.fact(route); tunnel[0] != 0 {
			add(tunnelAddrKey | key(tunnel[0]))
			add(tunnelPortKey | key(tunnel[1]))
			if nat := tunnel[2]; nat != 0 {
				add(tunnelAddrKey | key(nat))
			}
		}
	}
	for _, r := range u.Routes {
		k := routeKey | key(r.Host)
		count(k, ^uint64(0))
		err = errors.Join(err, s.setFact(k, uint64(r.Tunnel.Addr), uint64(r.Tunnel.Port), uint64(r.NAT)))
		count(k, 1)
	}
	return err
}

func (t *tables) setNetwork(n *policy.Network) error {
	var pools, reserved, closed, resolvers []box
	for _, p := range n.Pools {
		pools = append(pools, rangeBox(p.Addr, p.Last()))
	}
	for _, p := range policy.NotUnicastBlocks {
		reserved = append(reserved, rangeBox(p.Addr, p.Last()))
	}
	for _, a := range n.Controllers {
		reserved = append(reserved, rangeBox(a, a))
	}
	for first, last := range n.Outside.ClosedRanges {
		closed = append(closed, rangeBox(first, last))
	}
	for _, a := range n.Outside.Resolvers {
		resolvers = append(resolvers, rangeBox(a, a))
	}
	atomic.StoreUint32(&t.state.mtu, uint32(n.GuestMTU()))
	s, others := t.fleet, n.Secrets.Others
	return errors.Join(s.put(poolsKey, newTree(pools, 0)), s.put(reservedKey, newTree(reserved, 0)),
		s.put(closedKey, newTree(closed, 0)), s.put(resolversKey, newTree(resolvers, 0)),
		s.setFact(secretsKey, 1, uint64(n.Secrets.Send), uint64(others[0]), uint64(others[1]), uint64(others[2])))
}

func (t *tables) editTenants(u *policy.Update) error {
	for _, e := range u.Edits {
		if err := t.editTenant(e); err != nil {
			return err
		}
	}
	for _, tenant := range u.Drops {
		t.drop(tenant)
		if err := t.fleet.setFact(tenantKey | key(tenant)); err != nil {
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

func (t *tables) editTenant(e policy.Edit) error {
	tenant := t.tenants[e.Tenant]
	tenant.update = t.fleet.update
	err := errors.Join(tenant.edit(e.Ops, e.Floor), t.publish(tenant.store))
	settled := tenant.checkpoint()
	err = errors.Join(err, t.fleet.setFact(tenantKey|key(e.Tenant), uint64(tenant.ref), uint64(tenant.floor), settled.update, uint64(settled.version)))
	for _, a := range tenant.moved {
		if b, _ := tenant.binding(a); !b.ended() && b.host == tenant.host {
			err = errors.Join(err, t.fleet.setFact(localKey|key(a), uint64(e.Tenant)), t.leadTo(e.Tenant, a))
		}
	}
	tenant.moved = nil
	return err
}

// findLocal returns the tenant and the address of a VM that the head has on this host, or zeros.
func (t *tables) findLocal(vm id.VM) (id.Tenant, policy.Addr) {
	t.editing.Lock()
	defer t.editing.Unlock()
	if t.failed {
		return 0, 0
	}
	for k := range t.fleet.all {
		if k.kind() != localKey {
			continue
		}
		owner := id.Tenant(t.fleet.fact(k)[0])
		if tenant := t.tenants[owner]; tenant != nil {
			if b, _ := tenant.binding(policy.Addr(k)); b.vm == vm && b.host == tenant.host {
				return owner, policy.Addr(k)
			}
		}
	}
	return 0, 0
}

// prepare builds a table's store ahead of its load. If it cannot, the load says why.
func (t *tables) prepare(table *policy.Table) {
	built, err := loadTenant(t.outerMap, t.state.host, table)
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

func (t *tables) load(table *policy.Table) (*tenant, error) {
	t.mu.Lock()
	built := t.prepared[weak.Make(table)]
	delete(t.prepared, weak.Make(table))
	t.mu.Unlock()
	if built != nil {
		return built, nil
	}
	return loadTenant(t.outerMap, t.state.host, table)
}

// forgetAbandoned frees what was prepared for tables that are gone.
func (t *tables) forgetAbandoned() {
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
