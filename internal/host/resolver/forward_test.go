package resolver

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"

	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"

	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// upstream is a resolver of the operator's.
func upstream(t *testing.T, answer func([]byte) []byte) netip.AddrPort {
	udp := must(net.ListenPacket("udp4", "127.0.0.1:0"))
	t.Cleanup(func() { udp.Close() })
	go func() {
		for b := make([]byte, largestDatagram); ; {
			n, from, err := udp.ReadFrom(b)
			if err != nil {
				return
			}
			_, _ = udp.WriteTo(answer(b[:n]), from) // The test fails without it.
		}
	}()
	return udp.LocalAddr().(*net.UDPAddr).AddrPort()
}

func TestAFailedQueryDemotesNoResolver(t *testing.T) {
	site := upstream(t, func(q []byte) []byte {
		if bytes.Contains(q, []byte("broken")) {
			return nil
		}
		return saying(dns.RcodeSuccess)(q)
	})
	h := start(t, "", site, upstream(t, saying(dns.RcodeNameError)))
	h.gives(t, neighbour, "broken.example", "NXDOMAIN")
	for _, name := range []string{"mirror.site.example", "mirror.corp.internal"} {
		h.gives(t, app, name, theirs)
		h.gives(t, neighbour, name, theirs)
	}
}

func TestAQueryLeavesWithATTLThatAShieldKnowsForAVMs(t *testing.T) {
	udp := must(net.ListenPacket("udp4", "127.0.0.1:0"))
	defer udp.Close()
	site, ttl := ipv4.NewPacketConn(udp), make(chan int, 1)
	if err := site.SetControlMessage(ipv4.FlagTTL, true); err != nil {
		t.Fatal(err)
	}
	go func() {
		defer close(ttl)
		b := make([]byte, largestDatagram)
		if n, about, from, err := site.ReadFrom(b); err == nil {
			ttl <- about.TTL
			_, _ = udp.WriteTo(saying(dns.RcodeSuccess)(b[:n]), from) // The test fails without it.
		}
	}()
	start(t, "", udp.LocalAddr().(*net.UDPAddr).AddrPort()).gives(t, app, "mirror.site.example", theirs)
	if udp.Close(); <-ttl != policy.MaxOutsideTTL {
		t.Error("a machine that has gained the resolver's address would take it")
	}
}

// oddQuery has an empty option 19, as RFC 9660 asks.
func oddQuery() []byte {
	m := new(dns.Msg).SetQuestion("odd.example.", dns.TypeURI).SetEdns0(dns.MinMsgSize, false)
	m.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_LOCAL{Code: 19}}
	return must(m.Pack())
}

func TestQueriesAndAnswersPassUnchanged(t *testing.T) {
	asked := oddQuery()
	q, _ := readQuery(asked)
	m := q.reply(dns.RcodeSuccess)
	m.Answer = []dns.RR{&dns.RFC3597{Hdr: dns.RR_Header{Name: q.Name, Rrtype: dns.TypeURI, Class: dns.ClassINET}, Rdata: "000100015c5c615c62"}}
	backslashes := must(m.Pack())
	m.Truncated = true
	for _, want := range [][]byte{backslashes, must(m.Pack())[:len(backslashes)-15]} {
		h := start(t, "", upstream(t, func(got []byte) []byte {
			if !bytes.Equal(got[2:], asked[2:]) {
				t.Errorf("the query %x became %x", asked, got)
			}
			return slices.Concat(got[:2], want[2:])
		}))
		if got := h.handle(t.Context(), names.Asker{Tenant: 1, VM: app}, policy.UDP, asked); !bytes.Equal(got, want) {
			t.Errorf("the answer %x became %x", want, got)
		}
	}
}

func TestADamagedQueryGetsAWellFormedAnswerOrNone(t *testing.T) {
	h, r := start(t, ""), rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		raw := oddQuery()
		raw[r.IntN(len(raw))] = byte(r.Uint32())
		raw = raw[:min(len(raw), r.IntN(2*len(raw)))]
		if got := h.handle(t.Context(), names.Asker{Tenant: 1, VM: app}, policy.UDP, raw); got != nil && new(dns.Msg).Unpack(got) != nil {
			t.Fatalf("%x gets %x", raw, got)
		}
	}
}

// A connection that is reset leaves no port in TIME-WAIT.
func TestAQueryByTCPGivesItsPortBackAtOnce(t *testing.T) {
	l, ended := must(net.Listen("tcp4", "127.0.0.1:0")), make(chan error)
	defer l.Close()
	go func() {
		conn := dns.Conn{Conn: must(l.Accept())}
		defer conn.Close()
		must(conn.Write(saying(dns.RcodeSuccess)(must(conn.ReadMsgHeader(nil)))))
		_, err := conn.ReadMsgHeader(nil)
		ended <- err
	}()
	got := start(t, "", l.Addr().(*net.TCPAddr).AddrPort()).handle(t.Context(), names.Asker{Tenant: 1, VM: app}, policy.TCP, oddQuery())
	if err := <-ended; count(got, 1) != 1 || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the VM got %x, and the connection ended with %v", got, err)
	}
}

func TestTheHostsOwnAnswersEchoTheDOBit(t *testing.T) {
	h := start(t, "")
	for _, name := range []string{"db.internal.", "gone.internal.", "refused.example."} {
		for _, do := range []bool{false, true} {
			var m dns.Msg
			query := must(new(dns.Msg).SetQuestion(name, dns.TypeA).SetEdns0(dns.MinMsgSize, do).Pack())
			if err := m.Unpack(h.handle(t.Context(), names.Asker{Tenant: 1, VM: app}, policy.UDP, query)); err != nil || m.IsEdns0().Do() != do {
				t.Errorf("with DO %v, %s gets %v (%v)", do, name, &m, err)
			}
		}
	}
}

func TestACallForACookieReachesTheVM(t *testing.T) {
	h := start(t, "", upstream(t, saying(dns.RcodeBadCookie)), upstream(t, saying(dns.RcodeNameError)))
	var m dns.Msg
	if err := m.Unpack(h.handle(t.Context(), names.Asker{Tenant: 1, VM: app}, policy.UDP, oddQuery())); err != nil || m.Rcode != dns.RcodeBadCookie {
		t.Errorf("the VM gets %s (%v)", dns.RcodeToString[m.Rcode], err)
	}
}

func TestAShortDatagramEndsNoExchange(t *testing.T) {
	udp := must(net.ListenPacket("udp4", "127.0.0.1:0"))
	defer udp.Close()
	go func() {
		b := make([]byte, largestDatagram)
		if n, from, err := udp.ReadFrom(b); err == nil {
			for _, answer := range [][]byte{{1, 2}, saying(dns.RcodeSuccess)(b[:n])} {
				_, _ = udp.WriteTo(answer, from) // The test fails without it.
			}
		}
	}()
	start(t, "", udp.LocalAddr().(*net.UDPAddr).AddrPort()).gives(t, app, "mirror.site.example", theirs)
}
