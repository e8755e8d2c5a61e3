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
// So a change gets a glance at the devices that all VMs share at once, and a look at everything with the next survey.
const (
	betweenGlances = 100 * time.Millisecond
	surveyEvery    = 800 * time.Millisecond
)

// watch repairs what others remove.
func (f *Filter) watch(ctx context.Context) {
	surveys := time.NewTicker(surveyEvery)
	defer surveys.Stop()
	var changed bool
	var failed error
	do := func(work func() error) {
		if failed = f.wire(work); failed != nil {
			f.cfg.Log.Error("cannot repair the kernel filter", "err", failed)
		}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.net.Changed:
			changed = true
			if failed == nil && (!f.sharedDevicesWork() || f.net.RoutingChanged()) {
				do(f.look)
			}
			_ = pause.For(ctx, betweenGlances) // The loop sees an end.
		case <-surveys.C:
			if changed || failed != nil || f.portsAwaitPolicy.Load() {
				do(f.look)
			} else {
				do(f.survey)
			}
			changed = false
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
	return errors.Join(f.net.Connect(d, in.program, in.mtu()), f.repairPorts(), f.openOutside(d.Gate), f.routeVMs(), f.survey())
}

// survey attends to what changes with no word from the kernel: pins, settings, sockets, counters and the time.
func (f *Filter) survey() error {
	in := f.instance
	in.tables.ForgetAbandoned()
	err := errors.Join(f.net.Pin(), in.rooms.deal())
	if f.gateRoutes.Outdated(f.routedAddrs(), in.mtu()) {
		err = errors.Join(err, f.net.Fit(in.mtu()), f.routeVMs())
	}
	faults, natErr := f.uplinks.Survey(in.nat, f.net)
	refused, countErr := f.net.Rules.FirewallFaults()
	f.faults.Store(new(append(faults, refused...)))
	return errors.Join(err, natErr, countErr)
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
	return errors.Join(f.net.Rules.Repair(), f.uplinks.Repair(f.instance.nat, f.net, n, gate), f.net.Forward(n, f.uplinks.Known, len(f.instance.rooms.byVM)))
}

// routeVMs leads each address that is or stands for a VM of this host to the gate, and no other.
func (f *Filter) routeVMs() error { return f.gateRoutes.Repair(f.routedAddrs(), f.instance.mtu()) }

func (f *Filter) routedAddrs() (addrs []policy.Addr) {
	if !f.uplinks.Shared && !f.instance.nat.Disputed() {
		addrs = append(addrs, f.cfg.NAT.Addr)
	}
	for _, r := range f.instance.rooms.byVM {
		if r.Ranged == 0 { // The host may need its route to an address that a tenant has chosen.
			addrs = append(addrs, r.Addr)
		}
	}
	return addrs
}

func (f *Filter) forgetRested(ctx context.Context) {
	for pause.For(ctx, time.Minute) == nil {
		f.view(func(in *instance) {
			if err := errors.Join(in.nat.ForgetRested(ctx, in.rooms.sweeper), f.reviewPortUsers(ctx)); err != nil && ctx.Err() == nil {
				f.cfg.Log.Error("cannot forget the ports of ended flows", "err", err)
			}
		})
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
