package kernel

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cilium/ebpf"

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

// floatingHere lists the addresses of this host's VMs at the head, and those of them that the program translates. It forgets those that have left.
func (t *tables) floatingHere() (all, inForce []policy.Addr) {
	for a := range t.floating {
		way := t.fleet.fact(localKey | key(a))
		tenant, own := t.tenants[id.Tenant(way[0])], policy.Addr(way[1])
		if tenant == nil {
			delete(t.floating, a)
			continue
		}
		b, _ := tenant.binding(own)
		switch f := tenant.fact(floatingKey | key(own)); {
		case b.ended() || b.host != tenant.host || policy.Addr(f[0]) != a:
			delete(t.floating, a)
		case max(b.since, id.Version(f[1])) <= tenant.floor:
			inForce = append(inForce, a)
		}
	}
	slices.Sort(inForce)
	return slices.Sorted(maps.Keys(t.floating)), inForce
}

// noteAttached takes the addresses that the program translates. It keeps those whose tenants are away for a while, as in a slow load.
func (in *instance) noteAttached(inForce []policy.Addr) {
	maps.DeleteFunc(in.attached, func(a policy.Attachment, vm id.VM) bool {
		if in.tables.tenants[a.Tenant] != nil {
			return false
		}
		_, _, err := in.rooms.find(vm)
		return errors.Is(err, ebpf.ErrKeyNotExist)
	})
	for _, floating := range inForce {
		way := in.tables.fleet.fact(localKey | key(floating))
		a := policy.Attachment{Tenant: id.Tenant(way[0]), Own: policy.Addr(way[1]), Floating: floating}
		b, _ := in.tables.tenants[a.Tenant].binding(a.Own)
		in.attached[a] = b.vm
	}
}

// endFlows is flow.Room.Detach.
func (in *instance) endFlows(ended []policy.Attachment) error {
	for _, a := range ended {
		header, slot, err := in.rooms.find(in.attached[a])
		if err == nil {
			err = in.rooms.sweeper.dropFlows(room{header.identity, slot})
		}
		// A room that has gone meanwhile has taken its flows.
		if _, _, gone := in.rooms.find(in.attached[a]); err != nil && !errors.Is(gone, ebpf.ErrKeyNotExist) {
			return fmt.Errorf("ending the flows of %s: %w", a.Floating, err)
		}
	}
	return nil
}

// endFlowsInDoubt is for a new agent, and ends the floating flows of each VM that has no such address in force.
// Only the last agent knew the attachments of a tenant that is away.
func (in *instance) endFlowsInDoubt() (err error) {
	_, inForce := in.tables.floatingHere()
	in.noteAttached(inForce)
	attached := slices.Collect(maps.Values(in.attached))
	for _, r := range in.rooms.byVM {
		if !slices.Contains(attached, r.vm) {
			err = errors.Join(err, in.rooms.sweeper.dropFlows(r))
		}
	}
	return err
}

// announcement is what the host's routes should say.
type announcement struct {
	addrs []policy.Addr
	until time.Time
}

// announceSoon follows a change of the policy or the lease. It leaves the routing daemon's table to announce, so that no update waits for that.
func (f *Filter) announceSoon() {
	var addrs []policy.Addr
	last := f.announcement.Load()
	if f.instance.tables.failed { // The stores hold more than is in force.
		addrs = last.addrs
	} else {
		var all []policy.Addr
		all, addrs = f.instance.tables.floatingHere()
		f.forward(all)
		f.instance.noteAttached(addrs)
	}
	until := time.Unix(0, int64(f.instance.state.lease-f.instance.state.skew))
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
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.announcementDue:
		}
		a := f.announcement.Load()
		if err := f.routes.Publish(a.addrs, a.until.Sub(boottime.Now())); err != nil {
			f.cfg.Log.Error("cannot publish the routes to floating addresses", "err", err)
		}
	}
}
