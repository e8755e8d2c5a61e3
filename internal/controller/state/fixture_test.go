package state

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/cow/cowtest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// fixture drives a state as controllers would: every command goes through its encoding.
type fixture struct {
	// notes are those that each host has synced.
	notes map[id.Host]vm.Notes
	*State
	t        testing.TB
	now      Time
	operator TokenID
	hostIDs  []id.Host
	tenant   id.Tenant
	log      [][]byte
	guard    cowtest.Guard
}

// newFixture starts a cluster with live hosts of 64 CPUs, an open pool and one tenant.
func newFixture(t testing.TB, hosts int, pool string) *fixture {
	f := &fixture{State: New(), t: t, now: 1_700_000_000_000}
	if *recordLogs {
		t.Cleanup(func() { equal(t, "recording the log", testsLogs.add(t.Name(), f.log), nil) })
	}
	f.operator = f.must(Command{Genesis: &Genesis{Epoch: 7, OperatorToken: HashToken("operator"), Revision: revision.Current}}).Token
	for range hosts {
		f.join(f.enrol(Size{64, 64 << 10}))
	}
	f.must(Command{AddPool: &AddPool{Prefix: prefix(pool)}})
	f.tenant = f.newTenant("acme")
	f.clear(id.Fleet, f.tenant)
	return f
}

// run applies a command, as the operator unless it has an actor.
func (f *fixture) run(c Command) Result {
	f.t.Helper()
	f.now++
	c.At = f.now
	if c.Actor == 0 {
		c.Actor = f.operator
	}
	data := c.Encode()
	f.log = append(f.log, data)
	decoded, err := Decode(data)
	if err != nil {
		f.t.Fatal(err)
	}
	f.Prefetch([]*Command{decoded})
	check := watchTrail(f.t, f.State, decoded)
	result := f.Apply(decoded)
	check(result.Records)
	checkFrozen(f.t, &f.guard, f.State)
	return result
}

func (f *fixture) must(c Command) Result {
	f.t.Helper()
	r := f.run(c)
	if r.Err != nil {
		f.t.Fatalf("refused: %s: %v", r.Err.Code, r.Err)
	}
	return r
}

// refused checks the refusal's code and words, and that it changed nothing.
func (f *fixture) refused(c Command, code Code, words ...string) Error {
	f.t.Helper()
	untouched := reload(f.t, f.State)
	untouched.receipts.retention, untouched.receipts.recent.least, untouched.receipts.recent.most = f.receipts.retention, f.receipts.recent.least, f.receipts.recent.most
	r := f.run(c)
	if r.Err == nil || r.Err.Code != code {
		f.t.Fatalf("got %+v, want a refusal with %s", r.Err, code)
	}
	for _, word := range words {
		if !strings.Contains(r.Err.Message, word) {
			f.t.Errorf("the refusal %q does not say %q", r.Err.Message, word)
		}
	}
	c.Actor, c.At = cmp.Or(c.Actor, f.operator), f.now
	skipRefused(untouched, c, r.Err)
	if !bytes.Equal(snapshot(f.t, f.State), snapshot(f.t, untouched)) {
		f.t.Fatalf("the refusal %q changed the state", r.Err.Message)
	}
	return *r.Err
}

// skipRefused uses up all that a refused command may: its version, its request id and its key.
func skipRefused(s *State, c Command, refusal *Error) {
	if actor, _ := s.authorise(&c, c.At); actor == nil || actor.ReadOnly {
		c.IdempotencyKey = ""
	}
	s.Apply(&Command{
		At: c.At, Steady: c.Steady,
		Request: c.Request, Actor: c.Actor, IdempotencyKey: c.IdempotencyKey, Digest: c.Digest, SentAfter: c.SentAfter,
		Settle: &Settle{Refusal: refusal},
	})
}

func (f *fixture) edits(edits ...Edit) Command {
	return Command{Change: &Change{Tenant: f.tenant, Edits: edits}}
}

func (f *fixture) change(edits ...Edit) Result {
	f.t.Helper()
	return f.must(f.edits(edits...))
}

func (f *fixture) newTenant(name string) id.Tenant {
	return f.must(Command{CreateTenant: &CreateTenant{Name: name}}).Tenant
}

func (f *fixture) tenantToken(t id.Tenant) TokenID {
	return f.must(Command{CreateToken: &CreateToken{Role: RoleTenant, Tenant: t, Hash: HashToken(fmt.Sprint(f.now))}}).Token
}

func (f *fixture) enrol(capacity Size) id.Host {
	name := fmt.Sprint("host-", len(f.hostIDs))
	h := f.must(Command{EnrolHost: &EnrolHost{Name: name, Capacity: capacity, Key: HashToken(name)}}).Host
	f.hostIDs = append(f.hostIDs, h)
	return h
}

func (f *fixture) join(h id.Host) {
	f.must(Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, After: f.ledger.Host(h).Latest, Lease: time.Second}}})
}

// lose fences a host and writes its leases off.
func (f *fixture) lose(h id.Host) Result {
	var sessions []rollout.SessionRef
	for _, s := range f.ledger.Host(h).Sessions {
		sessions = append(sessions, rollout.SessionRef{Host: h, Session: s.ID})
	}
	f.must(Command{Rollout: &rollout.Command{Fences: sessions}})
	return f.must(Command{Rollout: &rollout.Command{Losses: sessions}})
}

// clear has every host acknowledge all that the tenants have done.
func (f *fixture) clear(tenants ...id.Tenant) {
	for range 2 {
		var c rollout.Command
		for _, t := range tenants {
			c.Advances = append(c.Advances, rollout.Advance{Tenant: t, Cleared: f.ledger.Version(), Opened: f.ledger.Version()})
		}
		f.must(Command{Rollout: &c})
	}
}

func (f *fixture) report(v *VM, phase vm.Phase, reason string) {
	f.must(Command{Reports: []VMReport{{Host: v.Host, Status: vm.Status{ID: v.ID, Boot: v.Boot, Phase: phase, Reason: reason}}}})
}

// reportSigns gives words of its own, since nothing may go by those.
func (f *fixture) reportSigns(v *VM, phase vm.Phase, signs vm.Signs) {
	status := vm.Status{ID: v.ID, Boot: v.Boot, Phase: phase, Reason: "it says that " + signs.String(), Signs: signs}
	f.must(Command{Reports: []VMReport{{Host: v.Host, Status: status}}})
}

func (f *fixture) vm(name string) *VM       { return f.VM(f.tenant, VMRef{Name: name}) }
func (f *fixture) group(name string) *Group { return f.Group(f.tenant, named(name)) }

func snapshot(t testing.TB, s *State) []byte {
	t.Helper()
	var b bytes.Buffer
	if err := s.Snapshot()(&b); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

func reload(t testing.TB, s *State) *State {
	t.Helper()
	loaded, err := Load(bytes.NewReader(snapshot(t, s)))
	if err == nil {
		err = loaded.CheckLoaded()
	}
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func prefix(cidr string) policy.Prefix {
	p := netip.MustParsePrefix(cidr)
	return policy.Prefix{Addr: policy.AddrFrom(p.Addr()), Bits: uint8(p.Bits())}
}

func named(name string) GroupRef { return GroupRef{Name: name} }

// tcp allows ingress to a port from a CIDR or a group.
func tcp(port uint16, peer string) RuleSpec {
	spec := RuleSpec{Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: port, Hi: port}}
	if strings.Contains(peer, "/") {
		spec.Rule.CIDR = prefix(peer)
	} else {
		spec.PeerName = peer
	}
	return spec
}

var allowAll = RuleSpec{Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.AnyProto, Hi: math.MaxUint16}}

func createGroup(name string, rules ...RuleSpec) Edit {
	return Edit{CreateGroup: &CreateGroup{Name: name, Rules: rules}}
}

func createVM(name string, groups ...string) Edit {
	c := &CreateVM{Name: name}
	for _, g := range groups {
		c.Groups = append(c.Groups, named(g))
	}
	return Edit{CreateVM: c}
}

func createVMs(name string, count int) Edit {
	return Edit{CreateVM: &CreateVM{Name: name, Count: count}}
}
func deleteVM(name string) Edit         { return Edit{DeleteVM: &VMRef{Name: name}} }
func deleteGroup(name string) Edit      { return Edit{DeleteGroup: &GroupRef{Name: name}} }
func addRule(g string, r RuleSpec) Edit { return Edit{AddRule: &AddRule{Group: named(g), Rule: r}} }
func removeRule(g string, r RuleSpec) Edit {
	return Edit{RemoveRule: &RemoveRule{Group: named(g), Rule: &r}}
}
func addMember(g, v string) Edit {
	return Edit{AddMember: &Member{Group: named(g), VM: VMRef{Name: v}}}
}
func removeMember(g, v string) Edit {
	return Edit{RemoveMember: &Member{Group: named(g), VM: VMRef{Name: v}}}
}
func renameGroup(g, name string) Edit {
	return Edit{UpdateGroup: &UpdateGroup{Group: named(g), Name: &name}}
}
