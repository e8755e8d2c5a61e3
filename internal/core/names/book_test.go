package names

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// host has one table for all tenants.
type host struct {
	*testing.T
	*Book
	vms   map[policy.Addr]policy.VM
	scans int
	now   time.Duration
	memo  Serial
	// left says that the tenants have no VMs here any more.
	left bool
}

func newHost(t *testing.T) *host {
	h := &host{T: t, vms: map[policy.Addr]policy.VM{}}
	h.Book = NewBook(h, rand.New(rand.NewPCG(1, 1)))
	h.advance(policy.Update{Network: new(policy.Network)})
	return h
}

func (h *host) VMAt(_ id.Tenant, a policy.Addr) (policy.VM, bool) { return h.vms[a], true }

func (h *host) Members(id.Tenant) map[id.Group][]policy.Addr {
	h.scans++
	members := map[id.Group][]policy.Addr{}
	for a, v := range h.vms {
		for _, g := range v.Groups {
			members[g] = append(members[g], a)
		}
	}
	return members
}

// advance is of the next version.
func (h *host) advance(u policy.Update) {
	u.Epoch, u.To = max(u.Epoch, 1), h.Head()+1
	_ = h.Follow(&u, func(id.Tenant) bool { return !h.left }, func(s Serial) error { h.memo = s; return nil })
}

func (h *host) hear(ops ...policy.Op) {
	h.advance(policy.Update{Edits: []policy.Edit{{Tenant: 1, Ops: policy.AppendChange(nil, h.Head()+1, ops...)}}})
}

func (h *host) load(renamedAt id.Version) {
	h.advance(policy.Update{Network: new(policy.Network), Loads: []policy.Load{{Tenant: 1, RenamedAt: renamedAt}}})
}

func (h *host) bind(a policy.Addr, v id.VM, groups ...id.Group) {
	h.vms[a] = policy.VM{ID: v, Addr: a, Groups: groups}
	h.hear(policy.Op{Kind: policy.PutVM, VM: h.vms[a]})
}

func (h *host) learn(t id.Tenant, n Name, target Target) {
	h.learnFact(t, n, Fact{Target: target, At: h.Head()})
}

func (h *host) learnFact(t id.Tenant, n Name, f Fact) {
	h.now += leastAskGap
	ticket, _ := h.BeginAsking(h.now, t)
	h.Learn(ticket, n, Answer{Fact: f})
}

func (h *host) restart(disk ...Saved) {
	at := h.at
	h.Book = NewBook(h, h.rand)
	for _, s := range disk {
		var read Saved
		if err := cbor.Unmarshal(must(cbor.Marshal(s)), &read); err != nil {
			h.Fatal(err)
		}
		h.Restore(read)
	}
	h.Resume(at, h.memo)
}

func (h *host) wants(n Name, outcome Outcome, addrs ...policy.Addr) {
	h.Helper()
	r := h.Resolve(1, n, MostMembers, h.Head())
	slices.Sort(r.Addrs)
	if r.Outcome != outcome || !slices.Equal(r.Addrs, addrs) {
		h.Errorf("%v gives %+v, want outcome %d with %v", n, r, outcome, addrs)
	}
}

func (h *host) wantsToAsk(n Name) {
	h.Helper()
	if got := h.Doubted(h.now)[1]; got != n {
		h.Errorf("the host means to ask for %v, want %v", got, n)
	}
}

var db, web = Name{Text: "db"}, Name{Text: "web", Group: true}

func TestParse(t *testing.T) {
	for domain, want := range map[string]string{
		"DB_1.Internal.": "{db_1 false} true", "db.eu.internal.": "{db.eu false} true", "Web.GROUP.internal.": "{web true} true",
		"internal.": "{ false} true", "group.internal.": "{ true} true", "subgroup.internal.": "{subgroup false} true",
		"notinternal.": "{ false} false", "db.internal.example.com.": "{ false} false",
	} {
		n, within := Parse(domain)
		if got := fmt.Sprintf("{%s %v} %v", n.Text, n.Group, within); got != want {
			t.Errorf("%s is %s, want %s", domain, got, want)
		}
	}
}

var rename = policy.Op{Kind: policy.Renamed, VM: policy.VM{Addr: 10}}

func renameTo(text string) policy.Op {
	return policy.Op{Kind: policy.Renamed, VM: policy.VM{ID: 7, Addr: 10}, Name: policy.NewName{Text: []byte(text)}}
}

// usingDB has used the name of the VM 7, at the address 10.
func usingDB(t *testing.T) *host {
	h := newHost(t)
	h.bind(10, 7)
	h.learn(1, db, Target{VM: 7, Addr: 10})
	return h
}

func TestANameEndsWithItsBindingOrItsRename(t *testing.T) {
	h := newHost(t)
	h.learn(1, db, Target{})
	h.wants(db, Absent)
	h.bind(10, 7)
	h.wants(db, Unknown)
	h.learn(1, db, Target{VM: 7, Addr: 10})
	byID := Name{Text: id.VM(7).String()}
	h.learn(1, byID, Target{VM: 7, Addr: 10})
	h.bind(11, 8)
	h.bind(10, 7, 5)
	h.wants(db, Present, 10)

	overtaken := Fact{Target: Target{VM: 7, Addr: 10}, At: h.Head()}
	h.hear(rename)
	h.wants(db, Unknown)
	h.wants(byID, Present, 10)
	h.learnFact(1, db, overtaken)
	h.wants(db, Unknown)

	h.bind(10, 9)
	h.wants(byID, Unknown)
}

var deletion = policy.Op{Kind: policy.DeleteVM, VM: policy.VM{Addr: 10}}

// creation binds a new VM, and returns the op that names it db.
func (h *host) creation(v id.VM, a policy.Addr) policy.Op {
	h.vms[a] = policy.VM{ID: v, Addr: a}
	return policy.Op{Kind: policy.PutVM, VM: h.vms[a], Name: policy.NewName{Text: []byte(db.Text)}}
}

func TestANameThatLosesItsHolderIsAbsentWithNoQuestion(t *testing.T) {
	for _, op := range []policy.Op{deletion, renameTo("old")} {
		h := usingDB(t)
		h.hear(op)
		h.bind(11, 8)
		h.restart(h.Save())
		h.wants(db, Absent)
		h.hear(h.creation(9, 12))
		h.wants(db, Present, 12)
	}
}

func TestNoNameIsAbsentIfItsNextHolderMayHaveBeenMissed(t *testing.T) {
	for name, steps := range map[string]func(*host){
		"a load":                        func(h *host) { h.hear(deletion); h.load(0) },
		"a load and a restart":          func(h *host) { h.hear(deletion); whole := h.Save(); h.load(0); h.restart(whole, h.SaveChanges()) },
		"an unsaved creation":           func(h *host) { h.hear(deletion); whole := h.Save(); h.hear(h.creation(9, 12)); h.restart(whole) },
		"a deletion after a load":       func(h *host) { h.load(0); h.hear(deletion) },
		"the same, with a restart":      func(h *host) { h.load(0); h.restart(h.Save()); h.hear(deletion) },
		"an answer from before a load":  func(h *host) { h.hear(deletion); h.load(0); h.learnFact(1, db, Fact{At: h.Head() - 1}) },
		"a name beneath, and a new one": func(h *host) { h.hear(renameTo("eu.db")); h.hear(h.creation(7, 10)); h.hear(deletion) },
	} {
		t.Run(name, func(t *testing.T) {
			h := usingDB(t)
			steps(h)
			h.wants(db, Unknown)
		})
	}
}

func TestALateAnswerDoesNotTieANameToItsAddressesNextHolder(t *testing.T) {
	for _, op := range []policy.Op{deletion, renameTo("old")} {
		h := newHost(t)
		h.bind(10, 6)
		ticket, _ := h.BeginAsking(h.now, 1)
		late := Answer{Fact: Fact{Target: Target{VM: 6, Addr: 10}, At: h.Head()}}
		h.hear(deletion, h.creation(9, 12))
		h.bind(10, 7)
		h.Learn(ticket, db, late)
		h.hear(op)
		h.wants(db, Unknown)
		h.wantsToAsk(db)
	}
}

func TestAfterALoadDeletedNamesAreAskedForLast(t *testing.T) {
	h := usingDB(t)
	h.hear(deletion)
	h.learn(1, web, Target{Group: 5})
	h.load(h.Head() + 1)
	h.wantsToAsk(web)
	h.learn(1, web, Target{Group: 5})
	h.wantsToAsk(db)
	h.restart(h.Save())
	h.wantsToAsk(db)
	h.learn(1, db, Target{})
	h.bind(11, 8)
	h.wants(db, Absent)
	h.wantsToAsk(Name{})
}

func TestANameThatChangesHandsIsNeverAbsent(t *testing.T) {
	h := usingDB(t)
	delete(h.vms, 10)
	h.hear(deletion, h.creation(9, 12))
	h.wants(db, Present, 12)
	h.hear(h.creation(7, 10), policy.Op{Kind: policy.DeleteVM, VM: policy.VM{Addr: 12}})
	h.wants(db, Present, 10)
	h.learnFact(1, db, Fact{Target: Target{VM: 8, Addr: 11}, At: h.Head() + 1})
	h.learnFact(1, web, Fact{Target: Target{Group: 5}, At: h.Head() + 1, HasMembers: true})
	h.wants(db, Early)
	h.wants(web, Early)
	h.bind(11, 8, 5)
	h.wants(db, Present, 11)
	h.wants(web, Present, 11)
}

func TestNamesOutlastAShedAndALoadThatHidesNoRename(t *testing.T) {
	h := usingDB(t)
	h.hear(policy.Op{Kind: policy.Renamed, Group: 5})
	heard := h.Head()
	h.advance(policy.Update{Drops: []id.Tenant{1}})
	h.restart(h.Save())
	h.load(heard)
	h.wants(db, Present, 10)
	h.load(h.Head() + 1)
	h.wants(db, Unknown)
	h.wantsToAsk(db)
}

func TestALoadThatHidesADeletionHasThatNameAskedFor(t *testing.T) {
	h := usingDB(t)
	h.load(0)
	before := h.Doubted(h.now)
	delete(h.vms, 10)
	h.load(0)
	if after := h.Doubted(h.now); len(before) > 0 || after[1] != db {
		t.Errorf("the host means to ask for %v, and after the deletion for %v", before, after)
	}
}

func TestAnEmptiedGroupsNameNeedsNoQuestion(t *testing.T) {
	h := newHost(t)
	h.bind(1, 1, 5)
	h.learnFact(1, web, Fact{Target: Target{Group: 5}, At: h.Head(), HasMembers: true})
	h.bind(1, 1)
	h.restart(h.Save())
	h.wants(web, Absent)
	h.hear(policy.Op{Kind: policy.Renamed, Group: 6, Name: policy.NewName{Text: []byte("eu.web")}})
	h.wants(web, Unknown) // It is no longer absent.
}

func TestNamesEndWithTheirTenantsStayAndWithTheirEpoch(t *testing.T) {
	for _, u := range []policy.Update{{Epoch: 2}, {Network: new(policy.Network)}} {
		h := usingDB(t)
		h.left = u.Epoch == 0
		h.advance(u)
		h.restart(h.SaveChanges())
		h.wants(db, Unknown)
	}
}

func TestSavedNamesAreTrustedOnlyIfTheDiskHadCaughtUp(t *testing.T) {
	h, cache := usingDB(t), Name{Text: "cache"}
	h.bind(11, 8)
	h.learn(1, cache, Target{VM: 8, Addr: 11})
	before := h.Save()
	h.hear(rename)
	h.restart(before, h.SaveChanges())
	h.wants(db, Unknown)
	h.wants(cache, Present, 11)
	h.restart(before)
	h.wants(db, Unknown)
}

func TestEachNameHasOneOwnerThatTheHostKnowsWithNoQuestion(t *testing.T) {
	h, kept := newHost(t), Name{Text: "payroll.corp"}
	delegate := func(zones ...string) {
		d := policy.Delegation{Zones: zones, Kept: []policy.KeptName{{Tenant: 1, Text: kept.Text}, {Tenant: 2, Text: "mirror.corp"}}}
		h.advance(policy.Update{Network: &policy.Network{Outside: policy.Outside{Delegation: d}}})
	}
	delegate("corp", "eu.lab")
	h.bind(10, 7)
	h.learn(1, kept, Target{VM: 7, Addr: 10})
	h.restart(h.Save())
	h.wants(kept, Present, 10)
	for text, outcome := range map[string]Outcome{"corp": Operators, "mirror.corp": Operators, "a.b.eu.lab": Operators, "lab": Unknown, "acorp": Unknown} {
		h.wants(Name{Text: text}, outcome)
	}
	h.wants(Name{Text: "corp", Group: true}, Unknown)
	for text, outcome := range map[string]Outcome{"lab": Present, "us.lab": Absent, kept.Text: Present} {
		h.learn(1, Name{Text: text}, Target{})
		h.wants(Name{Text: text}, outcome)
	}

	// An agent that has died with a delegation unsaved leaves the next unable to deny a name, or to pass one on.
	before := h.Save()
	delegate("site")
	h.restart(before)
	for _, text := range []string{"corp", "site"} {
		h.learn(1, Name{Text: text}, Target{})
		h.wants(Name{Text: text}, Early)
	}
	delegate("site")
	h.wants(Name{Text: "corp"}, Absent)
	h.wants(Name{Text: "site"}, Operators)
}

func TestAZoneIsReadAsTyped(t *testing.T) {
	for typed, want := range map[string]string{
		"corp.internal": "corp", " EU.Corp.Internal. ": "eu.corp", "*.corp.internal": "corp", ".corp.internal": "corp",
		"corp": "", "example.com": "", "internal": "", "a.group.internal": "", "a..b.internal": "", "a b.internal": "", "": "",
	} {
		if got, err := ParseZone(typed); got != want || (err != nil) != (want == "") {
			t.Errorf("%q gives %q: %v", typed, got, err)
		}
	}
}

func TestANameInUseFollowsItsHoldersWithNoQuestion(t *testing.T) {
	h := usingDB(t)
	h.learn(1, web, Target{Group: 5})
	h.bind(11, 8, 6)
	h.hear(policy.Op{Kind: policy.Renamed, VM: h.vms[11], Name: policy.NewName{Text: []byte("db")}})
	h.hear(policy.Op{Kind: policy.Renamed, Group: 6, Name: policy.NewName{Text: []byte("web")}})
	h.wants(db, Present, 11)
	h.wants(web, Present, 11)

	h.hear(policy.Op{Kind: policy.DeleteVM, VM: policy.VM{Addr: 11}})
	h.learn(1, db, Target{})
	h.learn(1, web, Target{})
	h.restart(h.Save())
	h.vms[12] = policy.VM{ID: 9, Addr: 12, Groups: []id.Group{7}}
	h.hear(policy.Op{Kind: policy.PutVM, VM: h.vms[12], Name: policy.NewName{Text: []byte("db")}})
	h.hear(policy.Op{Kind: policy.Renamed, Group: 7, Name: policy.NewName{Text: []byte("web"), Quarantined: true}})
	h.wants(db, Present, 12)
	h.wants(web, Absent)
	h.hear(policy.QuarantineNotice(false))
	h.wants(web, Present, 12)
}

func TestAGroupGivesNoMemberBeforeItsChangesWaitForTheHostNorInQuarantine(t *testing.T) {
	h := newHost(t)
	h.bind(1, 1, 5)
	h.learnFact(1, web, Fact{Target: Target{Group: 5}, At: h.Head() + 1, MembersFrom: h.Head() + 1})
	h.wants(web, Early)
	h.advance(policy.Update{})
	h.wants(web, Present, 1)
	h.hear(policy.QuarantineNotice(true))
	h.restart(h.SaveChanges())
	h.wants(web, Absent)
	h.hear(policy.QuarantineNotice(false))
	h.wants(web, Present, 1)
}

func TestOneListingServesAllOfATenantsGroups(t *testing.T) {
	h := newHost(t)
	for a := range policy.Addr(20_000) {
		h.vms[a+1] = policy.VM{ID: id.VM(a + 1), Groups: []id.Group{id.Group(a + 1)}}
	}
	for g := id.Group(1); g <= 1000; g++ {
		name := Name{Text: fmt.Sprint("g", int(g)), Group: true}
		h.learn(1, name, Target{Group: g})
		h.wants(name, Present, policy.Addr(g))
	}
	if h.scans != 1 {
		t.Errorf("the tenant was listed %d times", h.scans)
	}
}

func TestABusyTenantsGroupIsListedOnceAndNeverHasAFormerMember(t *testing.T) {
	h := newHost(t)
	for a := range policy.Addr(100_000) {
		h.vms[a+1] = policy.VM{ID: id.VM(a + 1), Groups: []id.Group{5}}
	}
	h.learn(1, web, Target{Group: 5})
	for range 100 {
		r := h.Resolve(1, web, MostMembers, h.Head())
		if len(r.Addrs) < MostMembers-100 || slices.ContainsFunc(r.Addrs, func(a policy.Addr) bool { return h.vms[a].Groups == nil }) {
			t.Fatalf("an answer of %d addresses is short, or has a former member", len(r.Addrs))
		}
		h.bind(r.Addrs[0], 1<<30)
	}
	if h.scans > 1 {
		t.Errorf("the group was listed %d times at once", h.scans)
	}
}

func TestAGroupsListFollowsTheUpdates(t *testing.T) {
	h := newHost(t)
	h.bind(1, 1, 5)
	h.learn(1, web, Target{Group: 5})
	h.wants(web, Present, 1)
	h.bind(2, 2, 5)
	h.bind(2, 2, 4, 5)
	h.wants(web, Present, 1, 2)
	h.bind(1, 1)
	h.wants(web, Present, 2)
	if h.scans != 1 {
		t.Errorf("the group was listed %d times", h.scans)
	}
	// More pass through than a list holds, while nobody asks.
	for a := range policy.Addr(MostMembers) {
		h.bind(100+a, 3, 5)
		delete(h.vms, 100+a)
	}
	h.bind(3, 3, 5)
	h.wants(web, Present, 2, 3)
	h.vms[4] = policy.VM{ID: 4, Groups: []id.Group{5}}
	h.load(0)
	h.wants(web, Present, 2, 3, 4)
}

func TestAFloodOfNamesCostsOnlyItsTenant(t *testing.T) {
	h := newHost(t)
	h.bind(10, 7)
	h.learn(1, db, Target{VM: 7, Addr: 10})
	for i := range 2 * Capacity {
		h.learn(2, Name{Text: fmt.Sprint(i)}, Target{})
	}
	asked := 0
	for _, may := h.BeginAsking(h.now, 2); may && asked < 10_000; _, may = h.BeginAsking(h.now, 2) {
		asked++
	}
	h.wants(db, Present, 10)
	if _, may := h.BeginAsking(h.now, 1); !may || asked > 1000 || h.size != Capacity {
		t.Errorf("the flood asked %d questions at once, the book has %d names, and its neighbour may ask: %v", asked, h.size, may)
	}
}
