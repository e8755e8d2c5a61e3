package bench_test

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// These scenarios run on real processes, with 40 hosts, or with -full at
// Kestrel's size. In each, mustPass has the checker judge every packet and
// every reply; the test then shows that what it is named for really happened.

// Nearly every host allows a large tenant's addresses. One of those hosts is cut
// off, while that tenant deletes VMs and others wait for their addresses.
func TestAddressReuse(t *testing.T) { scenario(t, 14, addressReuse) }

func addressReuse(t *testing.T, spec *workload.Spec) {
	spec.SpareAddresses = 0
	spec.Phases[0].VMChurnPerMin = 900
	spec.Faults = []workload.Fault{{AtS: 1, ForS: 9, Kind: workload.Cut, Target: workload.Hosts, Count: 1}}
	report, rec := mustPass(t, spec, options(t))
	cut, vms := rec.Faults[0], vmsOf(rec)
	host := cut.Hosts[0]

	// The host lost its lease, but until then its VMs took traffic.
	i := slices.IndexFunc(rec.Lapses, func(s record.Span) bool { return s.Host == host })
	if lasted := cut.To.Sub(cut.From); i < 0 && lasted > rec.Timing.Lease+time.Second {
		t.Fatalf("a host kept its lease through a cut of %v", lasted)
	} else if i < 0 {
		missed(t, report, "the cut lasted only %v", lasted)
		return
	}
	leaseLost := rec.Lapses[i].From
	if !slices.ContainsFunc(rec.Fates, func(f record.Fate) bool {
		return f.Host == host && f.Verdict == record.Delivered && f.At > cut.From.Add(time.Second)
	}) {
		missed(t, report, "no packet reached the host while it was cut off")
	}

	// Addresses that it still allowed went to other tenants, but only after that.
	held := map[record.Tenant]bool{}
	for _, vm := range vms {
		held[vm.tenant] = held[vm.tenant] || vm.host == host && vm.created.Outcome == record.Initial && vm.deleted == nil
	}
	heirs := map[record.VM]record.Tenant{} // and whose address each got
	for _, old := range vms {
		if old.deleted == nil || old.deleted.Sent < cut.From || old.deleted.Sent > leaseLost || !held[old.tenant] {
			continue
		}
		if old.deleted.Confirmed < leaseLost {
			t.Errorf("%v was reported free %v before the lease was lost", old.addr, leaseLost.Sub(old.deleted.Confirmed))
		}
		if heir := old.heir; heir != 0 && vms[heir].tenant != old.tenant {
			heirs[heir] = old.tenant
			if vms[heir].created.Answered < leaseLost {
				t.Errorf("%v went to another tenant %v before the lease was lost", old.addr, leaseLost.Sub(vms[heir].created.Answered))
			}
		}
	}

	// The new owners tried the old owners' flows, and reached nothing.
	tried := map[record.Tag]record.Tenant{}
	for _, s := range rec.Sends {
		if tenant, ok := heirs[s.From]; ok && vms[s.To].tenant == tenant {
			tried[s.Tag] = tenant
		}
	}
	if len(tried) == 0 {
		missed(t, report, "%d such addresses changed tenant, and their new owners sent the old tenant nothing", len(heirs))
	}
	for _, f := range rec.Fates {
		if f.Verdict == record.Delivered && vms[f.VM].tenant == tried[f.Tag] {
			t.Errorf("a new owner reached VM %d", f.VM)
		}
	}
	t.Logf("%d addresses changed tenant after the lease was lost; their new owners tried %d packets", len(heirs), len(tried))
}

// Half of all changes edit a group that is on every host, while some agents are
// slow and others get their updates late, out of order and twice.
func TestFanOutStorm(t *testing.T) { scenario(t, 8, fanOutStorm) }

func fanOutStorm(t *testing.T, spec *workload.Spec) {
	spec.Phases[0].LargeGroupShare = 0.5
	spec.Faults = []workload.Fault{
		{AtS: 1, ForS: 4, Kind: workload.Slow, Target: workload.Hosts, Count: max(2, spec.Fleet.Hosts/200), DelayMs: 200},
		{AtS: 1, ForS: 4, Kind: workload.Scramble, Target: workload.Hosts, Count: max(5, spec.Fleet.Hosts/40), DelayMs: 200},
	}
	report, _ := mustPass(t, spec, options(t))
	mustEnforceAll(t, report)

	// No edit was confirmed past the slow hosts: it takes each 200 ms to hear,
	// 200 ms to apply and 200 ms to answer.
	// A stall can make them quicker only by cutting the fault short, which leaves fewer than the 200 that are due.
	if during := report.Faults[0].EnforcedMs.LargeGroup; during.Count >= 150 && during.P50 < 600 {
		t.Errorf("edits to the large groups were confirmed past the slow hosts: %+v", during)
	} else if during.Count < 50 || during.P50 < 600 {
		missed(t, report, "edits to the large groups while hosts were slow: %+v", during)
	}
}

// Hosts return with empty and with stale disks and no tables. Then the leader is
// frozen past an election, and wakes believing that it still leads; and the next
// is cut off from its peers while hosts and clients still reach it.
func TestRestartAndFailover(t *testing.T) { scenario(t, 20, restartAndFailover) }

func restartAndFailover(t *testing.T, spec *workload.Spec) {
	some := max(1, spec.Fleet.Hosts/400)
	spec.Faults = []workload.Fault{
		{AtS: 1, ForS: 1, Kind: workload.Wipe, Target: workload.Hosts, Count: some},
		{AtS: 1, ForS: 1, Kind: workload.Rollback, Target: workload.Hosts, Count: some},
		{AtS: 3, ForS: 1, Kind: workload.Kill, Target: workload.Hosts, Count: spec.Fleet.Hosts / 10},
		{AtS: 9, ForS: 3, Kind: workload.Pause, Target: workload.Leader, Count: 1},
		{AtS: 14, ForS: 3, Kind: workload.Partition, Target: workload.Leader, Count: 1},
	}
	report, rec := mustPass(t, spec, options(t))
	mustEnforceAll(t, report)

	if first, second := report.Faults[3].Targets, report.Faults[4].Targets; first == second {
		missed(t, report, "%s still led after it had been frozen, so it never had a rival", first)
	}
	// No version was given twice.
	given := map[record.Version]bool{}
	for _, c := range rec.Changes {
		if c.Version != 0 && given[c.Version] {
			t.Errorf("two changes got version %d", c.Version)
		}
		given[c.Version] = true
	}
}

// history is what a record says of one VM.
type history struct {
	tenant           record.Tenant
	host             record.Host
	addr             record.Addr
	created, deleted *record.Change
	// heir is the next VM to have its address.
	heir record.VM
}

func vmsOf(rec *record.Record) map[record.VM]*history {
	changes := slices.Clone(rec.Changes)
	slices.SortStableFunc(changes, func(a, b record.Change) int { return int(a.Version) - int(b.Version) })
	vms, owners := map[record.VM]*history{}, map[record.Addr]record.VM{}
	for i, c := range changes {
		for _, e := range c.Edits {
			switch {
			case c.Outcome < record.Committed:
			case e.Op == record.CreateVM:
				last := owners[e.Addr]
				vms[e.VM], owners[e.Addr] = &history{tenant: c.Tenant, host: e.Host, addr: e.Addr, created: &changes[i]}, e.VM
				if last != 0 {
					vms[last].heir = e.VM
				}
			case e.Op == record.DeleteVM:
				vms[e.VM].deleted = &changes[i]
			}
		}
	}
	return vms
}

func TestBlocksAndExpiryAcrossAFailover(t *testing.T) {
	scenario(t, 6, func(t *testing.T, spec *workload.Spec) {
		phase := &spec.Phases[0]
		phase.BlockShare, phase.TTLShare, phase.TTLMaxS = 0.15, 0.4, 2
		spec.Faults = []workload.Fault{{AtS: 2, ForS: 2, Kind: workload.Kill, Target: workload.Leader, Count: 1}}
		if report, _ := mustPass(t, spec, options(t)); report.Expired == 0 {
			t.Error("nothing expired")
		}
	})
}

func TestListsAreSwappedAcrossAFailoverAndAPausedHost(t *testing.T) {
	scenario(t, 6, func(t *testing.T, spec *workload.Spec) {
		spec.Tenants.Listed, spec.Tenants.ListSwapsPerS = []int{1000, 2}, 5
		spec.Faults = []workload.Fault{
			{AtS: 1, ForS: 2, Kind: workload.Kill, Target: workload.Leader, Count: 1}, {AtS: 3.5, ForS: 1, Kind: workload.Pause, Target: workload.Hosts, Count: 1},
		}
		report, rec := mustPass(t, spec, options(t))
		delivered := slices.ContainsFunc(rec.Fates, func(f record.Fate) bool {
			return f.Verdict == record.Delivered && slices.ContainsFunc(rec.Sends, func(s record.Send) bool { return s.Tag == f.Tag && s.From == 0 })
		})
		if report.ListSwapsMs == nil || report.ListSwapsMs.Count < 4 || !delivered {
			t.Errorf("the swaps are %+v, and a listed caller got in: %t", report.ListSwapsMs, delivered)
		}
	})
}

func TestNamesAreSwappedAcrossAFailoverAndAPausedHost(t *testing.T) {
	scenario(t, 6, func(t *testing.T, spec *workload.Spec) {
		spec.Tenants.Named, spec.Tenants.NameSwapsPerS, spec.Groups.RestrictedEgressShare = 3, 10, 0.9
		spec.Faults = []workload.Fault{
			{AtS: 1, ForS: 2, Kind: workload.Kill, Target: workload.Leader, Count: 1}, {AtS: 3.5, ForS: 1, Kind: workload.Pause, Target: workload.Hosts, Count: 1},
		}
		report, rec := mustPass(t, spec, options(t))
		ports, seen := map[record.Tag]uint16{}, map[[2]uint16]bool{}
		for _, s := range rec.Sends {
			if fleet.Outside.Contains(policy.Addr(s.Dst)) {
				ports[s.Tag] = s.DstPort
			}
		}
		for _, f := range rec.Fates {
			if port, isOut := ports[f.Tag]; isOut {
				seen[[2]uint16{port, uint16(f.Verdict)}] = true
			}
		}
		if report.ListSwapsMs == nil || len(seen) != 4 {
			t.Errorf("the swaps are %+v, and the ports and verdicts of queries and calls are %v", report.ListSwapsMs, seen)
		}
	})
}

func TestTenantsShareARangeAcrossAFailoverAndAPausedHost(t *testing.T) {
	scenario(t, 6, func(t *testing.T, spec *workload.Spec) {
		spec.Tenants.Ranged = spec.Tenants.Count - 1
		spec.Faults = []workload.Fault{
			{AtS: 1, ForS: 2, Kind: workload.Kill, Target: workload.Leader, Count: 1}, {AtS: 3.5, ForS: 1, Kind: workload.Pause, Target: workload.Hosts, Count: 1},
		}
		_, rec := mustPass(t, spec, options(t))
		sources, twins := map[record.Addr]record.VM{}, 0
		for _, s := range rec.Sends {
			if other := sources[s.Src]; other != 0 && other != s.From {
				twins++
			}
			sources[s.Src] = s.From
		}
		if twins == 0 {
			t.Error("no two VMs sent from one address")
		}
	})
}
