package kernel

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func TestWhatIsInTheProgramsWayIsReplaced(t *testing.T) {
	s := newSite(t)
	h := s.h1.net.host
	gate, err := h.LinkByName(gateName)
	must(t, err)
	for name, put := range map[string]func() error{
		"qdisc": func() error { return h.QdiscAdd(&netlink.Ingress{QdiscAttrs: *clsact(gate).Attrs()}) },
		"filter": func() error {
			return errors.Join(h.QdiscAdd(clsact(gate)), h.FilterAdd(&netlink.BpfFilter{
				FilterAttrs: netlink.FilterAttrs{LinkIndex: gate.Attrs().Index, Parent: netlink.HANDLE_MIN_INGRESS, Priority: 1, Protocol: unix.ETH_P_IP},
				Fd:          s.h2.instance.gateIn.FD(), Name: "other",
			}))
		},
	} {
		h = s.h1.net.host
		must(t, s.h1.wire(func() error {
			s.h1.stop()
			return errors.Join(h.QdiscDel(clsact(gate)), put())
		}))
		t.Log("another's", name)
		s.h1.restart()
		s.call(s.udp(s.neighbour), s.udp(s.world))
	}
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
