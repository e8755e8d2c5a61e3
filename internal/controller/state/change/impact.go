package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Impact says what a command may revoke and grant, and what it costs. It is known before the command is logged, and
// only the command's turn depends on it. Safety rests on policy.Table.Effect, which judges the ops as they apply.
type Impact struct {
	// Revokes says that it may take access away.
	Revokes bool
	// Grants says that it may allow a flow that is denied now.
	Grants bool
	// Narrows says that it adds a rule which lies within another that it takes from the same group.
	Narrows bool
	// Edits counts its edits, the rules that they list, and as many more as their unlisted work is worth.
	Edits int
	// Work is about the most rules and VMs that a replica goes through to apply it.
	Work int
	// Ops is about the most rules and VMs that hosts are then told of.
	Ops int
	// NewVMs is how many VMs it creates.
	NewVMs int
	// Hosts is about how many hosts it concerns, and Reach how many will hold its tenant.
	Hosts, Reach int
	// Deliveries is about how many ops all hosts together are sent. A host that gains the tenant is sent all of it.
	Deliveries int

	// Asks says that it names something that is to be allowed, even if that is allowed already.
	Asks bool
}

// Impact goes by the given state, however old. What a list of rules or groups keeps is no grant, and costs hosts nothing.
func (c *Change) Impact(s *store.View) Impact {
	sc := scale{change: c, state: s, tenant: s.TenantOrNone(c.Tenant)}
	facts := 0
	if t := s.TenantEntry(c.Tenant); t != nil {
		sc.Rules, sc.RulesPerGroup, facts = t.Usage.Rules, t.Quotas.RulesPerGroup, t.Usage.Rules+t.Usage.VMs
	}
	sc.Reach = s.Ledger().Reach(c.Tenant)
	sc.weigh()
	if !sc.Revokes && !sc.Grants { // hosts' filters hear nothing of it
		sc.Hosts = 0
		return sc.Impact
	}
	fleet := max(s.HostCount(), 1)
	free := max(fleet-sc.Reach, 0)
	gained := min(sc.NewVMs*free/fleet, free)
	sc.Deliveries += max(sc.Ops-sc.localOps, 0)*(sc.Reach+gained) + gained*facts
	sc.Hosts, sc.Reach = min(sc.Hosts, sc.Reach)+gained, sc.Reach+gained
	return sc.Impact
}

// Outline returns the parts of an Impact that take no state to work out: Asks, Edits, and whether it may revoke.
func (c *Change) Outline() Impact {
	sc := scale{change: c}
	sc.weigh()
	return sc.Impact
}

// scale adds up the Impact of a change's edits.
type scale struct {
	Impact
	change *Change
	state  *store.View        // nil for an outline
	tenant *store.TenantEntry // likewise
	// Rules is how many the tenant has, and RulesPerGroup how many a group may have in each direction. They bound what an edit removes unnamed.
	Rules, RulesPerGroup int
	// named and unnamed count the rules that edits alter, by whether they list them. unnamedWork counts those that they go through unlisted.
	named, unnamed, unnamedWork int
	removed                     map[id.Group][]policy.Rule // see removedFrom
	// scoped says that the edit in hand has counted its hosts. Otherwise it concerns all of the tenant's.
	scoped bool
	// localOps are those that go only to their group's hosts.
	localOps int
	// opened has the groups whose bulk is counted, and blocksRead counts the stored blocks of the sets that are replaced.
	opened     map[id.Group]bool
	blocksRead int
	carried    map[id.Group]int           // see carriedBy
	swapped    map[string]policy.Networks // by list, as the last edit of each leaves it
	replaced   map[replacedSet]bool       // see isFirstList
	// withholds says that taking all rules from hosts, or giving them back, is counted. That happens once for a change.
	withholds bool
}

func (s *scale) weigh() {
	edits := s.change.Edits
	for i := range edits {
		kind, err := edits[i].kind()
		if err != nil {
			continue
		}
		s.scoped = false
		kind.weigh(s)
		if !s.scoped {
			s.Hosts = s.Reach
		}
	}
	s.weighSwaps()
	s.Edits += len(edits)
	s.Work = s.Edits + min(s.unnamedWork, s.Rules)
	s.Ops = max(len(edits)+s.named+min(s.unnamed, s.Rules), s.NewVMs)
}

// members counts a group's VMs, which bounds its hosts.
func (s *scale) members(ref model.GroupRef) int { return s.tenant.MemberCount(s.tenant.GroupID(ref)) }

// editsRule counts the hosts of one rule that is added or removed, much as package rollout will.
func (s *scale) editsRule(group model.GroupRef, r policy.Rule) {
	hosts := s.members(group)
	s.scoped, s.Hosts = true, s.Hosts+hosts
	if r.Direction == policy.Egress {
		s.Hosts += s.tenant.MemberCount(r.Peer)
	} else if hosts <= rollout.NarrowGroup(s.state.HostCount()) {
		s.localOps, s.Deliveries = s.localOps+1, s.Deliveries+min(hosts, s.Reach)
	}
}

// editsMember counts the VM's own host, and those of the groups whose rules name its group.
func (s *scale) editsMember(group model.GroupRef) {
	if s.state == nil || s.Hosts >= s.Reach {
		return
	}
	s.scoped = true
	s.Hosts++
	s.concernsReferrers(s.tenant.GroupID(group))
}

// concernsReferrers counts the hosts of the groups whose rules name a peer.
func (s *scale) concernsReferrers(peer id.Group) {
	const mostReferrers = 32 // past which to count them would cost more than the edit
	referrers := 0
	for referrer := range s.tenant.Referrers(peer) {
		if referrers++; referrers > mostReferrers {
			s.Hosts = s.Reach
			return
		}
		s.Hosts += s.tenant.MemberCount(referrer)
	}
}

// list counts the rules of a list, or work that is worth as many.
func (s *scale) list(rules int) { s.Edits += rules }

// grant notes an edit that asks for access.
func (s *scale) grant() { s.Grants, s.Asks = true, true }

// add notes a new rule, which may lie within one that the change removes.
func (s *scale) add(covered bool) { s.Narrows, s.Grants = s.Narrows || covered, s.Grants || !covered }

func (s *scale) emptiesGroup() { s.altersUnnamed(2 * s.RulesPerGroup) }

func (s *scale) altersAllRules() {
	const withheldPerEdit = 2 // So many ops can also make the ledger encode the whole table anew.
	if !s.withholds {
		s.withholds = true
		s.list(s.Rules / withheldPerEdit)
	}
	s.altersUnnamed(s.Rules)
}

func (s *scale) altersUnnamed(rules int) {
	s.unnamed, s.unnamedWork = s.unnamed+rules, s.unnamedWork+rules
}

// removedFrom returns the present rules that the change removes from a group one by one.
func (s *scale) removedFrom(g model.GroupRef) []policy.Rule {
	if s.removed == nil {
		s.removed = removals(s.state, s.change)
	}
	return s.removed[s.tenant.GroupID(g)]
}
