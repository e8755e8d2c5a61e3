package state

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

var (
	compoundFrom  = flag.Uint64("compound.from", 0, "the first seed of the tests of compound changes")
	compoundSeeds = flag.Uint64("compound.seeds", 0, "how many seeds they run, in place of their few")
)

// eachCompoundSeed runs a history for each seed, and shows its last changes if it fails or panics.
func eachCompoundSeed(t *testing.T, few uint64, history func(t *testing.T, seed uint64, story *[]string)) {
	t.Parallel()
	for n := range cmp.Or(*compoundSeeds, few) {
		seed := *compoundFrom + n
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			var story []string
			defer func() {
				if cause := recover(); cause != nil {
					t.Errorf("panic: %v\n%s", cause, debug.Stack())
				}
				if t.Failed() {
					t.Log("after", strings.Join(story[max(0, len(story)-10):], "\n"))
				}
			}()
			history(t, seed, &story)
		})
	}
}

// newZonedGuests has three hosts for guests in two zones, and a floating pool.
func newZonedGuests(t *testing.T, seed uint64) *randomCommands {
	r := newRandomCommands(t, seed)
	r.fixture = newFixture(t, 0, "10.0.0.0/26")
	r.addGuests()
	for i, h := range r.hostIDs {
		r.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: h, Zone: []string{"a", "b", "a"}[i]}})
		r.noteStore(h, vm.StoreStatus{ID: id.Store(h), Generation: 1, HoldsMiB: 2000, Repository: vm.RepositoryStatus{Version: r.Repository().Version}})
	}
	r.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.0/30"), Floating: true}})
	return r
}

// vmEdit draws any edit of one VM that the API's list of edits can carry.
func (r *randomCommands) vmEdit(t id.Tenant, name string) change.Edit {
	v := model.VMRef{Name: name}
	own := cmp.Or(r.VM(t, v), &store.NoVM)
	host := pick(r.Rand, []id.Host{0, own.Host, own.Host, own.Transfer.To, r.host(), r.host()})
	addr, flip := prefix("203.0.113.0/32").Addr+policy.Addr(r.IntN(4)), r.IntN(2) == 0
	zone := pick(r.Rand, []string{"", "a", "b"})
	spread := pick(r.Rand, []model.Spread{{}, {Group: "s"}, {Group: "s"}, {Group: "z", OverZones: true}})
	update := func(u change.UpdateVM) change.Edit { u.VM = v; return change.Edit{UpdateVM: &u} }
	guard := func(p change.SafeguardsPatch) change.Edit { return update(change.UpdateVM{Safeguards: &p}) }
	return pick(r.Rand, []change.Edit{
		{StartVM: &v}, {StartVM: &v}, {StopVM: &v, Force: flip}, {RebootVM: &v, Force: flip}, {ResetDisk: &v}, {ResetDisk: &v}, {RecoverVM: &v}, {RecoverVM: &v},
		{RescueVM: &change.RescueVM{VM: v, Image: "debian"}}, {UnrescueVM: &v, Force: flip},
		{MoveVM: &change.MoveVM{VM: v, Host: host, Live: flip}}, {MoveVM: &change.MoveVM{VM: v, Host: host, Live: flip}}, {MoveVM: &change.MoveVM{VM: v, Host: host, Force: flip}},
		{MoveVM: &change.MoveVM{VM: v, Host: host, LoseDisk: true}},
		update(change.UpdateVM{Size: &model.Size{CPUs: 1 + r.IntN(4)}}), update(change.UpdateVM{DiskMiB: 100 + 50*r.IntN(5)}),
		update(change.UpdateVM{Name: new(r.name("guest"))}), pick(r.Rand, []change.Edit{update(change.UpdateVM{Zone: &zone}), update(change.UpdateVM{Spread: &spread})}),
		pick(r.Rand, []change.Edit{guard(change.SafeguardsPatch{Protected: new(r.IntN(3) == 0)}), guard(change.SafeguardsPatch{Life: new(1000 * r.IntN(2))}), guard(change.SafeguardsPatch{SnapshotEvery: new(60 * r.IntN(3))})}),
		pick(r.Rand, []change.Edit{{DeleteVM: &v}, {LimitVM: &change.LimitVM{VM: v, Limits: change.LimitsPatch{Bandwidth: new(r.IntN(3))}}}}),
		pick(r.Rand, []change.Edit{createGuest(name), createFrom(name, r.name("s")), {CreateVM: &change.CreateVM{Name: name, Image: "debian", Zone: zone, Spread: spread, Host: host}}}),
		pick(r.Rand, []change.Edit{{Cut: &change.Cut{VM: &v}}, {Lift: &change.Lift{VM: &v}}, {SuspendTenant: &change.SuspendTenant{}, Force: flip}, {ResumeTenant: &change.ResumeTenant{}}, {ResumeTenant: &change.ResumeTenant{}}}),
		pick(r.Rand, []change.Edit{{Take: &change.Take{VM: &v}}, {Attach: &change.Attach{Addr: addr, VM: v}}, {Detach: &addr}, {Release: &addr}}),
	})
}

func (r *randomCommands) compound() apply.Command {
	names := append(namesIn(r.TenantEntry(r.tenant).VMNames()), r.name("guest"))
	focus, edits := []string{pick(r.Rand, names), pick(r.Rand, names)}[:1+r.IntN(2)], []change.Edit(nil)
	for range 2 + r.IntN(3) {
		edits = append(edits, r.vmEdit(r.tenant, pick(r.Rand, focus)))
	}
	return r.edits(edits...)
}

func (r *randomCommands) surroundings() apply.Command {
	h, now := r.host(), r.Ledger().Version()
	v := pick(r.Rand, slices.Collect(r.AllVMs()))
	switch n := r.IntN(100); {
	case v == nil || n < 4:
		return r.edits(pick(r.Rand, []change.Edit{createGuest(r.name("guest")), createFrom(r.name("guest"), r.name("s")), createFrom(r.name("guest"), r.name("s"))}))
	case n < 6:
		var sessions []rollout.SessionRef
		for _, s := range r.Ledger().Host(v.Host).Sessions {
			sessions = append(sessions, rollout.SessionRef{Host: v.Host, Session: s.ID})
		}
		return apply.Command{Rollout: &rollout.Command{Fences: sessions, Losses: sessions}}
	case n < 13 && !r.Ledger().Live(h):
		return apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, After: r.Ledger().Host(h).Latest}}}
	case n < 18:
		store := vm.StoreStatus{ID: id.Store(h), Generation: 1, HoldsMiB: 2000, Repository: vm.RepositoryStatus{Version: r.Repository().Version}}
		return apply.Command{Note: &model.HostNote{Host: h, Kind: vm.Guests, Store: store}}
	case n < 24 && v.MayRun():
		return apply.Command{Reports: []model.VMReport{{Host: v.Host, Status: vm.Status{ID: v.ID, Boot: v.Boot, Phase: pick(r.Rand, []vm.Phase{vm.Crashed, vm.Crashed, vm.Failed, vm.Ignored})}}}}
	case n < 28:
		return apply.Command{CreateSnapshot: &apply.CreateSnapshot{Tenant: v.Tenant, VM: model.VMRef{ID: v.ID}, Name: pick(r.Rand, []string{"", r.name("s")})}}
	case n < 31:
		return pick(r.Rand, []apply.Command{
			{DeleteSnapshot: &apply.DeleteSnapshot{Tenant: v.Tenant, Snapshot: model.SnapshotRef{Name: r.name("s")}}},
			r.edits(change.Edit{ImportDisk: &change.ImportDisk{VM: model.VMRef{ID: v.ID}, Snapshot: model.SnapshotRef{Name: r.name("s")}}}),
			{DrainHost: &apply.DrainHost{Host: h, Maintenance: true, Live: r.IntN(2) == 0}}})
	case n < 34:
		return apply.Command{CordonHost: &apply.CordonHost{Host: h}}
	case n < 37:
		return apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: id.Fleet, Cleared: now, Opened: now}}}}
	case n < 39:
		return r.edits(change.Edit{ResumeTenant: &change.ResumeTenant{}})
	}
	return r.guestReport(v)
}

var unsetFields = regexp.MustCompile(`"\w+":(null|0|false|""|"0\.0\.0\.0"|"(vm|host|snap|disk)-0*"),?`)

// briefly words edits or a command for a failure's report.
func briefly(what any) string {
	return strings.NewReplacer(`"`, "", ",}", "}").Replace(unsetFields.ReplaceAllString(string(must(json.Marshal(what))), ""))
}

// checkGuards has what the other checks lack: bounds, protection and suspension.
func checkGuards(t *testing.T, before, s *store.View, c *apply.Command) {
	seats := map[string]id.VM{}
	for _, h := range s.AllHosts() {
		s.Assignment(h.ID)
	}
	for v := range s.AllVMs() {
		for _, h := range model.HostsOf(v) {
			if h == 0 {
				continue
			}
			zone := s.HostEntry(h).Zone
			equal(t, "a VM is in its zone", v.Zone == "" || v.Zone == zone, true)
			if seat := fmt.Sprint(v.Spread, h); v.Spread.Group != "" {
				if v.Spread.OverZones {
					seat = fmt.Sprint(v.Spread, zone)
				}
				equal(t, "a spread group's seat", cmp.Or(seats[seat], v.ID), v.ID)
				seats[seat] = v.ID
			}
		}
		equal(t, "a move has another host", v.Transfer.To != v.Host, true)
		if d := s.Disk(v.NextDisk); d != nil {
			equal(t, "the staged disk's host", d.Host, cmp.Or(v.Transfer.To, v.Host))
			equal(t, "the staged disk's source", v.Transfer.To == 0 || d.Source.Disk == v.Disk, true)
			equal(t, "the staged disk's size", d.SizeMiB == 0 || d.SizeMiB >= v.DiskMiB, true)
		}
		equal(t, "a VM with no data is stopped", !v.DiskLost || v.Stopped, true)
		equal(t, "a VM of a suspended tenant is stopped", s.TenantEntry(v.Tenant).Suspension() == nil || v.Stopped, true)
		equal(t, "a recovery has its snapshot", v.Recovering == 0 || s.Disk(v.Disk).Snapshot == v.Recovering, true)
		equal(t, "only a VM that is off is suspended", !v.Suspended || v.Stopped, true)
		was := before.FindVM(v.ID)
		if d := s.Disk(v.Disk); c.Change != nil && was != nil && was.Disk != v.Disk && v.Recovering == 0 && d.State == vm.DiskNew {
			equal(t, "a blank disk is made of the VM's origin", d.Snapshot == 0 || d.Snapshot == v.Snapshot, true)
		}
		if c.Change == nil || was == nil || was.Disk == v.Disk || !before.Disk(was.Disk).MayHoldData() || v.Disk == was.NextDisk {
			continue
		}
		asked := slices.ContainsFunc(c.Change.Edits, func(e change.Edit) bool {
			return e.ResetDisk != nil || e.RecoverVM != nil || e.MoveVM != nil && e.MoveVM.LoseDisk
		})
		equal(t, "a disk goes only if that is asked for", asked, true)
	}
}

// Changes of several edits of one or two guests, among moves, crashes and dead hosts.
func TestCompoundChangesAmongFaults(t *testing.T) {
	eachCompoundSeed(t, 2, func(t *testing.T, seed uint64, story *[]string) {
		r := newZonedGuests(t, seed)
		for range 400 {
			c := r.surroundings()
			for n, wanted := 0, r.IntN(12) == 0; n < 25; n++ { // Most are only tried, which finds panics cheaply.
				if tried := r.compound(); r.accepts(tried) && wanted {
					c, wanted = tried, false
				}
			}
			if c.Change != nil {
				*story = append(*story, briefly(c.Change.Edits))
			}
			before := r.Freeze()
			r.run(c)
			checkIndexes(t, r.Live)
			checkGuards(t, before, r.View, &c)
			if c.Change != nil && len(c.Change.Edits) > 1 {
				checkLoadsAlike(t, r.Live)
			}
		}
	})
}

// accepts weighs a change, and tries it as the operator's.
func (r *randomCommands) accepts(c apply.Command) bool {
	c.Actor, c.At = r.operator, r.now+1
	c.Change.Impact(r.View)
	_, err := c.DryRun(r.Freeze())
	return err == nil
}

// checkLoadsAlike holds every total and index that is kept step by step against that of a load, which counts from nothing.
func checkLoadsAlike(t *testing.T, s *Live) {
	t.Helper()
	running := contentsOf(s)
	if wrong := append(running.differences(contentsOf(reload(t, s))), running.dangling(s)...); len(wrong) > 0 {
		t.Fatalf("the running state is not the loaded one, or names what is gone: %q", wrong)
	}
}
