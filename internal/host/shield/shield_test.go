package shield

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
	"github.com/palisade-cloud/palisade/internal/node/reachable"
)

func TestMain(m *testing.M) { namespacetest.Main(m) }

// A site is a machine with a shield, and a router that stands for everybody else. Its packets have the highest TTL that a VM's can.
type site struct {
	*testing.T
	hub     *namespace.Hub
	machine *namespace.Net
	own     []policy.Addr
	keeper  *reachable.Keeper
	shield  Shield
}

var enrolled, stranger, office = namespace.MachineAddr(0), namespace.HubAddr(7), namespace.HubAddr(8)

func (s *site) ok(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) try(in *namespace.Net, line string) error {
	words := strings.Fields(line)
	return in.Do(func() error { return exec.CommandContext(s.Context(), words[0], words[1:]...).Run() })
}

func newSite(t *testing.T) *site {
	namespacetest.Needs(t, "ip", "nft", "ping")
	t.Parallel()
	file := filepath.Join(t.TempDir(), reachable.File)
	s := &site{T: t, own: []policy.Addr{policy.AddrFrom(enrolled)}}
	s.keeper = reachable.OpenOnHost(file, "first", enrolled, s.own, slog.Default())
	s.shield = Shield{Files: []string{file}, Boot: "first", Management: []netip.Prefix{netip.PrefixFrom(office, 32)}}
	router, err := namespace.New()
	s.ok(err)
	s.hub, err = namespace.NewHub(router)
	s.ok(err)
	s.machine, err = s.hub.Add(enrolled)
	s.ok(err)
	t.Cleanup(func() { s.shield.Close(); router.Close(); s.machine.Close() })
	s.ok(s.try(router, "ip route add default via "+enrolled.String()))
	s.sendWithTTL(policy.MaxOutsideTTL)
	s.hear(nil)
	return s
}

func (s *site) sendWithTTL(ttl int) {
	s.ok(s.hub.Do(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_default_ttl", []byte(strconv.Itoa(ttl)), 0) }))
}

func (s *site) hear(barred []policy.Addr) {
	s.keeper.Follow(policy.AddressView{Own: s.own, Recorded: barred}, s.own)
	s.ok(s.machine.Do(s.shield.Refresh))
}

func (s *site) gain(text, options string) netip.Addr {
	a := netip.MustParseAddr(text)
	s.ok(s.try(s.machine, "ip address add "+text+"/32 dev "+namespace.Uplink+" "+options))
	s.own = append(s.own, policy.AddrFrom(a))
	slices.Sort(s.own)
	return a
}

// calls reports whether TCP, a long datagram and a ping are answered. They must agree.
func (s *site) calls(from *namespace.Net, as netip.Addr, to *namespace.Net, at netip.Addr) bool {
	s.Helper()
	var listener net.Listener
	var server, client *net.UDPConn
	s.ok(to.Do(func() (err error) {
		if listener, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: at.AsSlice()}); err == nil {
			server, err = net.ListenUDP("udp4", &net.UDPAddr{IP: at.AsSlice()})
		}
		return err
	}))
	defer listener.Close()
	defer server.Close()
	go func() {
		b := make([]byte, 4000)
		if n, peer, err := server.ReadFrom(b); err == nil {
			_, _ = server.WriteTo(b[:n], peer)
		}
	}()
	const patience = time.Second
	tcp := from.Do(func() error {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: as.AsSlice()}, Timeout: patience}).DialContext(s.Context(), "tcp4", listener.Addr().String())
		if err == nil {
			conn.Close()
		}
		return err
	})
	s.ok(from.Do(func() (err error) {
		client, err = net.DialUDP("udp4", &net.UDPAddr{IP: as.AsSlice()}, server.LocalAddr().(*net.UDPAddr))
		return err
	}))
	defer client.Close()
	b := make([]byte, 4000)
	_, _ = client.Write(b)
	s.ok(client.SetReadDeadline(time.Now().Add(patience)))
	_, udp := client.Read(b)
	ping := s.try(from, "ping -c 1 -W 1 -I "+as.String()+" "+at.String())
	if (tcp == nil) != (udp == nil) || (tcp == nil) != (ping == nil) {
		s.Fatalf("from %s to %s, TCP gives %v, UDP %v, and a ping %v", as, at, tcp, udp, ping)
	}
	return tcp == nil
}

func (s *site) expect(when string, from, at netip.Addr, want bool) {
	s.Helper()
	if got := s.calls(s.hub.Net, from, s.machine, at); got != want {
		s.Errorf("%s, whether %s reaches %s is %v", when, from, at, got)
	}
}

func TestANewAddressTakesNoCallUntilItIsBarred(t *testing.T) {
	s := newSite(t)
	gained := s.gain("198.51.100.7", "")
	s.expect("with no daemon", stranger, gained, false)
	s.expect("from a management network", office, gained, true)
	s.expect("at the first address", stranger, enrolled, true)
	s.expect("in a closed network", stranger, s.gain("10.1.2.3", ""), false)
	s.expect("at a link-local address", stranger, s.gain("169.254.3.3", ""), true)
	if !s.calls(s.machine, gained, s.hub.Net, stranger) {
		t.Error("the machine cannot call from it")
	}
	s.ok(s.try(s.machine, "nft flush ruleset"))
	s.hear(nil)
	s.expect("after a flush, and a call to that peer", stranger, gained, false)
	s.hear([]policy.Addr{policy.AddrFrom(gained)})
	s.expect("once it is barred", stranger, gained, true)
}

func TestNeitherAFlushNorTheShieldsEndLetsACallIn(t *testing.T) {
	s := newSite(t)
	gained := s.gain("198.51.100.7", "")
	own, answering := s.connect(s.machine, gained, s.hub.Net, stranger)
	for _, fault := range []func(){func() { s.ok(s.try(s.machine, "nft flush ruleset")) }, func() { s.ok(s.shield.Close()) }} {
		fault()
		s.expect("before any repair", stranger, gained, false)
		s.hear(nil)
		if !s.carries(answering, own, time.Minute) {
			t.Error("the machine's own call has been cut")
		}
	}
}

func TestAConnectionThatCameWithNoTableEndsWithTheRepair(t *testing.T) {
	s := newSite(t)
	gained := s.gain("198.51.100.7", "")
	s.ok(s.shield.Close())
	s.ok(s.try(s.machine, "nft flush ruleset"))
	caller, service := s.connect(s.hub.Net, stranger, s.machine, gained)
	s.hear(nil)
	if s.carries(service, caller, time.Minute); s.carries(caller, service, time.Second) {
		t.Error("the caller's data arrives once the service has sent some")
	}
}

// connect returns both ends of a TCP connection.
func (s *site) connect(from *namespace.Net, as netip.Addr, to *namespace.Net, at netip.Addr) (caller, callee net.Conn) {
	var listener *net.TCPListener
	s.ok(to.Do(func() (err error) { listener, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: at.AsSlice()}); return err }))
	defer listener.Close()
	s.ok(from.Do(func() (err error) {
		caller, err = net.DialTCP("tcp4", &net.TCPAddr{IP: as.AsSlice()}, listener.Addr().(*net.TCPAddr))
		return err
	}))
	callee, err := listener.Accept()
	s.ok(err)
	s.Cleanup(func() { caller.Close(); callee.Close() })
	return caller, callee
}

func (s *site) carries(from, to net.Conn, patience time.Duration) bool {
	_, err := from.Write([]byte{1})
	s.ok(errors.Join(err, to.SetReadDeadline(time.Now().Add(patience))))
	_, err = to.Read(make([]byte, 1))
	return err == nil
}

func TestACallerWhoseTTLNoVMCanHaveIsNeverLockedOut(t *testing.T) {
	s := newSite(t)
	s.sendWithTTL(policy.MaxOutsideTTL + 1)
	s.expect("with no daemon", stranger, s.gain("198.51.100.7", ""), true)
}

func TestAfterABootAGainedAddressWaitsForTheClusterAndTheFirstDoesNot(t *testing.T) {
	s := newSite(t)
	gained, ofController := s.gain("198.51.100.7", ""), filepath.Join(t.TempDir(), reachable.File)
	s.hear(s.own)
	reachable.Open(ofController, s.own, slog.Default())
	s.ok(s.shield.Close())
	s.shield = Shield{Files: append(s.shield.Files, ofController), Boot: "second", Management: s.shield.Management}
	s.ok(s.machine.Do(s.shield.Refresh))
	s.expect("with no daemon", stranger, gained, false)
	s.expect("with no daemon", stranger, enrolled, true)
	s.expect("from a management network", office, gained, true)
	s.keeper = reachable.OpenOnHost(s.shield.Files[0], "second", enrolled, s.own, slog.Default())
	s.hear(nil)
	s.expect("while the cluster lacks it", stranger, gained, false)
	s.expect("while the cluster lacks it", stranger, enrolled, true)
	s.hear(s.own)
	s.expect("once it is barred again", stranger, gained, true)
}

// The agent forwards its VMs' queries with their TTL.
func TestAMachinesOwnCallsAreJudgedByTheirTTLToo(t *testing.T) {
	s := newSite(t)
	gained := s.gain("198.51.100.7", "")
	if !s.calls(s.machine, enrolled, s.machine, gained) {
		t.Error("the machine cannot call itself")
	}
	if s.try(s.machine, fmt.Sprint("ping -c 1 -W 1 -t ", policy.MaxOutsideTTL, " ", gained)) == nil {
		t.Error("what it sends for a VM gets in")
	}
}

func TestADamagedListOpensNothing(t *testing.T) {
	s := newSite(t)
	gained, file := s.gain("198.51.100.7", ""), s.shield.Files[0]
	damage := func() {
		s.ok(os.WriteFile(file, []byte("{junk"), 0o600))
		s.ok(s.try(s.machine, "nft flush ruleset"))
		if s.machine.Do(s.shield.Refresh) == nil {
			t.Error("the shield does not complain")
		}
	}
	damage()
	s.expect("after a flush", stranger, gained, false)
	s.expect("after a flush", stranger, enrolled, true)
	s.hear(nil) // That mends the file.

	s.ok(s.shield.Close())
	s.shield = Shield{Files: s.shield.Files}
	damage()
	s.expect("at a boot", stranger, gained, false)
	s.keeper = reachable.Open(file, s.own, slog.Default())
	s.hear([]policy.Addr{policy.AddrFrom(enrolled)})
	s.expect("once the daemon has started", stranger, gained, false)
	s.expect("once the daemon has started", stranger, enrolled, true)
}

func TestAShieldThatCannotReadItsListShutsAnAddressThatIsLost(t *testing.T) {
	s := newSite(t)
	gained := s.gain("198.51.100.7", "")
	s.hear([]policy.Addr{policy.AddrFrom(gained)})
	s.ok(os.WriteFile(s.shield.Files[0], []byte("{junk"), 0o600))
	s.ok(s.try(s.machine, "ip address del 198.51.100.7/32 dev "+namespace.Uplink))
	_ = s.machine.Do(s.shield.Refresh) // It complains of the list.
	s.expect("when it comes back", stranger, s.gain("198.51.100.7", ""), false)
}

func TestAServiceForVMsAndALoweredShieldTakeCalls(t *testing.T) {
	s := newSite(t)
	service := s.gain("198.51.100.8", "scope host")
	s.ok(s.machine.Do(s.shield.Refresh))
	s.expect("with scope host", stranger, service, true)
	s.ok(s.shield.Close())
	s.ok(s.machine.Do(Lower))
	s.expect("with no shield", stranger, s.gain("198.51.100.9", ""), true)
}

func TestAShieldHoldsManyScatteredAddresses(t *testing.T) {
	s := newSite(t)
	last, beyond := s.gain("198.19.156.62", ""), s.gain("198.19.156.63", "")
	s.own = nil
	for i := range policy.Addr(20_000) {
		s.own = append(s.own, 198<<24|19<<16+2*i)
	}
	s.hear(s.own)
	s.expect("for the last", stranger, last, true)
	s.expect("beyond it", stranger, beyond, false)
}
