package resolver

import (
	"context"
	"errors"
	"hash/crc32"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// numbered has the VM n at the address n. All but the VM walled may call any resolver.
type numbered struct{ Network }

const app, neighbour, walled id.VM = 7, 8, 9

func (numbered) MTU() int { return 1500 }

func (numbered) VMAt(_ id.Tenant, a policy.Addr) (policy.VM, bool) {
	return policy.VM{ID: id.VM(a), Addr: a}, true
}

func (numbered) Learn(id.VM, flow.Resolution) error { return nil }

func (numbered) MayQuery(v id.VM, _ policy.Addr, _ policy.Proto, _ domain.Name) packet.Reason {
	if v == walled {
		return packet.NoEgressRule
	}
	return 0
}

// host is a Server with no sockets. Its controller has the VMs' names, or with nil is down.
type host struct {
	*Server
	vms     map[string]id.VM
	version id.Version
	asked   sync.Map // every name that the controller has been asked for
}

func start(t *testing.T, file string, upstream ...netip.AddrPort) *host {
	if file == "" {
		file = filepath.Join(t.TempDir(), "names")
	}
	h := &host{New(Config{numbered{}, upstream, file, slog.New(slog.DiscardHandler)}), map[string]id.VM{"db": 1, "payroll.corp": 2}, 1, sync.Map{}}
	h.Resume(names.Position{Epoch: 1, Head: 1}, 0)
	if _, err := os.Stat(file); err != nil {
		h.hearOfZones()
	}
	h.silent = func() bool { return h.vms == nil }
	h.ask = func(_ context.Context, q names.Question) (a names.Answer, err error) {
		h.asked.Store(q.Name, true)
		if h.vms == nil {
			return a, errors.New("an outage")
		}
		a.Target, a.At = names.Target{VM: h.vms[q.Name.Text], Addr: policy.Addr(h.vms[q.Name.Text])}, h.version
		return a, nil
	}
	var keepers sync.WaitGroup
	t.Cleanup(keepers.Wait)
	keepers.Go(func() { h.keepSaved(t.Context()) })
	keepers.Go(func() { h.keepKnown(t.Context()) })
	return h
}

// hearOfZones gives the host the profile that its agent gets at each start.
func (h *host) hearOfZones() {
	d := policy.Delegation{Zones: []string{"corp"}, Kept: []policy.KeptName{{Tenant: 1, Text: "payroll.corp"}, {Tenant: 1, Text: "db.eu.corp"}}}
	u := &policy.Update{Epoch: 1, To: h.version, Network: &policy.Network{Outside: policy.Outside{Delegation: d}}}
	_ = h.Follow(u, func(id.Tenant) bool { return true }, func(names.Serial) error { return nil })
}

// gives wants an address, or else a code.
func (h *host) gives(t *testing.T, v id.VM, name, want string) {
	t.Helper()
	if got, err := h.lookUp(t, v, name); err != nil || got != want {
		t.Errorf("%s gives %s (%v), want %s", name, got, err, want)
	}
}

// lookUp returns the answer's first address, or else its code.
func (h *host) lookUp(t *testing.T, v id.VM, name string) (string, error) {
	var m dns.Msg
	err := m.Unpack(h.handle(t.Context(), names.Asker{Tenant: 1, VM: v}, policy.UDP, must(new(dns.Msg).SetQuestion(name+".", dns.TypeA).Pack())))
	got := dns.RcodeToString[m.Rcode]
	if len(m.Answer) > 0 {
		got = m.Answer[0].(*dns.A).A.String()
	}
	return got, err
}

// passOn takes the name of a VM, as the controller's names become the next.
func (h *host) passOn(from policy.Addr, next map[string]id.VM) {
	synctest.Wait()
	h.vms, h.version = next, h.version+1
	ops := policy.AppendChange(nil, h.version, policy.Op{Kind: policy.Renamed, VM: policy.VM{Addr: from}})
	u := &policy.Update{Epoch: 1, To: h.version, Edits: []policy.Edit{{Tenant: 1, Ops: ops}}}
	_ = h.Follow(u, nil, func(names.Serial) error { return nil })
	synctest.Wait()
}

func TestANameInUseIsKeptKnownAndNeverGuessed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := start(t, "")
		h.gives(t, app, "db.internal", "0.0.0.1")
		h.passOn(1, map[string]id.VM{"db": 2})
		h.vms = nil
		h.gives(t, app, "db.internal", "0.0.0.2")
		h.passOn(2, nil)
		h.gives(t, app, "db.internal", "SERVFAIL")
	})
}

func fileOf(t *testing.T, data []byte) string {
	file := filepath.Join(t.TempDir(), "names")
	return must(file, os.WriteFile(file, data, 0o600))
}

func TestANameIsSavedBeforeItsFirstAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := start(t, "")
		h.gives(t, app, "db.internal", "0.0.0.1")
		h.gives(t, app, "payroll.corp.internal", "0.0.0.2")
		data := must(os.ReadFile(h.File))
		for torn, last := range []string{"0.0.0.2", "SERVFAIL"} {
			next := start(t, fileOf(t, data[:len(data)-torn]))
			next.vms = nil
			next.gives(t, app, "db.internal", "0.0.0.1")
			next.gives(t, app, "payroll.corp.internal", last)
		}
	})
}

func TestTheNamesOfRelease040AreAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type m = map[int]any
		h := start(t, fileOf(t, wire.Marshal(m{1: 1, 2: m{1: 1, 2: [][]any{{1, m{1: "db"}, m{1: 5, 2: 5}}}}})))
		synctest.Wait()
		h.vms = nil
		h.gives(t, app, "db.internal", "0.0.0.1")
	})
}

// Release 0.5.0 saved, under a name that a VM may have too, which of the names beneath that were taken.
func TestTheNamesOfRelease050AreReadButForTheOperators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type m = map[int]any
		body := wire.Marshal(m{1: 1, 2: 0, 3: []m{
			{1: 1, 4: m{1: "payroll.corp"}, 5: m{1: m{1: 2, 2: 2}, 4: 1}},
			{1: 1, 4: m{1: "payroll.corp", 3: true}, 5: m{1: m{}, 4: 1}, 8: m{1: []int{7}}},
		}})
		h := start(t, fileOf(t, wire.Marshal(frame{2, body, crc32.ChecksumIEEE(body)})))
		h.vms = nil
		h.gives(t, app, "payroll.corp.internal", "0.0.0.2")
		h.gives(t, app, "mirror.corp.internal", "SERVFAIL")
	})
}

const theirs = "192.0.2.80"

// saying answers every query with a code, and with an address if that is success.
func saying(rcode int) func([]byte) []byte {
	return func(raw []byte) []byte {
		q, _ := readQuery(raw)
		m := q.reply(rcode)
		if rcode == dns.RcodeSuccess {
			m.Answer = []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: q.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: net.ParseIP(theirs)}}
		}
		return must(m.Pack())
	}
}

func TestOnlyTheOperatorsNamesGoUpstreamAndNoneNeedsAController(t *testing.T) {
	resolver := upstream(t, saying(dns.RcodeSuccess))
	h := start(t, "", resolver)
	h.gives(t, app, "corp.internal", theirs)
	h.gives(t, walled, "corp.internal", "REFUSED")
	for _, name := range []string{"other.internal", "mirror.other.internal", "corp.group.internal", `mirror\.corp.internal`} {
		h.gives(t, app, name, "NXDOMAIN")
	}
	h.gives(t, app, "db.eu.corp.internal", "NOERROR") // The VM that kept this name is gone.

	h.vms = nil
	ops := policy.AppendChange(nil, 2, policy.Op{Kind: policy.Renamed, VM: policy.VM{ID: 3, Addr: 3}, Name: policy.NewName{Text: []byte("unrelated")}})
	_ = h.Follow(&policy.Update{Epoch: 1, To: 2, Edits: []policy.Edit{{Tenant: 1, Ops: ops}}}, nil, func(names.Serial) error { return nil })
	h.awaitSaved()
	next := start(t, fileOf(t, must(os.ReadFile(h.File))), resolver)
	next.vms = nil
	for _, h := range []*host{h, next} {
		for _, name := range []string{"corp", "never.used.corp"} {
			h.gives(t, app, name+".internal", theirs)
			if _, asked := h.asked.Load(names.Name{Text: name}); asked {
				t.Errorf("%s has waited for a controller", name)
			}
		}
		h.gives(t, app, "payroll.corp.internal", "SERVFAIL")
	}
}

func TestAnOperatorsNameIsAbsentOnlyIfItsResolverSaysSo(t *testing.T) {
	const name = "mirror.corp.internal"
	denies, refuses := upstream(t, saying(dns.RcodeNameError)), upstream(t, saying(dns.RcodeRefused))
	start(t, "").gives(t, app, name, "REFUSED")
	start(t, "", denies).gives(t, app, "eu.corp.internal", "NOERROR") // A VM lies beneath it.
	start(t, "", denies).gives(t, app, name, "NXDOMAIN")
	start(t, "", denies).gives(t, walled, name, "REFUSED")
	start(t, "", refuses).gives(t, app, name, "REFUSED")
	start(t, "", refuses, denies).gives(t, app, name, "SERVFAIL")
}
