package workload

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

const dir = "../../../workloads"

func load(t testing.TB, name string) *Spec {
	t.Helper()
	spec, err := Load(filepath.Join(dir, name))
	if err != nil {
		t.Fatal(err)
	}
	return spec
}

// loaded returns a world whose VMs have addresses.
func loaded(spec *Spec) *World {
	w := NewWorld(spec)
	for i := range w.VMs {
		w.VMs[i].Addr = PoolBase + 1 + uint32(i)
	}
	return w
}

func commit(g *Generator, c *Change) {
	for _, e := range c.Edits {
		if e.Kind == VMCreate {
			g.VMs[e.VM].Addr, g.VMs[e.VM].Host = PoolBase+1+uint32(e.VM), 0
		}
	}
	g.Commit(c)
}

func TestEveryWorkloadParsesAndScales(t *testing.T) {
	files, err := filepath.Glob(dir + "/*.json")
	if err != nil || len(files) == 0 {
		t.Fatal(files, err)
	}
	for _, file := range files {
		spec := load(t, filepath.Base(file))
		if err := (Override{Hosts: 20, Rate: 10, Seconds: 5}).Apply(spec); err != nil {
			t.Fatalf("%s: %v", file, err)
		}
		if w := NewWorld(spec); len(w.VMs) != spec.Tenants.VMs || len(w.Tenants) != spec.Tenants.Count {
			t.Errorf("%s: %d VMs and %d tenants for %+v", file, len(w.VMs), len(w.Tenants), spec.Tenants)
		}
	}
}

func TestErrorsNameTheKey(t *testing.T) {
	data, err := os.ReadFile(dir + "/laptop.json")
	if err != nil {
		t.Fatal(err)
	}
	text := strings.Join(strings.Fields(string(data)), "")
	if _, err := Parse([]byte("\ufeff" + text + "\r\n")); err != nil {
		t.Fatalf("with a BOM and CRLF: %v", err)
	}
	for _, c := range []struct{ old, new, want string }{
		{`"racks":5`, `"racks":5,"rows":2`, "fleet.rows"},
		{`"racks":5`, `"racks":41`, "fleet.racks"},
		{`"racks":5,`, ``, "racks"},
		{`"hosts":40`, `"hosts":"40"`, "fleet.hosts"},
		{`"hosts":40`, `"hosts":40.5`, "fleet.hosts"},
		{`"controllers":3`, `"controllers":4`, "fleet.controllers"},
		{`"vms":1200`, `"vms":500`, "tenants.vms"},
		{`"size_max":60`, `"size_max":2`, "tenants.size_max"},
		{`[200,200]`, `[200,211]`, "groups.large[1]"},
		{`[1,3]`, `[3,1]`, "groups.per_vm"},
		{`[1,3]`, `[1]`, "groups.per_vm"},
		{`[2,20]`, `[2,101]`, "groups.rules"},
		{`"rule_add"`, `"rule_new"`, "phases[0].mix.rule_new"},
		{`"largest","large_group_share"`, `"loudest","large_group_share"`, "phases[0].busiest"},
		{`"partition"`, `"slow"`, "faults[0].delay_ms"},
		{`"racks":5`, `"racks":5,"loss_percent":100`, "fleet.loss_percent"},
		{`"partition","target":"hosts"`, `"cut","target":"leader"`, "faults[0].target"},
		{`"partition"`, `"clock"`, "faults[0].rate"},
		{`"count":1}`, `"count":41}`, "faults[0].count"},
		{`"at_s":5`, `"at_s":20`, "faults[0].at_s"},
		{`"target":"hosts","count":1`, `"same_as":0`, "faults[0].same_as"},
		{`"seed":1,`, "\n\"seed\":1,,", "line 2"},
	} {
		if _, err := Parse([]byte(strings.Replace(text, c.old, c.new, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want an error naming %s", c.new, err, c.want)
		}
	}
}

func TestFirstLoadHasTheStatedShape(t *testing.T) {
	spec := load(t, "laptop.json")
	w := NewWorld(spec)
	if diff := cmp.Diff(w.Groups, NewWorld(spec).Groups, cmp.AllowUnexported(Group{}, heldRule{})); diff != "" {
		t.Fatalf("one seed gave two worlds:\n%s", diff)
	}
	perHost := make([]int, spec.Fleet.Hosts)
	for _, vm := range w.VMs {
		perHost[vm.Host]++
	}
	if slices.Min(perHost) != 30 || slices.Max(perHost) != 30 {
		t.Errorf("VMs a host: %v", perHost)
	}
	for i, tenant := range w.Tenants[2:] {
		if tenant.Size < 1 || tenant.Size > min(60, w.Tenants[i+1].Size) || len(tenant.Groups) != 2 {
			t.Errorf("tenant %d: %+v", i+2, tenant)
		}
	}
	for _, g := range w.large {
		if group := w.Groups[g]; len(group.members) != 200 || group.rules[0].Peer != g || !group.rules[0].pinned {
			t.Errorf("large group %d: %d members, first rule %+v", g, len(group.members), group.rules[0])
		}
	}
}

// facts is a cluster that refuses any edit which would change nothing.
type facts map[string]bool

func (f facts) flip(t *testing.T, to bool, parts ...any) {
	t.Helper()
	key := fmt.Sprint(parts...)
	if f[key] == to {
		t.Fatalf("%s is already %v", key, to)
	}
	f[key] = to
}

func TestEveryChangeAltersThePolicyInAnyOrder(t *testing.T) {
	spec := load(t, "laptop.json")
	p := &spec.Phases[0]
	p.ChangesPerS, p.VMChurnPerMin, p.LargeGroupShare, p.Bulk, p.VMBatch = 500, 1200, 0.5, 3, 2
	g := NewGenerator(loaded(spec))
	held, counts := facts{}, map[string]int{}
	apply := func(e Edit) {
		starts := e.Kind == RuleAdd || e.Kind == MemberAdd || e.Kind == VMCreate
		step := map[bool]int{true: 1, false: -1}[starts]
		switch e.Kind {
		case RuleAdd, RuleRemove:
			held.flip(t, starts, "rule ", e.Group, e.Rule)
			counts[fmt.Sprint(e.Group, e.Rule.Egress)] += step
			if counts[fmt.Sprint(e.Group, e.Rule.Egress)] > MaxRules {
				t.Fatalf("group %d has too many rules", e.Group)
			}
		case MemberAdd, MemberRemove:
			held.flip(t, starts, "member ", e.Group, e.VM)
			if !held[fmt.Sprint("vm ", e.VM)] {
				t.Fatalf("VM %d does not exist", e.VM)
			}
		default:
			held.flip(t, starts, "vm ", e.VM)
			for _, group := range e.Groups {
				held.flip(t, true, "member ", group, e.VM)
			}
		}
	}
	for i := range g.VMs {
		apply(Edit{Kind: VMCreate, VM: VMIx(i), Groups: g.VMs[i].Groups()})
	}
	for i := range g.Groups {
		for _, r := range g.Groups[i].Rules() {
			apply(Edit{Kind: RuleAdd, Group: GroupIx(i), Rule: r})
		}
	}
	rng, kinds := spec.Rand(FaultStream), map[Kind]int{}
	var flying []*Change
	for a := range spec.Arrivals() {
		c := g.Draw(a)
		kinds[c.Kind]++
		if flying = append(flying, c); len(flying) < 300 {
			continue
		}
		i := rng.IntN(len(flying))
		c = flying[i]
		flying = slices.Delete(flying, i, i+1)
		if rng.IntN(10) == 0 {
			g.Abort(c)
			continue
		}
		for _, e := range c.Edits {
			apply(e)
		}
		commit(g, c)
	}
	if len(kinds) != 8 || kinds[VMCreate] != kinds[VMDelete] || math.Abs(float64(kinds[VMCreate])-200) > 40 {
		t.Errorf("changes by kind: %v", kinds)
	}
}

func TestBatchesDeleteAsManyVMsAsTheyCreate(t *testing.T) {
	spec := load(t, "laptop.json")
	p := &spec.Phases[0]
	p.ChangesPerS, p.VMChurnPerMin, p.VMBatch = 0, 3000, 20
	g, vms := NewGenerator(loaded(spec)), map[Kind]int{}
	for a := range spec.Arrivals() {
		c := g.Draw(a)
		vms[c.Kind] += len(c.Edits)
		commit(g, c)
	}
	if vms[VMCreate] != vms[VMDelete] || vms[VMCreate] < 700 {
		t.Errorf("%d VMs created and %d deleted", vms[VMCreate], vms[VMDelete])
	}
}

func TestProbesTryBothOutcomes(t *testing.T) {
	for _, restricted := range []float64{0.15, 1} {
		spec := load(t, "laptop.json")
		spec.Groups.RestrictedEgressShare = restricted
		w := loaded(spec)
		g, p := NewGenerator(w), NewProber(w)
		p.SetFaulty([]HostIx{3})
		var all, allowed, replies, bothFaulty float64
		for a := range spec.Arrivals() {
			c := g.Draw(a)
			p.Sent(c)
			commit(g, c)
			p.Answered(c, true)
			for range 20 {
				probe := p.Next()
				f := flow{probe.From, probe.To, probe.Proto, probe.ToPort}
				if probe.Step == Accept || probe.Step == Back {
					f = flow{probe.To, probe.From, probe.Proto, probe.FromPort}
					replies++
				}
				all++
				if w.allows(f) {
					allowed++
				}
				if p.isExposed(f.from) && p.isExposed(f.to) {
					bothFaulty++
				}
			}
		}
		if allowed/all < 0.25 || allowed/all > 0.75 || replies/all < 0.08 || bothFaulty/all < 0.02 {
			t.Errorf("restricted %v: of %v probes, %v allowed, %v replies, %v inside the faulty host", restricted, all, allowed, replies, bothFaulty)
		}
	}
}

func BenchmarkChangeWithTenProbes(b *testing.B) {
	w := loaded(load(b, "kestrel-peak.json"))
	g, p := NewGenerator(w), NewProber(w)
	for b.Loop() {
		c := g.Draw(Arrival{kind: policyChange})
		p.Sent(c)
		g.Commit(c)
		p.Answered(c, true)
		for range 10 {
			p.Next()
		}
	}
}
