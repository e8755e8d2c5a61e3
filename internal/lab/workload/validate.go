package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/maximum"
)

// The load stays inside these limits, which every cluster must allow.
const (
	MaxRules   = 100 // in a group, each way
	maxGroups  = 10  // that one VM is in
	maxMembers = 100_000
	// MaxEdits is the most edits that one change holds.
	MaxEdits = 1000

	// PanelSeats is how many witnesses a fleet has.
	PanelSeats = 5
	// fewestProbes a second are left to a fleet that is scaled down, so that its run still proves something.
	fewestProbes = 2000
)

func (s *Spec) resolveTargets() error {
	for i := range s.Faults {
		f := &s.Faults[i]
		switch {
		case f.SameAs == nil && f.Target == "":
			return fmt.Errorf("faults[%d].target: missing; give target or same_as", i)
		case f.SameAs == nil:
			f.Count = cmp.Or(f.Count, 1)
		case f.Target != "" || f.Count != 0:
			return fmt.Errorf("faults[%d].same_as: stands in place of target and count, so leave those out", i)
		case *f.SameAs >= i || s.Faults[*f.SameAs].AtS > f.AtS:
			return fmt.Errorf("faults[%d].same_as: %d is not an earlier fault", i, *f.SameAs)
		default:
			f.Target, f.Count = s.Faults[*f.SameAs].Target, s.Faults[*f.SameAs].Count
		}
	}
	return nil
}

// validate checks that numbers which are each in range also fit together.
func (s *Spec) validate() error {
	if s.Fleet.Racks > s.Fleet.Hosts {
		return fmt.Errorf("fleet.racks: %d racks for only %d hosts", s.Fleet.Racks, s.Fleet.Hosts)
	}
	if s.Fleet.Zones > s.Fleet.Racks {
		return fmt.Errorf("fleet.zones: %d zones for only %d racks", s.Fleet.Zones, s.Fleet.Racks)
	}
	if s.Fleet.ZoneRTTMs > 0 && s.Fleet.Zones < 2 {
		return fmt.Errorf("fleet.zone_rtt_ms: is %v, but fleet.zones is %d", s.Fleet.ZoneRTTMs, s.Fleet.Zones)
	}
	if err := cmp.Or(s.Tenants.validate(), s.Groups.validate(s.Tenants.Largest)); err != nil {
		return err
	}
	for i, p := range s.Phases {
		if err := p.validate(s); err != nil {
			return fmt.Errorf("phases[%d].%w", i, err)
		}
	}
	for i, f := range s.Faults {
		if err := f.validate(s); err != nil {
			return fmt.Errorf("faults[%d].%w", i, err)
		}
	}
	return s.Flood.validate(s.Phases)
}

// others gives how many tenants are not among the largest, and their VMs.
func (t Tenants) others() (tenants, vms int) {
	vms = t.VMs
	for _, n := range t.Largest {
		vms -= n
	}
	return t.Count - len(t.Largest), vms
}

func (t Tenants) validate() error {
	for i, n := range t.Largest {
		if n < 1 || n > t.VMs {
			return fmt.Errorf("tenants.largest[%d]: %d is not between 1 and tenants.vms", i, n)
		}
	}
	switch tenants, vms := t.others(); {
	case tenants < 0:
		return fmt.Errorf("tenants.largest: lists %d tenants, but tenants.count is %d", len(t.Largest), t.Count)
	case len(t.Listed) > t.Count || slices.ContainsFunc(t.Listed, func(n int) bool { return n < 2 || n > maximum.ListEntries }):
		return fmt.Errorf("tenants.listed: give at most tenants.count sizes, each from 2 to %d", maximum.ListEntries)
	case vms < tenants:
		return fmt.Errorf("tenants.vms: tenants.largest and one VM for each other tenant need %d", t.VMs-vms+tenants)
	case vms > tenants*t.SizeMax:
		return fmt.Errorf("tenants.size_max: %d tenants of at most %d cannot hold the other %d of tenants.vms", tenants, t.SizeMax, vms)
	}
	return nil
}

func (g Groups) validate(largest []int) error {
	if len(g.Large) > len(largest) {
		return fmt.Errorf("groups.large: %d groups, but tenants.largest lists %d tenants", len(g.Large), len(largest))
	}
	for i, n := range g.Large {
		if limit := min(largest[i], maxMembers); n < 1 || n > limit {
			return fmt.Errorf("groups.large[%d]: %d members is not between 1 and %d", i, n, limit)
		}
	}
	if g.PerVM[0] < 0 || g.PerVM[0] > g.PerVM[1] {
		return fmt.Errorf("groups.per_vm: %v is not [min, max]", g.PerVM)
	}
	if g.Rules[0] < 0 || g.Rules[0] > g.Rules[1] || g.Rules[1] > MaxRules {
		return fmt.Errorf("groups.rules: %v is not [min, max] within 0 to %d", g.Rules, MaxRules)
	}
	return nil
}

func (p Phase) validate(s *Spec) error {
	switch {
	case p.ChangesPerS > 0 && slices.Max(p.Mix.weights()) == 0:
		return fmt.Errorf("mix: has no weight, but changes_per_s is %v", p.ChangesPerS)
	case p.ChangesPerS > 0 && p.LargeGroupShare > 0 && len(s.Groups.Large) == 0:
		return fmt.Errorf("large_group_share: is %v, but groups.large is empty", p.LargeGroupShare)
	case p.JobTenant >= s.Tenants.Count:
		return fmt.Errorf("job_tenant: %d, but there are only %d tenants, counted from 0", p.JobTenant, s.Tenants.Count)
	case p.VMBatch > MaxEdits:
		return fmt.Errorf("vm_batch: one change holds at most %d VMs", MaxEdits)
	}
	return nil
}

func (f Fault) validate(s *Spec) error {
	exist := map[Target]int{
		Hosts: s.Fleet.Hosts, Racks: s.Fleet.Racks, Witnesses: min(PanelSeats, s.Fleet.Hosts),
		Leader: 1, Followers: s.Fleet.Controllers - 1, Controllers: s.Fleet.Controllers,
		Zones: s.Fleet.Zones, OtherZones: max(0, s.Fleet.Zones-1),
	}[f.Target]
	switch {
	case f.Count > exist:
		return fmt.Errorf("count: %d, but target %q has only %d", f.Count, f.Target, exist)
	case Seconds(f.AtS) >= s.Length():
		return fmt.Errorf("at_s: %v is after the last phase, which ends at %v", f.AtS, s.Length().Seconds())
	case (f.DelayMs > 0) != (f.Kind == Slow || f.Kind == Scramble):
		return fmt.Errorf("delay_ms: slow and scramble need it, and no other kind takes it (kind is %s)", f.Kind)
	case f.Kind == Cut && f.Target.HasControllers():
		return fmt.Errorf("target: cut takes only hosts, and %q has controllers; use partition or isolate", f.Target)
	case f.Kind == Outside && f.Target != Controllers && (f.Target != Zones || f.Count > 1):
		return fmt.Errorf("target: outside takes only %q, or one of the %q", Controllers, Zones)
	case (f.Rate > 0) != (f.Kind == Clock):
		return fmt.Errorf("rate: clock needs it, and no other kind takes it (kind is %s)", f.Kind)
	}
	return nil
}

// Override changes a workload's size or pace. A zero field changes nothing.
type Override struct {
	// Hosts scales racks, tenants, VMs, large groups, spare addresses, VM churn, jobs, reads, probes and
	// the counts of host faults with it. The rate of changes stays.
	Hosts int
	// Rate is the first phase's changes a second. Later phases keep their ratio to it.
	Rate float64
	// Sweep replaces the phases with a copy of the first for each of these rates of changes.
	Sweep []float64
	// Reads, unless nil, is the reads a second of every phase.
	Reads *float64
	// Seconds is the length of all phases. Faults keep their lengths, because
	// those are measured against the lease, and start proportionally.
	Seconds float64
}

// Apply overrides s in place and validates it again.
func (o Override) Apply(s *Spec) error {
	if o.Hosts < 0 || o.Rate < 0 || o.Seconds < 0 || o.Reads != nil && *o.Reads < 0 || len(o.Sweep) > 0 && slices.Min(o.Sweep) < 0 {
		return fmt.Errorf("hosts, rates and duration cannot be negative")
	}
	if o.Hosts > 0 {
		s.scaleFleet(o.Hosts)
	}
	if first := s.Phases[0].ChangesPerS; o.Rate > 0 {
		for i := range s.Phases {
			if p := &s.Phases[i]; first == 0 {
				p.ChangesPerS = o.Rate
			} else {
				p.ChangesPerS *= o.Rate / first
			}
		}
	}
	if len(o.Sweep) > 0 {
		s.Phases, s.Flood = slices.Repeat(s.Phases[:1], len(o.Sweep)), nil
		for i, rate := range o.Sweep {
			s.Phases[i].ChangesPerS = rate
		}
	}
	for i := 0; o.Reads != nil && i < len(s.Phases); i++ {
		s.Phases[i].ReadsPerS = *o.Reads
	}
	if factor := o.Seconds / s.Length().Seconds(); factor > 0 {
		for i := range s.Phases {
			s.Phases[i].Seconds *= factor
		}
		for i := range s.Faults {
			s.Faults[i].AtS *= factor
		}
	}
	return s.validate()
}

func (s *Spec) scaleFleet(hosts int) {
	factor := float64(hosts) / float64(s.Fleet.Hosts)
	scale := func(n *int) { *n = max(min(*n, 1), int(math.Round(float64(*n)*factor))) }
	s.Fleet.Hosts = hosts
	scale(&s.Fleet.Racks)
	s.Fleet.Racks = max(s.Fleet.Racks, min(max(PanelSeats, 2*s.Fleet.Zones), hosts))
	s.ProbesPerS = max(s.ProbesPerS*factor, min(s.ProbesPerS, fewestProbes))
	for i := range s.Phases {
		p := &s.Phases[i]
		p.VMChurnPerMin, p.JobVMsPerS, p.ReadsPerS = p.VMChurnPerMin*factor, p.JobVMsPerS*factor, p.ReadsPerS*factor
	}
	scale(&s.SpareAddresses)
	for i := range s.Groups.Large {
		scale(&s.Groups.Large[i])
	}
	t := &s.Tenants
	tenants, vms := t.others()
	scale(&tenants)
	scale(&vms)
	t.Count, t.VMs = len(t.Largest)+tenants, vms
	for i := range t.Largest {
		scale(&t.Largest[i])
		t.VMs += t.Largest[i]
	}
	if factor < 1 && tenants > 0 {
		// The others must not outgrow the largest, nor lose their spread of sizes.
		was := t.SizeMax
		scale(&t.SizeMax)
		t.SizeMax = max(t.SizeMax, min(was, 4*vms/tenants), (vms+tenants-1)/tenants)
	}
	for i := range s.Faults {
		if f := &s.Faults[i]; f.Target == Hosts || f.Target == Racks {
			scale(&f.Count)
		}
	}
}
