package api_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// through returns the events up to a version, but for bookmarks. The stream must have one at that version.
func (l *listener) through(last client.Version) (events []client.Event) {
	l.Helper()
	for l.last < last {
		e, err, more := l.next()
		if err != nil || !more {
			l.Fatalf("the stream ended after version %d: %v", l.last, err)
		}
		if l.last = e.Version; !e.IsBookmark() {
			events = append(events, e)
		}
	}
	return events
}

// selected is what the manual says that a filter leaves of an event.
func selected(e client.Event, q client.EventQuery) (_ client.Event, shown bool) {
	changes := e.Changes
	e.Changes, e.VMs = nil, slices.DeleteFunc(slices.Clone(e.VMs), func(v client.VMEvent) bool { return v.ID != q.VM })
	if len(e.VMs) == 0 {
		e.VMs = nil
	}
	for _, c := range changes {
		c.Details = slices.DeleteFunc(slices.Clone(c.Details), func(d client.AuditDetail) bool {
			return cmp.Or(q.Group, d.Group) != d.Group || cmp.Or(q.VM, d.VM) != d.VM || cmp.Or(q.Address, d.Address) != d.Address
		})
		if len(c.Details) > 0 && cmp.Or(q.Token, c.Actor) == c.Actor {
			e.Changes = append(e.Changes, c)
		}
	}
	return e, len(e.Changes)+len(e.Outcomes)+len(e.VMs) > 0
}

func TestAFilteredStreamIsASelectionFromTheWhole(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, ctx := rand.New(rand.NewPCG(seed, 0)), t.Context()
			c := apitest.Start(t)
			acme := c.NewTenant("acme")
			second := must(acme.Client.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant}))
			writers := []*client.TenantClient{acme.TenantClient, acme.Client.WithToken(second.Secret).Tenant(client.Self)}
			must(acme.Change(ctx, []client.Edit{{AddRange: "10.9.0.0/24"}}))
			var groups []client.GroupID
			var vms []client.VMID
			for i := range 3 {
				must(acme.CreateGroup(ctx, group(fmt.Sprint("g", i))))
				groups = append(groups, must(acme.Group(ctx, client.GroupID(fmt.Sprint("g", i)))).ID)
				must(acme.CreateVM(ctx, client.VMSpec{Name: fmt.Sprint("v", i)}))
				vms = append(vms, must(acme.VM(ctx, client.VMID(fmt.Sprint("v", i)))).ID)
			}
			queries := []client.EventQuery{
				{Group: groups[0]}, {VM: vms[0]}, {Token: second.ID}, {Address: "10.9.0.4"}, {Address: "10.9.0.5", Token: second.ID},
				{Group: groups[1], VM: vms[1]}, {Group: groups[2], Token: acme.Token.ID},
			}
			whole := listen(t, acme.Events, client.EventQuery{})
			began := whole.last
			var live []*listener
			for _, q := range queries {
				live = append(live, listen(t, acme.Events, q))
			}
			for i := range 40 {
				var edits []client.Edit
				for j := range 1 + random.IntN(4) {
					g, v := groups[random.IntN(3)], vms[random.IntN(3)]
					edits = append(edits, []client.Edit{
						{AddRule: &client.AddRule{Group: g, Rule: rule(fmt.Sprint("ingress tcp/", 1+4*i+j, " from 0.0.0.0/0"))}},
						{AddMember: &client.Member{Group: g, VM: v}}, {RemoveMember: &client.Member{Group: g, VM: v}},
						{StopVM: v}, {StartVM: v}, {CreateVM: &client.VMSpec{Name: fmt.Sprint("new-", i, "-", j), Groups: []client.GroupID{g}}},
					}[random.IntN(6)])
				}
				_, _ = writers[random.IntN(2)].Change(ctx, edits) // Some are refused.
			}
			last := must(acme.Change(ctx, []client.Edit{{AddRule: &client.AddRule{Group: groups[0], Rule: rule("ingress udp/1 from 0.0.0.0/0")}}}))
			all := whole.through(last.Version)
			for i, q := range queries {
				for _, after := range []client.Version{began, all[random.IntN(len(all)-1)].Version} {
					var want []client.Event
					for _, e := range all {
						if e, shown := selected(e, q); shown && e.Version > after {
							want = append(want, e)
						}
					}
					l := live[i]
					if resumed := q; after != began {
						resumed.After = &after
						l = listen(t, acme.Events, resumed)
					}
					if got := l.through(want[len(want)-1].Version); !reflect.DeepEqual(got, want) {
						t.Fatalf("after version %d, the filter %+v gives\n%+v, and not\n%+v", after, q, got, want)
					}
				}
			}
		})
	}
}

func TestALargeChangeIsDescribedOnceForAllItsFilteredReaders(t *testing.T) {
	allocated := func(readers int) uint64 {
		acme := apitest.Start(t).NewTenant("acme")
		must(acme.CreateGroup(t.Context(), group("small")))
		edits := []client.Edit{{AddRule: &client.AddRule{Group: "small", Rule: rule("ingress tcp/1 from 0.0.0.0/0")}}}
		for i := range 20 {
			big := group(fmt.Sprint("big", i))
			for port := range 150 {
				big.Rules = append(big.Rules, rule(fmt.Sprint("ingress tcp/", port+1, " from 0.0.0.0/0")))
			}
			edits = append(edits, client.Edit{CreateGroup: &big})
		}
		var listeners []*listener
		for range readers {
			listeners = append(listeners, listen(t, acme.Events, client.EventQuery{Group: "small"}))
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		change := must(acme.Change(t.Context(), edits))
		for _, l := range listeners {
			l.through(change.Version)
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if one, many := allocated(1), allocated(50); many > 2*one {
		t.Errorf("the change allocates %d bytes with one reader, and %d with 50", one, many)
	}
}
