package state

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/cow/cowtest"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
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
	*Live
	t        testing.TB
	now      model.Time
	operator model.TokenID
	hostIDs  []id.Host
	tenant   id.Tenant
	log      [][]byte
	guard    cowtest.Guard
}

// newFixture starts a cluster with live hosts of 64 CPUs, an open pool and one tenant.
func newFixture(t testing.TB, hosts int, pool string) *fixture {
	f := &fixture{Live: New(), t: t, now: 1_700_000_000_000}
	if *recordLogs {
		t.Cleanup(func() { equal(t, "recording the log", testsLogs.add(t.Name(), f.log), nil) })
	}
	f.operator = f.must(apply.Command{Genesis: &apply.Genesis{Epoch: 7, OperatorToken: model.HashToken("operator"), Revision: revision.Current}}).Token
	for range hosts {
		f.join(f.enrol(model.Size{CPUs: 64, MemoryMiB: 64 << 10}))
	}
	f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix(pool)}})
	f.tenant = f.newTenant("acme")
	f.clear(id.Fleet, f.tenant)
	return f
}

// run applies a command, as the operator unless it has an actor.
func (f *fixture) run(c apply.Command) model.Result {
	f.t.Helper()
	f.now++
	c.At = f.now
	if c.Actor == 0 {
		c.Actor = f.operator
	}
	data := c.Encode()
	f.log = append(f.log, data)
	decoded, err := apply.Decode(data)
	if err != nil {
		f.t.Fatal(err)
	}
	f.Prefetch([]*apply.Command{decoded})
	check := watchTrail(f.t, f.Live, decoded)
	result := f.Apply(decoded)
	check(result.Records)
	checkResults(f.t, decoded, &result)
	checkFrozen(f.t, &f.guard, f.Live)
	return result
}

func (f *fixture) must(c apply.Command) model.Result {
	f.t.Helper()
	r := f.run(c)
	if r.Err != nil {
		f.t.Fatalf("refused: %s: %v", r.Err.Code, r.Err)
	}
	return r
}

// refused checks the refusal's code and words, and that it changed nothing.
func (f *fixture) refused(c apply.Command, code model.Code, words ...string) model.Error {
	f.t.Helper()
	untouched := reload(f.t, f.Live)
	untouched.txn.Receipts().Retention, untouched.txn.Receipts().Recent.Least, untouched.txn.Receipts().Recent.Most = f.txn.Receipts().Retention, f.txn.Receipts().Recent.Least, f.txn.Receipts().Recent.Most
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
	if !bytes.Equal(snapshot(f.t, f.Live), snapshot(f.t, untouched)) {
		f.t.Fatalf("the refusal %q changed the state", r.Err.Message)
	}
	return *r.Err
}

// skipRefused uses up all that a refused command may: its version, its request id and its key.
func skipRefused(s *Live, c apply.Command, refusal *model.Error) {
	if actor, _ := apply.Authorise(s.View, &c, c.At); actor == nil || actor.ReadOnly {
		c.IdempotencyKey = ""
	}
	s.Apply(&apply.Command{
		At: c.At, Steady: c.Steady,
		Request: c.Request, Actor: c.Actor, IdempotencyKey: c.IdempotencyKey, Digest: c.Digest, SentAfter: c.SentAfter,
		Settle: &apply.Settle{Refusal: refusal},
	})
}

func (f *fixture) edits(edits ...change.Edit) apply.Command {
	return apply.Command{Change: &change.Change{Tenant: f.tenant, Edits: edits}}
}

func (f *fixture) change(edits ...change.Edit) model.Result {
	f.t.Helper()
	return f.must(f.edits(edits...))
}

func (f *fixture) newTenant(name string) id.Tenant {
	return f.must(apply.Command{CreateTenant: &apply.CreateTenant{Name: name}}).Tenant
}

func (f *fixture) tenantToken(t id.Tenant) model.TokenID {
	return f.must(apply.Command{CreateToken: &apply.CreateToken{Role: model.RoleTenant, Tenant: t, Hash: model.HashToken(fmt.Sprint(f.now))}}).Token
}

func (f *fixture) enrol(capacity model.Size) id.Host {
	name := fmt.Sprint("host-", len(f.hostIDs))
	h := f.must(apply.Command{EnrolHost: &apply.EnrolHost{Name: name, Capacity: capacity, Key: model.HashToken(name)}}).Host
	f.hostIDs = append(f.hostIDs, h)
	return h
}

func (f *fixture) join(h id.Host) {
	f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, After: f.Ledger().Host(h).Latest, Lease: time.Second}}})
}

// lose fences a host and writes its leases off.
func (f *fixture) lose(h id.Host) model.Result {
	var sessions []rollout.SessionRef
	for _, s := range f.Ledger().Host(h).Sessions {
		sessions = append(sessions, rollout.SessionRef{Host: h, Session: s.ID})
	}
	f.must(apply.Command{Rollout: &rollout.Command{Fences: sessions}})
	return f.must(apply.Command{Rollout: &rollout.Command{Losses: sessions}})
}

// clear has every host acknowledge all that the tenants have done.
func (f *fixture) clear(tenants ...id.Tenant) {
	for range 2 {
		var c rollout.Command
		for _, t := range tenants {
			c.Advances = append(c.Advances, rollout.Advance{Tenant: t, Cleared: f.Ledger().Version(), Opened: f.Ledger().Version()})
		}
		f.must(apply.Command{Rollout: &c})
	}
}

func (f *fixture) report(v *model.VM, phase vm.Phase, reason string) {
	f.must(apply.Command{Reports: []model.VMReport{{Host: v.Host, Status: vm.Status{ID: v.ID, Boot: v.Boot, Phase: phase, Reason: reason}}}})
}

// reportSigns gives words of its own, since nothing may go by those.
func (f *fixture) reportSigns(v *model.VM, phase vm.Phase, signs vm.Signs) {
	status := vm.Status{ID: v.ID, Boot: v.Boot, Phase: phase, Reason: "it says that " + signs.String(), Signs: signs}
	f.must(apply.Command{Reports: []model.VMReport{{Host: v.Host, Status: status}}})
}

func (f *fixture) vm(name string) *model.VM       { return f.VM(f.tenant, model.VMRef{Name: name}) }
func (f *fixture) group(name string) *model.Group { return f.Group(f.tenant, named(name)) }

func snapshot(t testing.TB, s *Live) []byte {
	t.Helper()
	var b bytes.Buffer
	if err := s.Snapshot()(&b); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

func reload(t testing.TB, s *Live) *Live {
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

func named(name string) model.GroupRef { return model.GroupRef{Name: name} }

// tcp allows ingress to a port from a CIDR or a group.
func tcp(port uint16, peer string) model.RuleSpec {
	spec := model.RuleSpec{Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: port, Hi: port}}
	if strings.Contains(peer, "/") {
		spec.Rule.CIDR = prefix(peer)
	} else {
		spec.PeerName = peer
	}
	return spec
}

var allowAll = model.RuleSpec{Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.AnyProto, Hi: math.MaxUint16}}

func createGroup(name string, rules ...model.RuleSpec) change.Edit {
	return change.Edit{CreateGroup: &change.CreateGroup{Name: name, Rules: rules}}
}

func createVM(name string, groups ...string) change.Edit {
	c := &change.CreateVM{Name: name}
	for _, g := range groups {
		c.Groups = append(c.Groups, named(g))
	}
	return change.Edit{CreateVM: c}
}

func createVMs(name string, count int) change.Edit {
	return change.Edit{CreateVM: &change.CreateVM{Name: name, Count: count}}
}
func deleteVM(name string) change.Edit { return change.Edit{DeleteVM: &model.VMRef{Name: name}} }
func deleteGroup(name string) change.Edit {
	return change.Edit{DeleteGroup: &model.GroupRef{Name: name}}
}
func addRule(g string, r model.RuleSpec) change.Edit {
	return change.Edit{AddRule: &change.AddRule{Group: named(g), Rule: r}}
}
func removeRule(g string, r model.RuleSpec) change.Edit {
	return change.Edit{RemoveRule: &change.RemoveRule{Group: named(g), Rule: &r}}
}
func addMember(g, v string) change.Edit {
	return change.Edit{AddMember: &change.Member{Group: named(g), VM: model.VMRef{Name: v}}}
}
func removeMember(g, v string) change.Edit {
	return change.Edit{RemoveMember: &change.Member{Group: named(g), VM: model.VMRef{Name: v}}}
}
func renameGroup(g, name string) change.Edit {
	return change.Edit{UpdateGroup: &change.UpdateGroup{Group: named(g), Name: &name}}
}

// alike is equal for records, of which each read is a new copy.
func alike[T any](t testing.TB, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: got %+v, want %+v", what, got, want)
	}
}

func hasVM(vms []*model.VM, v *model.VM) bool {
	return slices.ContainsFunc(vms, func(other *model.VM) bool { return other.ID == v.ID && reflect.DeepEqual(other, v) })
}

func allGroups(s *store.View) (groups []*model.Group) {
	for _, t := range s.AllTenants() {
		for _, g := range t.GroupNames().IDs() {
			groups = append(groups, t.Group(g))
		}
	}
	return groups
}

func namesIn[ID id.VM | id.Group](index store.Names[ID]) (names []string) {
	for name := range index.From("") {
		names = append(names, name)
	}
	return names
}

// checkResults fails if an edit has made what the table of kinds does not say of it.
func checkResults(t testing.TB, c *apply.Command, r *model.Result) {
	t.Helper()
	if c.Change == nil || r.Err != nil || r.Replayed {
		return
	}
	_, left := c.Change.Results(r.Made)
	left.Tenant, left.Taken = 0, 0
	if fingerprint.Of(left) != 0 {
		t.Fatalf("no edit's result has %+v: see Edit.kinds", left)
	}
}
