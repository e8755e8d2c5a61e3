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

// noteAttached takes the addresses that the program translates. It keeps those whose tenants are away for a while, as in a slow load.
func (in *instance) noteAttached(inForce []policy.Addr) {
	maps.DeleteFunc(in.attached, func(a policy.Attachment, vm id.VM) bool {
		if in.tables.RefOf(a.Tenant) != 0 {
			return false
		}
		_, _, err := in.rooms.find(vm)
		return errors.Is(err, ebpf.ErrKeyNotExist)
	})
	for _, floating := range inForce {
		a, b := in.tables.Attachment(floating)
		in.attached[a] = b.VM
	}
}

// endFlows is flow.Room.Detach.
func (in *instance) endFlows(ended []policy.Attachment) error {
	for _, a := range ended {
		header, slot, err := in.rooms.find(in.attached[a])
		if err == nil {
			err = in.rooms.sweeper.DropFlows(slot, header.VM)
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
	_, inForce := in.tables.FloatingHere()
	in.noteAttached(inForce)
	attached := slices.Collect(maps.Values(in.attached))
	for _, r := range in.rooms.byVM {
		if !slices.Contains(attached, r.VM) {
			err = errors.Join(err, in.rooms.sweeper.DropFlows(r.slot, r.VM))
		}
	}
	return err
}

// routeFloating comes before an address is in force: the host would drop both the packets that leave from it, as forged, and their answers.
func (f *Filter) routeFloating(addrs []policy.Addr) {
	in := f.instance
	reroute := func() error { return f.gateRoutes.SetFloating(addrs, in.mtu()) }
	if err := in.nat.SetMoving(in.tables.Moving(addrs), reroute); err != nil {
		f.cfg.Log.Warn("a floating address's route is wrong until the next repair", "err", err)
	}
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
	if f.instance.tables.Failed { // The stores hold more than is in force.
		addrs = last.addrs
	} else {
		var all []policy.Addr
		all, addrs = f.instance.tables.FloatingHere()
		f.routeFloating(all)
		f.instance.noteAttached(addrs)
		addrs = f.followSeconded(addrs)
		f.instance.nat.FollowFleet(f.instance.tables.Holders(f.cfg.NAT.Addr))
	}
	until := time.Unix(0, int64(f.instance.state.Lease-f.instance.state.Skew))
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
