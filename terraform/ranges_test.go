package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func rangeOf(label, cidr string) string {
	return fmt.Sprintf("\nresource \"palisade_range\" %q { cidr = %q }\n", label, cidr)
}

func TestVMsGetTheirAddressesFromARange(t *testing.T) {
	w := newWorkspace(t)
	config := func(cidr string, host int) string {
		return rangeOf("r", cidr) + vmWith("any", "depends_on = [palisade_range.r]") +
			vmWith("db", fmt.Sprintf("fixed_address = cidrhost(palisade_range.r.cidr, %d)", host))
	}
	has := func(cidr, address string) string {
		t.Helper()
		db := must(w.VM(t.Context(), "db"))
		if ranges := must(w.Get(t.Context())).Ranges; !slices.Equal(ranges, []string{cidr}) || db.Address != address {
			t.Errorf("the ranges are %v, and db has %s", ranges, db.Address)
		}
		return string(db.ID)
	}
	w.fails("plan", config("198.51.100.0/24", 50), "is not private")
	w.write(config("172.20.0.0/24", 50))
	if out := w.tofu("apply"); strings.Contains(out, leaks) {
		t.Errorf("the first apply warns:\n%s", out)
	}
	w.fails("apply", config("172.20.0.0/24", 50)+rangeOf("again", "172.20.0.0/24"), "has the range 172.20.0.0/24 already")
	first := has("172.20.0.0/24", "172.20.0.50")
	w.apply(config("172.20.0.0/16", 50))
	if has("172.20.0.0/16", "172.20.0.50") != first {
		t.Error("a wider range has replaced a VM")
	}
	w.apply(config("172.20.0.0/16", 60))
	if has("172.20.0.0/16", "172.20.0.60") == first {
		t.Error("a VM has changed its address")
	}
	w.apply("")
	if ranges := must(w.Get(t.Context())).Ranges; ranges != nil {
		t.Errorf("%v are left", ranges)
	}
}

func TestARangeIsFoundAfterAnInterruptedUpdate(t *testing.T) {
	for _, refresh := range []string{"-refresh=true", "-refresh=false"} {
		t.Run(refresh, func(t *testing.T) {
			w := newWorkspace(t)
			w.apply(rangeOf("r", "172.20.0.0/24"))
			w.interrupter()(rangeOf("r", "172.20.0.0/16"), 1, false)
			w.tofu("destroy", refresh)
			if ranges := must(w.Get(t.Context())).Ranges; ranges != nil {
				t.Errorf("%v are left", ranges)
			}
		})
	}
}

func TestALeakByARangeIsFoundAtTheFirstStepThatMakesOnePossible(t *testing.T) {
	leaking := 0
	for seed := range uint64(1500) {
		d := drawer{rand.New(rand.NewPCG(seed, 2))}
		tenant := toyTenant{rules: map[client.GroupID][]client.Rule{}, groups: map[client.VMID][]client.GroupID{"a": d.toyGroups(), "b": d.toyGroups(), "c": nil}, blocks: d.toyBlocks()}
		steps := []step{{VM: &stepVM{ID: "a", Groups: d.toyGroups()}}}
		for _, g := range toyGroups {
			tenant.rules[g], steps = d.toyRules(), append(steps, step{Emptied: []client.GroupID{g}, Rules: map[client.GroupID]stepList[client.Rule]{g: {Known: d.toyRules()}}})
		}
		places := append(prefixesOf([]string{"192.0.2.0/24", "192.0.2.0/25", "192.0.2.128/25"}), policy.Prefix{}, policy.Prefix{})
		for _, i := range d.Perm(len(places))[:2] {
			if steps = append(steps, step{Range: &stepRange{From: places[i], To: places[d.IntN(len(places))]}}); places[i].Bits > 0 {
				tenant.ranges = append(tenant.ranges, places[i])
			}
		}
		d.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
		for n := 1; n <= 4; n++ {
			found, can := findLeak(tenant.picture(), steps[:n]), tenant.canLeak(steps[:n])
			if (found != nil) != can {
				t.Fatalf("seed %d: after %d steps the search finds %+v", seed, n, found)
			}
			if can && (steps[found.early].Range != nil || steps[found.late].Range != nil) {
				leaking++
			}
			if can {
				break
			}
		}
	}
	if leaking < 100 {
		t.Errorf("only %d plans leak by a range", leaking)
	}
}

// Group g's rule for one address goes, and a VM comes that may get that address.
func TestARuleForOneAddressOfARangeCanMeetANewVM(t *testing.T) {
	tenant := toyTenant{
		rules:  map[client.GroupID][]client.Rule{"g": {ruleOf("ingress tcp/1 from 10.0.0.5")}, "h": {ruleOf("egress any to g")}},
		groups: map[client.VMID][]client.GroupID{"a": {"g"}, "b": {"h"}}, ranges: prefixesOf([]string{"10.0.0.0/24"}),
	}
	for _, replaced := range []client.VMID{"", "b"} {
		for asked, want := range map[string]bool{"10.0.0.5": true, "10.0.0.6": false, "0.0.0.0": replaced == ""} {
			made := &stepVM{ID: replaced, Name: "new", Groups: []client.GroupID{"h"}, Made: true, Address: prefixesOf([]string{asked})[0].Addr}
			if found := findLeak(tenant.picture(), []step{{VM: made}, {Emptied: []client.GroupID{"g"}}}); (found != nil) != want {
				t.Errorf("for a VM at %s in place of %q, the search finds %+v", asked, replaced, found)
			}
		}
	}
}

func TestARangeThatIsNotKnownYetMayHideAnyPrivateAddress(t *testing.T) {
	opens := step{Rules: map[client.GroupID]stepList[client.Rule]{"g": {Known: []client.Rule{ruleOf("egress any to 172.20.0.0/24")}}}}
	tenant := toyTenant{rules: map[client.GroupID][]client.Rule{"g": nil}, groups: map[client.VMID][]client.GroupID{"a": {"g"}}}
	if findLeak(tenant.picture(), []step{opens, {Range: &stepRange{ToUnknown: true}}}) == nil {
		t.Error("a new rule may come before the range that hides its network")
	}
	tenant.rules["g"], tenant.ranges = opens.Rules["g"].Known, prefixesOf([]string{"172.20.0.0/24"})
	if findLeak(tenant.picture(), []step{{Emptied: []client.GroupID{"g"}}, {Range: &stepRange{From: tenant.ranges[0], ToUnknown: true}}}) == nil {
		t.Error("an old rule may outlast the range that hid its network")
	}
}
