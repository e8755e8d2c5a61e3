package names

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// host has one table for all tenants.
type host struct {
	*testing.T
	*Book
	vms   map[policy.Addr]policy.VM
	scans int
	now   time.Duration
}

func newHost(t *testing.T) *host {
	h := &host{T: t, vms: map[policy.Addr]policy.VM{}}
	h.Book = NewBook(h, rand.New(rand.NewPCG(1, 1)))
	return h
}

func (h *host) VMAt(_ id.Tenant, a policy.Addr) (policy.VM, bool) { return h.vms[a], true }

func (h *host) Members(_ id.Tenant, g id.Group) (members []policy.Addr, _ int) {
	h.scans++
	for a, v := range h.vms {
		if slices.Contains(v.Groups, g) {
			members = append(members, a)
		}
	}
	return members, len(h.vms)
}

func (h *host) hear(op policy.Op) {
	h.Follow(&policy.Update{Edits: []policy.Edit{{Tenant: 1, Ops: policy.AppendChange(nil, 1, op)}}})
}

func (h *host) bind(a policy.Addr, v id.VM, groups ...id.Group) {
	h.vms[a] = policy.VM{ID: v, Addr: a, Groups: groups}
	h.hear(policy.Op{Kind: policy.PutVM, VM: h.vms[a]})
}

func (h *host) learn(t id.Tenant, n Name, target Target) {
	h.now += leastAskGap
	ticket, _ := h.BeginAsking(h.now, t)
	h.Learn(ticket, n, Answer{Target: target})
}

func (h *host) wants(n Name, sure bool, addrs ...policy.Addr) {
	h.Helper()
	r := h.Resolve(h.now, 1, n, MostMembers)
	slices.Sort(r.Addrs)
	if r.Failed || r.Sure != sure || !slices.Equal(r.Addrs, addrs) {
		h.Errorf("%v gives %+v, want %v and sure: %v", n, r, addrs, sure)
	}
}

var db, web = Name{Text: "db"}, Name{Text: "web", Group: true}

func TestParse(t *testing.T) {
	for domain, want := range map[string]string{
		"DB_1.Internal.": "{db_1 false} true", "db.eu.internal.": "{db.eu false} true", "Web.GROUP.internal.": "{web true} true",
		"internal.": "{ false} true", "group.internal.": "{ true} true", "subgroup.internal.": "{subgroup false} true",
		"notinternal.": "{ false} false", "db.internal.example.com.": "{ false} false",
	} {
		if got := fmt.Sprint(Parse(domain)); got != want {
			t.Errorf("%s is %s, want %s", domain, got, want)
		}
	}
}

func TestANameEndsWithItsBindingOrItsRename(t *testing.T) {
	h := newHost(t)
	h.learn(1, db, Target{})
	h.wants(db, true)
	h.bind(10, 7)
	h.wants(db, false)
	h.learn(1, db, Target{VM: 7, Addr: 10})
	byID := Name{Text: id.VM(7).String()}
	h.learn(1, byID, Target{VM: 7, Addr: 10})
	h.bind(11, 8)
	h.wants(db, true, 10)

	rename := policy.Op{Kind: policy.Renamed, VM: policy.VM{Addr: 10}}
	overtaken, _ := h.BeginAsking(h.now, 1)
	h.hear(rename)
	h.wants(db, false)
	h.wants(byID, true, 10)
	h.Learn(overtaken, db, Answer{Target: Target{VM: 7, Addr: 10}})
	h.wants(db, false, 10)

	h.bind(10, 9)
	h.wants(byID, false)
}

func TestNamesOutlastARestartAndALoadButNoRestore(t *testing.T) {
	h := newHost(t)
	h.bind(10, 7)
	h.learn(1, db, Target{VM: 7, Addr: 10})
	h.Follow(&policy.Update{Reset: true, Loads: []policy.Load{{Tenant: 1}}})
	h.wants(db, false, 10)

	saved := h.Save()
	h.Book = NewBook(h, h.rand)
	h.Restore(saved)
	h.wants(db, false, 10)
	h.Follow(&policy.Update{Epoch: 2, Reset: true, Loads: []policy.Load{{Tenant: 1}}})
	h.wants(db, false)
}

func TestABusyTenantsGroupIsListedOnceAndNeverHasAFormerMember(t *testing.T) {
	h := newHost(t)
	for a := range policy.Addr(100_000) {
		h.vms[a+1] = policy.VM{ID: id.VM(a + 1), Groups: []id.Group{5}}
	}
	h.learn(1, web, Target{Group: 5})
	for range 100 {
		r := h.Resolve(h.now, 1, web, MostMembers)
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
	h.wants(web, true, 1)
	h.bind(2, 2, 5)
	h.bind(2, 2, 4, 5)
	h.wants(web, true, 1, 2)
	h.bind(1, 1)
	h.wants(web, true, 2)
	if h.scans != 1 {
		t.Errorf("the group was listed %d times", h.scans)
	}
	// More pass through than a list holds, while nobody asks.
	for a := range policy.Addr(MostMembers) {
		h.bind(100+a, 3, 5)
		delete(h.vms, 100+a)
	}
	h.bind(3, 3, 5)
	h.wants(web, true, 2, 3)
	h.vms[4] = policy.VM{ID: 4, Groups: []id.Group{5}}
	h.Follow(&policy.Update{Loads: []policy.Load{{Tenant: 1}}})
	h.wants(web, false, 2, 3, 4)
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
	h.wants(db, true, 10)
	if _, may := h.BeginAsking(h.now, 1); !may || asked > 1000 || h.size != Capacity {
		t.Errorf("the flood asked %d questions at once, the book has %d names, and its neighbour may ask: %v", asked, h.size, may)
	}
}
