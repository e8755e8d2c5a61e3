package kernel

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// float notes the floating address of a VM that has just been put on this host, or put again.
func (t *tenant) float(v id.Version, vm *policy.VM) error {
	if k := floatingKey | key(vm.Addr); t.fact(k)[0] != uint64(vm.Floating) {
		return t.setFact(k, uint64(vm.Floating), uint64(v))
	}
	return nil
}

// leadTo lets the program find a VM of this host by its floating address, if it has one.
func (t *tables) leadTo(owner id.Tenant, own policy.Addr) error {
	a := policy.Addr(t.tenants[owner].fact(floatingKey | key(own))[0])
	if a == 0 {
		return nil
	}
	t.floating[a] = struct{}{}
	return t.fleet.setFact(localKey|key(a), uint64(owner), uint64(own))
}

// floatingInForce lists the addresses that the program translates, and forgets those that have left.
func (t *tables) floatingInForce() (addrs []policy.Addr) {
	for a := range t.floating {
		way := t.fleet.fact(localKey | key(a))
		tenant, own := t.tenants[id.Tenant(way[0])], policy.Addr(way[1])
		if tenant == nil {
			delete(t.floating, a)
			continue
		}
		b, _ := tenant.binding(own)
		switch f := tenant.fact(floatingKey | key(own)); {
		case b.ended != 0 || b.host != tenant.host || policy.Addr(f[0]) != a:
			delete(t.floating, a)
		case max(b.since, id.Version(f[1])) <= tenant.floor:
			addrs = append(addrs, a)
		}
	}
	slices.Sort(addrs)
	return addrs
}

// announcement is what the host's routes should say.
type announcement struct {
	addrs []policy.Addr
	until time.Time
}

// announceSoon follows a change of the policy or the lease. It leaves the system calls to announce, so that no update waits for them.
func (f *Filter) announceSoon() {
	var addrs []policy.Addr
	last := f.announcement.Load()
	if f.life.tables.failed { // The stores hold more than is in force.
		addrs = last.addrs
	} else {
		addrs = f.life.tables.floatingInForce()
	}
	until := time.Unix(0, int64(f.life.state.lease-f.life.state.skew))
	if last != nil && slices.Equal(addrs, last.addrs) && (len(addrs) == 0 || until.Equal(last.until)) {
		return
	}
	f.announcement.Store(&announcement{addrs, until})
	select {
	case f.announcementDue <- struct{}{}:
	default:
	}
}

func (f *Filter) announce(ctx context.Context) {
	var routed []policy.Addr
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.announcementDue:
		}
		a := f.announcement.Load()
		// The host must forward an address to its VM before a router sends it any packet.
		if !slices.Equal(routed, a.addrs) && f.wire(f.openOutside) == nil {
			routed = a.addrs
		}
		if err := f.routes.Publish(a.addrs, a.until.Sub(boottime.Now())); err != nil {
			f.cfg.Log.Error("cannot publish the routes to floating addresses", "err", err)
		}
	}
}
