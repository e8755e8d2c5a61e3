package process

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/host/vm/vmtest"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

const guestArg = "be-a-vm"

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == guestArg {
		if err := Main(); err != nil {
			fmt.Println(err)
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type testHost struct {
	*Driver
	filter *userspace.Filter
}

func open(t *testing.T, host id.Host) (testHost, policy.Route) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	self, err := os.Executable()
	must(t, err)
	d := testHost{Driver: Open(Config{Command: []string{self, guestArg}})}
	d.filter = userspace.Serve(conn, userspace.Config{Host: host, Observe: func(x userspace.Drop) { d.Dropped(x.VM, x.Inbound, x.Reason, x.Packet) }})
	d.Plug = func(spec vm.Spec, deliver func([]byte)) Port { return d.filter.Plug(spec, deliver) }
	t.Cleanup(func() { must(t, errors.Join(d.Close(), d.filter.Close())) })
	return d, policy.Route{Host: host, Tunnel: policy.EndpointFrom(conn.LocalAddr().(*net.UDPAddr).AddrPort())}
}

func TestConformance(t *testing.T) {
	d, _ := open(t, 1)
	vmtest.Run(t, vmtest.Harness{Driver: d, Crash: func(v id.VM) { must(t, d.vms[v].cmd.Process.Kill()) }})
}

func TestStartSaysWhyItFailed(t *testing.T) {
	d, _ := open(t, 1)
	d.Command = []string{"/bin/sh", "-c", "echo out of order; exit 3"}
	if err := d.Start(t.Context(), vm.Spec{ID: 1}); err == nil || !strings.Contains(err.Error(), "out of order") {
		t.Errorf("got %v", err)
	}
	if list := d.List(); len(list) != 0 {
		t.Errorf("the driver lists %v", list)
	}
}

// The kernel closes a dead agent's sockets just as this test does.
func TestVMEndsWithItsAgent(t *testing.T) {
	d, _ := open(t, 1)
	must(t, d.Start(t.Context(), vm.Spec{ID: 1}))
	m := d.vms[1]
	must(t, m.control.Close())
	<-m.ended
	if !m.cmd.ProcessState.Success() {
		t.Errorf("it ended with %v: %s", m.cmd.ProcessState, m.console.bytes())
	}
}

var (
	client = vm.Spec{ID: 11, Tenant: 5, Addr: 0x0a000001}
	server = vm.Spec{ID: 22, Tenant: 5, Addr: 0x0a000002}
	frozen = vm.Spec{ID: 33, Tenant: 5, Addr: 0x0a000003}
)

// twoHosts runs the client on one host and the others on a second, over real sockets. All but TCP port 22 is allowed.
func twoHosts(t *testing.T) (first, second testHost) {
	first, route1 := open(t, 1)
	second, route2 := open(t, 2)
	ops := []policy.Op{
		{Kind: policy.AddRule, Group: 1, Rule: policy.Rule{Direction: policy.Egress, Proto: policy.AnyProto, Hi: 65535}},
	}
	for _, proto := range []policy.Proto{policy.TCP, policy.UDP, policy.ICMP} {
		ops = append(ops, policy.Op{Kind: policy.AddRule, Group: 1, Rule: policy.Rule{Direction: policy.Ingress, Proto: proto, Lo: 23, Hi: 65535}})
	}
	for _, s := range []vm.Spec{client, server, frozen} {
		d, host := second, id.Host(2)
		if s.ID == client.ID {
			d, host = first, 1
		}
		must(t, d.Start(t.Context(), s))
		ops = append(ops, policy.Op{Kind: policy.PutVM, VM: policy.VM{ID: s.ID, Addr: s.Addr, Host: host, Groups: []id.Group{1}}})
	}
	for _, d := range []testHost{first, second} {
		table, err := policy.LoadTable(policy.AppendChange(nil, 1, ops...), 1)
		must(t, err)
		must(t, d.filter.Apply(&policy.Update{
			Epoch: 1, To: 1, Reset: true, Routes: []policy.Route{route1, route2}, Loads: []policy.Load{{Tenant: 5, Table: table}},
		}))
		must(t, d.filter.Extend(boottime.Now().Add(time.Hour)))
	}
	return first, second
}

// awaitTrace polls, because a packet that gets no answer may still be on its way.
func awaitTrace(t *testing.T, d testHost, at id.VM, tag uint32, want vm.Answer) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(time.Millisecond) {
		got, err := d.Call(t.Context(), vm.Call{VM: at, Trace: tag})
		must(t, err)
		if diff := cmp.Diff(want, got); diff == "" {
			return
		} else if time.Since(start) > time.Minute {
			t.Fatal(diff)
		}
	}
}

func TestProbes(t *testing.T) {
	first, second := twoHosts(t)
	tag := uint32(0)
	check := func(p vm.Probe, wantSender, wantTarget vm.Answer) {
		t.Helper()
		tag++
		p.Tag, p.To = tag, server.Addr
		sender, err := first.Call(t.Context(), vm.Call{VM: client.ID, Probe: &p})
		must(t, err)
		awaitTrace(t, second, server.ID, tag, wantTarget)
		if (sender.RoundTrip > 0) != (sender.Answered > 0) {
			t.Errorf("%d answers gave a round trip of %v", sender.Answered, sender.RoundTrip)
		}
		sender.RoundTrip = 0
		if diff := cmp.Diff(wantSender, sender); diff != "" {
			t.Errorf("%+v:\n%s", p, diff)
		}
	}

	// A frozen neighbour, sent more than its backlog, holds nobody up.
	must(t, second.vms[frozen.ID].cmd.Process.Signal(syscall.SIGSTOP))
	_, err := second.Call(t.Context(), vm.Call{VM: server.ID, Probe: &vm.Probe{Tag: 999, To: frozen.Addr, Proto: policy.UDP, Port: 99, Count: 2 * linkBacklog}})
	must(t, err)

	for _, proto := range []policy.Proto{policy.TCP, policy.UDP, policy.ICMP} {
		check(vm.Probe{Proto: proto, Port: 443, Count: 20, Interval: time.Millisecond, Wait: time.Minute}, vm.Answer{Sent: 20, Answered: 20}, vm.Answer{Received: 20})
	}
	denied := vm.Probe{Tag: 998, To: server.Addr, Proto: policy.TCP, Port: 22, Count: 2}
	_, err = first.Call(t.Context(), vm.Call{VM: client.ID, Probe: &denied})
	must(t, err)
	awaitTrace(t, second, server.ID, denied.Tag, vm.Answer{Drops: []vm.Drop{{Inbound: true, Reason: policy.NoIngressRule.String(), Count: 2}}})

	must(t, second.Stop(t.Context(), server.ID))
	check(vm.Probe{Proto: policy.TCP, Port: 443, Count: 1},
		vm.Answer{Sent: 1}, vm.Answer{Drops: []vm.Drop{{Inbound: true, Reason: packet.NotRunning.String(), Count: 1}}})
	if _, err := second.Call(t.Context(), vm.Call{VM: server.ID, Probe: &vm.Probe{Count: 1}}); !errors.Is(err, vm.ErrNotRunning) {
		t.Errorf("a probe from a stopped VM gave %v", err)
	}

	log, err := first.Call(t.Context(), vm.Call{VM: client.ID, Console: true})
	must(t, err)
	if !strings.Contains(string(log.Console), "up at 10.0.0.1") {
		t.Errorf("the console has %q", log.Console)
	}
}
