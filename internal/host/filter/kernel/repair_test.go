package kernel

import (
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

func TestWhatIsInTheProgramsWayIsReplaced(t *testing.T) {
	s := newSite(t)
	h := s.h1.net.Host
	gate, err := h.LinkByName(device.GateName)
	must(t, err)
	for name, put := range map[string]func() error{
		"qdisc": func() error { return h.QdiscAdd(&netlink.Ingress{QdiscAttrs: *clsact(gate).Attrs()}) },
		"filter": func() error {
			return errors.Join(h.QdiscAdd(clsact(gate)), h.FilterAdd(&netlink.BpfFilter{
				FilterAttrs: netlink.FilterAttrs{LinkIndex: gate.Attrs().Index, Parent: netlink.HANDLE_MIN_INGRESS, Priority: 1, Protocol: unix.ETH_P_IP},
				Fd:          s.h2.instance.nat.GateIn.FD(), Name: "other",
			}))
		},
	} {
		h = s.h1.net.Host
		must(t, s.h1.wire(func() error {
			s.h1.stop()
			return errors.Join(h.QdiscDel(clsact(gate)), put())
		}))
		t.Log("another's", name)
		s.h1.restart()
		s.call(s.udp(s.neighbour), s.udp(s.world))
	}
}

func TestARenamedGateIsReplaced(t *testing.T) {
	s := newSite(t)
	client, server := s.connect(s.neighbour, s.world)
	must(t, s.h1.wire(func() error {
		h := s.h1.net.Host
		gate, err := h.LinkByName(device.GateName)
		must(t, err)
		return errors.Join(h.LinkSetDown(gate), h.LinkSetName(gate, "other"), s.h1.look())
	}))
	must(t, download(client, server))
}

func TestAnAgentStartsBesideASwitchThatHasLostItsPin(t *testing.T) {
	s := newSite(t)
	pin := filepath.Join(s.h1.net.Dir, device.SwitchFile)
	old, err := namespace.Pinned(pin) // which keeps it alive, as a guest's tap does
	must(t, errors.Join(err, s.h1.Close(), unix.Unmount(pin, unix.MNT_DETACH), unix.Unmount(filepath.Join(s.h1.net.Dir, device.MapsDir), unix.MNT_DETACH)))
	defer old.Close()
	s.h1.open()
	s.load(s.h1)
	s.near.Net = stackVM(t, s.h1.Filter, siteVMs[0])
	for _, to := range []machine{s.far, s.world} {
		must(t, download(s.connect(s.near, to)))
	}
}

func TestAGlanceSeesASharedDeviceGo(t *testing.T) {
	t.Parallel()
	h := newTestNetwork(t, nil).addHost(1)
	must(t, h.wire(func() error {
		for _, name := range []string{device.TunnelName, device.OutsideName, device.PlainInName} {
			before := h.sharedDevicesWork()
			must(t, h.net.Net.Do(func() error { return namespace.DeleteDevice(name) }))
			if !before || h.sharedDevicesWork() {
				t.Errorf("a glance does not tell whether %s is there", name)
			}
			must(t, h.look())
		}
		return nil
	}))
}

func TestARepairWaitsForOneVMsWorkAtMost(t *testing.T) {
	t.Parallel()
	const queued = 100
	h := newTestNetwork(t, nil).addHost(1)
	var done atomic.Int32
	var work, arrived sync.WaitGroup
	must(t, h.wire(func() error {
		for range queued {
			arrived.Add(1)
			work.Go(func() {
				arrived.Done()
				_ = h.wireVM(func() error {
					time.Sleep(10 * time.Millisecond)
					done.Add(1)
					return nil
				})
			})
		}
		arrived.Wait()
		return nil
	}))
	for done.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	before := done.Load()
	must(t, h.wire(func() error {
		if waited := done.Load() - before; waited > queued/2 {
			t.Errorf("the repair waited for %d VMs", waited)
		}
		return nil
	}))
	work.Wait()
}
