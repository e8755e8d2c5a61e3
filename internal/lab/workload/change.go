package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Kind says what a change or one of its edits does.
type Kind uint8

// The kinds of change. The first six are in the order of Mix. An edit is never
// a RuleReplace or a MemberMove: those are a remove and an add.
const (
	RuleAdd Kind = iota
	RuleRemove
	RuleReplace
	MemberAdd
	MemberRemove
	MemberMove
	BlockAdd
	BlockRemove
	VMCreate
	VMDelete
	policyChange // any of the first six, not drawn yet
)

var opposite = map[Kind]Kind{RuleAdd: RuleRemove, RuleRemove: RuleAdd, MemberAdd: MemberRemove, MemberRemove: MemberAdd}

// Edit is one step of a change.
type Edit struct {
	Kind   Kind
	Group  GroupIx
	VM     VMIx
	Rule   Rule
	Groups []GroupIx // of a VM to create
	// Block cuts some of the flows that Rule gives Group.
	Block Block
	// TTL, unless zero, is how long a new rule or block lasts.
	TTL time.Duration
}

// Change is one API request.
type Change struct {
	Tenant TenantIx
	Kind   Kind
	Large  bool // it edits a large group
	Edits  []Edit

	flows  []flow // what it opens, closes or must leave open
	flying int    // index in the prober's list of changes in flight
}

// Generator draws changes. Changes in flight never touch the same rule or VM,
// so each one alters the policy and is valid in whatever order they commit.
type Generator struct {
	*World
	rng    *rand.Rand
	phases []phaseDraws
	// expiring are the edits whose rules and blocks the cluster is to remove, and now is when the last arrival was due.
	expiring []expiring
	now      time.Duration
}

type phaseDraws struct {
	mix    weighted
	rank   weighted
	ranked []TenantIx
}

// NewGenerator returns the generator of w's workload.
func NewGenerator(w *World) *Generator {
	g := &Generator{World: w, rng: w.Spec.Rand(changeStream)}
	largest := make([]TenantIx, len(w.Tenants))
	for i := range largest {
		largest[i] = TenantIx(i)
	}
	slices.SortStableFunc(largest, func(a, b TenantIx) int { return cmp.Compare(w.Tenants[b].Size, w.Tenants[a].Size) })
	for _, p := range w.Spec.Phases {
		mix, random := p.Mix.weights(), slices.Clone(largest)
		g.rng.Shuffle(len(random), func(i, j int) { random[i], random[j] = random[j], random[i] })
		g.phases = append(g.phases, phaseDraws{
			mix:    newWeighted(len(mix), func(i int) float64 { return mix[i] }),
			rank:   newWeighted(len(largest), func(i int) float64 { return math.Pow(float64(i+1), -p.TenantZipf) }),
			ranked: map[string][]TenantIx{"largest": largest, "random": random}[p.Busiest],
		})
	}
	return g
}

// Draw makes the change for an arrival. What it touches stays reserved until
// Commit or Abort, and for ever if the outcome is never known. Draw returns
// nil only if changes in flight have reserved all that it could touch.
func (g *Generator) Draw(a Arrival) *Change {
	const triesForTenant, tries = 16, 1024
	phase, draws := &g.Spec.Phases[a.Phase], &g.phases[a.Phase]
	c := &Change{}
	g.forgetExpired(a.Due)
	for try := range tries {
		if a.kind != policyChange {
			c.Kind, c.Tenant = a.kind, TenantIx(g.bySize.draw(g.rng))
			if a.job {
				c.Tenant = TenantIx(phase.JobTenant)
			}
			// Deletes that were cut short would free fewer addresses than the creates take.
			if a.kind == VMCreate || len(g.Tenants[c.Tenant].VMs) >= phase.VMBatch || try >= tries/2 {
				g.fill(c, None, phase.VMBatch)
			}
		} else {
			if try%triesForTenant == 0 {
				c.Tenant = draws.ranked[draws.rank.draw(g.rng)]
				c.Large = try < tries/2 && g.rng.Float64() < phase.LargeGroupShare
				if c.Large {
					c.Tenant = g.Groups[pick(g.rng, g.large)].Tenant
				}
			}
			c.Kind = Kind(draws.mix.draw(g.rng))
			if phase.BlockShare > 0 && g.rng.Float64() < phase.BlockShare {
				c.Kind = BlockAdd
			}
			g.fillPolicy(c, min(phase.Bulk, MaxEdits))
			g.drawTTL(c, phase)
		}
		if len(c.Edits) > 0 {
			return c
		}
	}
	return nil
}

func (g *Generator) fillPolicy(c *Change, n int) {
	tenant := &g.Tenants[c.Tenant]
	group := tenant.Large
	if !c.Large {
		group = pick(g.rng, tenant.Groups)
	}
	g.fill(c, group, n)
	if other, ok := opposite[c.Kind]; ok && len(c.Edits) == 0 {
		c.Kind = other
		g.fill(c, group, n)
	}
}

// fill gives c edits of its kind to as many as n rules, members or VMs.
func (g *Generator) fill(c *Change, group GroupIx, n int) {
	switch c.Kind {
	case RuleAdd:
		egress := g.Groups[group].restricted && g.rng.IntN(2) == 0
		for range min(n, g.Groups[group].room(egress)) {
			g.addRule(c, group, g.drawRule(g.rng, group, egress))
		}
	case RuleRemove, RuleReplace:
		g.removeRules(c, group, n)
	case MemberAdd:
		g.moveMembers(c, None, group, n)
	case MemberRemove:
		g.moveMembers(c, group, None, n)
	case MemberMove:
		other := pick(g.rng, g.Tenants[c.Tenant].Groups)
		if g.rng.IntN(2) == 0 {
			group, other = other, group
		}
		g.moveMembers(c, group, other, min(n, MaxEdits/2))
	case BlockAdd, BlockRemove:
		g.addOrLiftBlock(c, group)
	case VMCreate:
		g.createVMs(c, n)
	case VMDelete:
		for _, v := range g.reserve(g.Tenants[c.Tenant].VMs, n, func(*VM) bool { return true }) {
			c.Edits = append(c.Edits, Edit{Kind: VMDelete, VM: v})
		}
	case policyChange:
		panic("workload: the kind of change was not drawn")
	}
}

func (g *Generator) addRule(c *Change, group GroupIx, r Rule) {
	g.Groups[group].rules = append(g.Groups[group].rules, heldRule{Rule: r, busy: true})
	c.Edits = append(c.Edits, Edit{Kind: RuleAdd, Group: group, Rule: r})
}

func (g *Generator) removeRules(c *Change, ix GroupIx, n int) {
	group := &g.Groups[ix]
	held := len(group.rules)
	start := g.rng.IntN(max(1, held))
	for i := 0; i < held && n > 0; i++ {
		old := &group.rules[(start+i)%held]
		if old.pinned || old.busy {
			continue
		}
		var next Rule
		if c.Kind == RuleReplace {
			var ok bool
			if next, ok = group.drawOverlap(g.rng, old.Rule); !ok {
				continue
			}
		}
		old.busy, old.leaving = true, true
		c.Edits = append(c.Edits, Edit{Kind: RuleRemove, Group: ix, Rule: old.Rule})
		if c.Kind == RuleReplace {
			g.addRule(c, ix, next)
		}
		n--
	}
}

// moveMembers takes VMs out of one group and into another. Either may be None.
func (g *Generator) moveMembers(c *Change, from, to GroupIx, n int) {
	candidates := g.Tenants[c.Tenant].VMs
	if from != None {
		candidates = g.Groups[from].members
	}
	if to != None {
		n = min(n, maxMembers-len(g.Groups[to].members))
	}
	fits := func(v *VM) bool { return to == None || !v.in(to) && (from != None || v.count < maxGroups) }
	for _, v := range g.reserve(candidates, n, fits) {
		if from != None {
			c.Edits = append(c.Edits, Edit{Kind: MemberRemove, Group: from, VM: v})
		}
		if to != None {
			c.Edits = append(c.Edits, Edit{Kind: MemberAdd, Group: to, VM: v})
		}
	}
}

func (g *Generator) reserve(from []VMIx, n int, fits func(*VM) bool) (reserved []VMIx) {
	for v := range around(g.rng, from) {
		if len(reserved) >= n {
			break
		}
		if vm := &g.VMs[v]; !vm.busy && fits(vm) {
			vm.busy = true
			reserved = append(reserved, v)
		}
	}
	return reserved
}

// createVMs joins the large group at the rate that keeps its size steady.
func (g *Generator) createVMs(c *Change, n int) {
	tenant := &g.Tenants[c.Tenant]
	for range n {
		groups := g.drawGroups(g.rng, tenant)
		if tenant.Large != None && g.rng.IntN(tenant.Size) < g.Spec.Groups.Large[c.Tenant] {
			groups = append(groups, tenant.Large)
		}
		c.Edits = append(c.Edits, Edit{Kind: VMCreate, VM: g.newVM(c.Tenant), Groups: groups})
	}
}

// Commit records that the cluster made the change. The caller has by then
// given each VM that it created an Addr and a Host.
func (g *Generator) Commit(c *Change) {
	for _, e := range c.Edits {
		switch e.Kind {
		case MemberAdd:
			g.join(e.VM, e.Group)
		case MemberRemove:
			g.leave(e.VM, e.Group)
		case VMCreate:
			g.list(e.VM)
			for _, group := range e.Groups {
				g.join(e.VM, group)
			}
		case VMDelete:
			g.unlist(e.VM)
		default:
		}
	}
	g.release(c, RuleRemove)
	g.expectExpiry(c)
}

// Abort records that the cluster did not make the change and never will.
func (g *Generator) Abort(c *Change) { g.release(c, RuleAdd) }

// release ends c's reservations, and forgets the rules of its edits of one kind.
func (g *Generator) release(c *Change, forget Kind) {
	for _, e := range c.Edits {
		if e.ofBlock() {
			g.Tenants[c.Tenant].releaseBlock(e.Block, (e.Kind == BlockAdd) == (forget == RuleAdd))
			continue
		}
		if e.Kind != RuleAdd && e.Kind != RuleRemove {
			g.VMs[e.VM].busy = false
			continue
		}
		group := &g.Groups[e.Group]
		if i := group.find(e.Rule); e.Kind == forget {
			group.rules = slices.Delete(group.rules, i, i+1)
		} else {
			group.rules[i].busy, group.rules[i].leaving = false, false
		}
	}
}
