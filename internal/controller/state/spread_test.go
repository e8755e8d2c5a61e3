package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/place"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// inZones has a host for each letter, in the zone of that name.
func inZones(t *testing.T, zones string) *fixture {
	f := newFixture(t, len(zones), "10.0.0.0/20")
	for i, h := range f.hostIDs {
		f.must(putInZone(h, zones[i:i+1]))
	}
	return f
}

func putInZone(h id.Host, zone string) apply.Command {
	return apply.Command{UpdateHost: &apply.UpdateHost{Host: h, Zone: zone}}
}

var overHosts, overZones = model.Spread{Group: "g"}, model.Spread{Group: "g", OverZones: true}

// A smaller VM would be refused too, so the refusal must not blame the size.
func TestACreateInAZoneThatIsAwaySaysSo(t *testing.T) {
	f := inZones(t, "ab")
	f.must(apply.Command{CordonHost: &apply.CordonHost{Host: f.hostIDs[1], Cordoned: true}})
	f.refused(f.edits(change.Edit{CreateVM: &change.CreateVM{Zone: "b"}}), model.CodeNoCapacity, "no host in zone b", "none is live and open")
}

func TestAVMIsCreatedWithinItsBoundsOrIsToldWhyNot(t *testing.T) {
	f := inZones(t, "aab")
	create := func(c change.CreateVM) apply.Command { return f.edits(change.Edit{CreateVM: &c}) }
	f.refused(create(change.CreateVM{Zone: "c"}), model.CodeNotFound, "choose from a, b")
	f.refused(create(change.CreateVM{Count: 4, Spread: overHosts}), model.CodeNoCapacity, "has a VM of spread group g already")
	f.refused(create(change.CreateVM{Count: 3, Spread: overHosts, Zone: "a"}), model.CodeNoCapacity, "every host in zone a")
	f.refused(create(change.CreateVM{Count: 3, Spread: overZones}), model.CodeNoCapacity, "needs a zone with no other VM")
	f.refused(create(change.CreateVM{Count: 2, Zone: "b", Size: model.Size{CPUs: 40}}), model.CodeNoCapacity, "no host in zone b")
	f.refused(create(change.CreateVM{Zone: "b", Host: f.hostIDs[0]}), model.CodeConflict, "must be in zone b")
	f.refused(create(change.CreateVM{Count: 2, Spread: overHosts, Host: f.hostIDs[0]}), model.CodeConflict, "share a host")
	for _, zone := range []string{"a", " B "} { // the first VM leaves the second its zone, whichever that is
		f.change(change.Edit{CreateVM: &change.CreateVM{Name: "any", Spread: overZones}}, change.Edit{CreateVM: &change.CreateVM{Name: "one", Zone: zone, Spread: model.Spread{Group: "G", OverZones: true}}})
		f.refused(create(change.CreateVM{Spread: overHosts}), model.CodeConflict, "are spread over zones")
		checkBounds(t, f.Live)
		f.change(deleteVM("any"), deleteVM("one"))
	}
	f.must(create(change.CreateVM{Count: 3, Spread: overHosts}))
	f.tenant = f.newTenant("other")
	f.must(create(change.CreateVM{Count: 2, Spread: overZones}))
}

func TestASpreadGroupHasALimit(t *testing.T) {
	f := newFixture(t, model.MaxSpreadVMs+1, "10.0.0.0/20")
	quotas := model.DefaultQuotas()
	quotas.VMs, quotas.CPUs = 1000, 1000
	f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Quotas: quotas}})
	f.change(change.Edit{CreateVM: &change.CreateVM{Count: model.MaxSpreadVMs, Spread: overHosts}})
	f.refused(f.edits(change.Edit{CreateVM: &change.CreateVM{Spread: overHosts}}), model.CodeQuota, "over 256 VMs")
}

func TestMovesDrainsAndNewZonesKeepToBounds(t *testing.T) {
	f := inZones(t, "aabc")
	a1, a2, b, c := f.hostIDs[0], f.hostIDs[1], f.hostIDs[2], f.hostIDs[3]
	f.change(change.Edit{CreateVM: &change.CreateVM{Name: "x", Host: a1, Zone: "a", Spread: overZones}}, change.Edit{CreateVM: &change.CreateVM{Name: "y", Host: b, Spread: overZones}})
	move := func(name string, to id.Host) apply.Command {
		return f.edits(change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{Name: name}, Host: to}})
	}
	f.refused(move("x", c), model.CodeConflict, "must be in zone a")
	f.refused(move("y", a2), model.CodeConflict, "share zone a")
	f.refused(putInZone(a1, "c"), model.CodeConflict, "acme/x", "must be in zone a")
	f.refused(putInZone(b, "a"), model.CodeConflict, "acme/y", "share zone a")
	f.must(apply.Command{DrainHost: &apply.DrainHost{Host: a1}})
	f.must(apply.Command{DrainHost: &apply.DrainHost{Host: b}})
	equal(t, "hosts", [2]id.Host{f.vm("x").Host, f.vm("y").Host}, [2]id.Host{a2, c})
	f.refused(apply.Command{DrainHost: &apply.DrainHost{Host: a2}}, model.CodeNoCapacity, "no other host in zone a can take VM acme/x")
	f.refused(apply.Command{DrainHost: &apply.DrainHost{Host: c}}, model.CodeNoCapacity, "acme/y", "spread group g")
	f.lose(c)
	equal(t, "a VM that cannot be rescued says why", f.vm("y").Host == c && strings.Contains(f.vm("y").Reason, "spread group"), true)
	f.must(apply.Command{RevokeHost: &apply.HostCommand{Host: a2}})
	f.refused(apply.Command{EnrolHost: &apply.EnrolHost{Name: "host-1", Zone: "b", Capacity: model.Size{CPUs: 64, MemoryMiB: 1 << 16}, Key: [32]byte{1}}}, model.CodeConflict, "must be in zone a")
}

func TestAVMThatIsMovingHasASeatOnBothHosts(t *testing.T) {
	f, from, to := moveFixture(t)
	f.must(putInZone(from, "a"))
	f.must(putInZone(to, "b"))
	f.change(change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: "db"}, Zone: new("a"), Spread: &overHosts}})
	f.refused(f.edits(moveTo("db", to)), model.CodeConflict, "must be in zone a")
	f.refused(f.edits(moveTo("db", 0)), model.CodeNoCapacity, "no other host in zone a")
	f.must(putInZone(to, "a"))
	f.change(moveTo("db", 0))
	second := f.edits(change.Edit{CreateVM: &change.CreateVM{Name: "second", Image: f.vm("db").Image, Spread: overHosts}})
	for _, step := range moveSteps {
		f.refused(second, model.CodeNoCapacity, "spread group g")
		f.refused(putInZone(to, "b"), model.CodeConflict, "acme/db")
		step(f, "db")
	}
	f.must(second)
	equal(t, "its host", f.vm("second").Host, from)
}

func TestAVMTakesOnlyBoundsThatItsHostSuits(t *testing.T) {
	f := inZones(t, "ab")
	f.change(change.Edit{CreateVM: &change.CreateVM{Name: "v", Count: 2, Host: f.hostIDs[0]}})
	update := func(name string, zone *string, spread *model.Spread) apply.Command {
		return f.edits(change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{Name: name}, Zone: zone, Spread: spread}})
	}
	f.refused(update("v-1", new("b"), nil), model.CodeConflict, "must be in zone b")
	f.must(update("v-1", new("a"), &overHosts))
	f.refused(update("v-2", nil, &overHosts), model.CodeConflict, "share a host")
	f.must(update("v-1", new(""), &model.Spread{}))
	f.must(update("v-2", nil, &overZones))
	f.must(putInZone(f.hostIDs[0], "b"))
}

func TestRandomHistoriesKeepEveryVMWithinItsBounds(t *testing.T) {
	bounded := 0
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := newRandomCommands(t, seed)
			r.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("10.9.0.0/24")}})
			for step := range 1000 {
				c := r.next()
				if c.Change != nil {
					r.addBounds(c.Change)
				}
				if step < 10 || r.IntN(20) == 0 {
					c = putInZone(r.host(), r.name("z"))
				}
				r.run(c)
				if step%100 == 0 {
					checkBounds(t, reload(t, r.Live))
				}
				bounded += checkBounds(t, r.Live)
				checkChoice(t, r.Live, &model.VM{ID: 1, Size: model.Size{CPUs: 1 + r.IntN(64), MemoryMiB: 1 + r.IntN(16<<10)}, Zone: pick(r.Rand, []string{"", "z1"})})
			}
		})
	}
	equal(t, "many VMs had bounds", bounded > 5000, true)
}

func (r *randomCommands) addBounds(c *change.Change) {
	for _, e := range c.Edits {
		zone, spread := pick(r.Rand, []string{"", "", r.name("z")}), pick(r.Rand, []model.Spread{{}, overHosts, overZones, {Group: "h", OverZones: false}})
		if e.CreateVM != nil {
			e.CreateVM.Zone, e.CreateVM.Spread = zone, spread
		} else if e.UpdateVM != nil {
			e.UpdateVM.Zone, e.UpdateVM.Spread = &zone, &spread
		}
	}
}

// checkBounds compares the VMs' records in pairs, and then the indexes with them. It returns how many have bounds.
func checkBounds(t *testing.T, s *Live) (bounded int) {
	t.Helper()
	vms, members, seats, down := slices.Collect(s.AllVMs()), 0, 0, map[model.Status]int{}
	for _, v := range vms {
		bounded, members = bounded+model.CountTrue(v.IsBounded()), members+model.CountTrue(v.Spread.Group != "")
		status, _ := s.Status(v)
		down[status]++
		for _, h := range slices.DeleteFunc([]id.Host{v.Host, v.Transfer.To}, func(h id.Host) bool { return h == 0 }) {
			zone := s.HostEntry(h).Zone
			seats += model.CountTrue(v.Spread.Group != "")
			equal(t, "a VM is in its zone", v.Zone == "" || v.Zone == zone, true)
			for _, other := range vms {
				if other != v && other.Tenant == v.Tenant && v.Spread.Group != "" && other.Spread.Group == v.Spread.Group {
					equal(t, "a group's way of spreading", other.Spread, v.Spread)
					equal(t, "two members share a host", other.Host == h || other.Transfer.To == h, false)
					equal(t, "two members share a zone", v.Spread.OverZones && (zone == "" || s.ZoneOf(other) == zone), false)
				}
			}
		}
	}
	for groups := range new(s.Spreads()).Values() {
		for _, g := range groups.All() {
			members, seats = members-g.VMs, seats-g.Seats.Len()
		}
	}
	equal(t, "members and seats that are not indexed", [2]int{members, seats}, [2]int{})
	equal(t, "crashed and failed VMs", [2]int{s.Counts().VMsCrashed, s.Counts().VMsFailed}, [2]int{down[model.StatusCrashed], down[model.StatusFailed]})
	return bounded
}

// checkChoice compares placement with a look at every host.
func checkChoice(t *testing.T, s *Live, v *model.VM) {
	t.Helper()
	var best store.Slot
	for h := range s.EachHost() {
		suits := h.Open() && h.Kind != vm.Guests && h.Used.Plus(v.Size).Within(h.Capacity) && (v.Zone == "" || v.Zone == h.Zone)
		if slot := store.SlotOf(&h.Host); suits && (best.Host == 0 || slot.Before(&best)) {
			best = slot
		}
	}
	equal(t, "the chosen host", place.New(s.View).Find(v, 0), best.Host)
}
