package kernel

import (
	"context"
	"errors"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/node/pause"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
)

// A repair must be done within a second, and may take the kernel a good part of that while VMs come and go.
// So the devices that all VMs share are glanced at several times in one, and a look at everything does not wait for the last one's end.
const (
	glanceEvery    = 100 * time.Millisecond
	glancesPerLook = 8
)

// watch repairs what others remove.
func (f *Filter) watch(ctx context.Context) {
	glances := time.NewTicker(glanceEvery)
	defer glances.Stop()
	var failed error
	for looked := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-glances.C:
		}
		if time.Since(looked) < glancesPerLook*glanceEvery && (failed != nil || f.sharedDevicesWork() && !f.net.RoutingChanged()) {
			continue
		}
		looked = time.Now()
		if failed = f.wire(f.look); failed != nil {
			f.cfg.Log.Error("cannot repair the kernel filter", "err", failed)
		}
	}
}

func (f *Filter) sharedDevicesWork() bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.instance == nil || f.net.Works(f.instance.program, f.instance.nat.GateOut)
}

// look repairs everything. An instance whose maps are gone is not mended: State replaces it.
func (f *Filter) look() error {
	f.instance.tables.ForgetAbandoned()
	if !f.instance.pinned() {
		return nil
	}
	return f.repair()
}

// repair makes whatever is missing of the devices. No record and no policy is lost with them.
func (f *Filter) repair() error {
	in := f.instance
	d, err := f.net.MakeShared()
	if err != nil {
		return err
	}
	in.state.TunnelAddr, in.state.TunnelDevice, in.state.OutsideDevice = policy.AddrFrom(f.cfg.Tunnel.Addr()), uint32(d.Tunnel.Attrs().Index), uint32(d.Outside.Attrs().Index)
	// The switch comes before the gate. A replaced instance then opens no more flows by the time that its ports are put to rest.
	return errors.Join(f.net.Connect(d, in.program, in.mtu()), f.repairPorts(), f.openOutside(d.Gate), f.routeVMs())
}

// openOutside has the host forward between the outside and the gate, and masquerade. Losing any of this stops only the traffic with the outside.
func (f *Filter) openOutside(gate netlink.Link) error {
	// An earlier release's rules are a sign that its flows are left, so they stay until the gate is taken.
	if err := f.instance.nat.TakeGate(f.net, gate); err != nil {
		return err
	}
	n, err := device.ReadHostNetwork(f.net.Host)
	if err != nil {
		return err
	}
	rulesErr := f.net.Rules.Repair()
	faults, err := f.uplinks.Repair(f.instance.nat, f.net, n, gate)
	refused, countErr := f.net.Rules.FirewallFaults()
	f.faults.Store(new(append(faults, refused...)))
	return errors.Join(rulesErr, err, countErr, f.net.Forward(n, f.uplinks.Known, len(f.instance.rooms.byVM)))
}

// routeVMs leads each address that is or stands for a VM of this host to the gate, and no other.
func (f *Filter) routeVMs() error {
	var addrs []policy.Addr
	if !f.uplinks.Shared && !f.instance.nat.Disputed() {
		addrs = append(addrs, f.cfg.NAT.Addr)
	}
	for _, r := range f.instance.rooms.byVM {
		addrs = append(addrs, r.Addr)
	}
	return f.gateRoutes.Repair(addrs, f.instance.mtu())
}

func (f *Filter) forgetRested(ctx context.Context) {
	for pause.For(ctx, time.Minute) == nil {
		f.mu.RLock()
		if f.instance != nil {
			if err := errors.Join(f.instance.nat.ForgetRested(ctx, f.instance.rooms.sweeper), f.reviewPortUsers(ctx)); err != nil && ctx.Err() == nil {
				f.cfg.Log.Error("cannot forget the ports of ended flows", "err", err)
			}
		}
		f.mu.RUnlock()
	}
}

// reviewPortUsers frees, for the next boot, the private ports that their last tenants have left. The caller holds mu.
func (f *Filter) reviewPortUsers(ctx context.Context) error {
	table := f.instance.nat
	f.wiring.Lock()
	due := table.Dealer.BeginReview()
	f.wiring.Unlock()
	if !due {
		return nil
	}
	found, err := table.FindUsers(ctx)
	if err != nil {
		return err
	}
	f.wiring.Lock()
	defer f.wiring.Unlock()
	table.Dealer.EndReview(found)
	return nil
}
