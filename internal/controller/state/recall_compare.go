package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// A controller of release 0.4.0 may have replayed its log to another state long ago, and have saved that since. That shows
// as a fact of which the state has something else than the last record that speaks of it.

// fact is one thing that records speak of. Its subject is an id or a key, and its aspect a word or a rule.
type fact struct {
	tenant          id.Tenant
	subject, aspect any
}

type contradiction struct {
	version id.Version
	what    string
}

// comparison takes records in order, and keeps the facts on which the latest so far differs from the state.
type comparison struct {
	*State
	record *Record
	found  map[fact]contradiction
}

// compareAtEnd does nothing until the replay has reached the trail's last version.
func (r *Recall) compareAtEnd() {
	s := r.state
	if _, through := r.trail.Covers(); r.exposedAt == 0 || through != s.ledger.Version() || s.ledger.Revision() != revision.Release040 {
		return
	}
	c := comparison{State: s, found: map[fact]contradiction{}}
	for c.record = range r.trail.Records(0, "") { // A change with no record may have undone an older one.
		if t := s.tenants.Get(c.record.Tenant); t != nil {
			c.compare(t)
		}
	}
	inOrder := func(a, b contradiction) int {
		return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.what, b.what))
	}
	for _, found := range slices.Compact(slices.SortedFunc(maps.Values(c.found), inOrder)) {
		r.doubt(found.version, "%s, and the state lacks that", found.what)
	}
}

// findUnrecorded doubts a snapshot in which a VM has been changed with no record. That is the trace of
// a change that was refused for a maintenance, and that a replay carried out. Nothing tells what else that change did.
func (r *Recall) findUnrecorded() {
	s := r.state
	if _, through := r.trail.Covers(); r.exposedAt == 0 || through < s.loaded {
		return
	}
	type word struct {
		*VMFacts
		version id.Version
		tenant  id.Tenant
	}
	last := map[id.VM]word{}
	check := func(told word, found *VMFacts) {
		t := s.tenants.Get(told.tenant)
		switch {
		case t == nil || told.VMFacts == nil || found == nil:
		case told.Stopped != found.Stopped || !slices.Equal(told.Groups, found.Groups):
			r.doubt(told.version, "or later, VM %s/%s was started, stopped or given other groups with no record", t.Name, told.Name)
		case told.Floating != found.Floating || !slices.Equal(told.Quarantines, found.Quarantines):
			r.doubt(told.version, "or later, the floating address or the quarantine of VM %s/%s was changed with no record", t.Name, told.Name)
		}
	}
	for record := range r.trail.Records(r.exposedAt-1, "") {
		if record.Version > s.loaded {
			break
		}
		for _, c := range record.VMs {
			check(last[c.ID], c.Before)
			if last[c.ID] = (word{c.After, record.Version, record.Tenant}); c.After == nil {
				delete(last, c.ID)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(last)) {
		check(last[key], s.FindVM(key).Facts())
	}
	for _, v := range byKey(&s.vms) {
		if _, told := last[v.ID]; !told && v.Version > r.exposedAt {
			r.doubt(v.Version, "VM %s/%s was created or changed with no record", s.tenants.Get(v.Tenant).Name, v.Name)
		}
	}
}

// findUnrecordedPolicy doubts a snapshot that dates a group, an attachment or a tenant's policy by a version of which the tenant has no record.
func (r *Recall) findUnrecordedPolicy() {
	s := r.state
	_, through := r.trail.Covers()
	if r.exposedAt == 0 {
		return
	}
	dated := map[id.Version]id.Tenant{}
	for _, g := range byKey(&s.groups) {
		dated[g.Version], dated[s.tenants.Get(g.Tenant).PolicyVersion] = g.Tenant, g.Tenant
	}
	for _, f := range byKey(&s.floating) {
		dated[f.Attached] = f.Tenant
	}
	for record := range r.trail.Records(r.exposedAt, "") {
		delete(dated, record.Version)
	}
	for _, v := range slices.Sorted(maps.Keys(dated)) {
		if r.exposedAt < v && v <= through {
			r.doubt(v, "the policy of tenant %s was changed with no record", s.tenants.Get(dated[v]).Name)
		}
	}
}

// findLacking uses the records from before a gap. A lost one may have undone any of them, but would have left a later version.
func (r *Recall) findLacking() {
	s := r.state
	lacksVM := func(v id.Version) func(VMChange) bool {
		return func(c VMChange) bool { return c.altersNetwork() && s.FindVM(c.ID) != nil && s.FindVM(c.ID).Version < v }
	}
	lacksGroup := func(v id.Version) func(GroupChange) bool {
		return func(c GroupChange) bool { return s.findGroup(c.ID) != nil && s.findGroup(c.ID).Version < v }
	}
	for told := range r.trail.Earlier() {
		if v := told.Version; v <= s.loaded && !s.ledger.Undone(v) && (slices.ContainsFunc(told.VMs, lacksVM(v)) || slices.ContainsFunc(told.Groups, lacksGroup(v))) {
			r.doubt(v, "tenant %s had a change of a VM or a group, and the state lacks that", s.tenantOrNone(told.Tenant).Name)
		}
	}
}

// altersNetwork holds only for changes that give the VM their version.
func (c *VMChange) altersNetwork() bool {
	was, now := c.Before, c.After
	return was == nil || now == nil || was.Floating != now.Floating || !slices.Equal(was.Groups, now.Groups) || !slices.Equal(was.Quarantines, now.Quarantines) ||
		slices.ContainsFunc(c.Values, func(v Value) bool { return v.Name == ValueHost })
}

func (c *comparison) note(subject, aspect any, agrees bool, changed string) {
	if key := (fact{c.record.Tenant, subject, aspect}); agrees {
		delete(c.found, key)
	} else {
		c.found[key] = contradiction{c.record.Version, fmt.Sprintf("tenant %s had a change of %s", c.tenants.Get(key.tenant).Name, changed)}
	}
}

func (c *comparison) compare(t *tenant) {
	for i := range c.record.VMs {
		c.compareVM(&c.record.VMs[i])
	}
	for i := range c.record.Groups {
		c.compareGroup(&c.record.Groups[i])
	}
	for _, told := range c.record.Blocks {
		has := slices.ContainsFunc(t.blocksOf(told.Key().Flows), func(b *Block) bool {
			return b.BlockKey == told.Key() && (told.After == nil || b.Expires == told.After.Expires)
		})
		c.note(told.Key(), nil, has == (told.After != nil), "its blocks")
	}
	if cut := c.record.Cut; cut != nil {
		c.note(nil, nil, slices.Equal(cut[1], t.Quarantines), "its quarantine")
	}
}

func (c *comparison) compareVM(told *VMChange) {
	v, name := c.FindVM(told.ID), "VM "+cmp.Or(told.After, told.Before).Name
	c.note(told.ID, "life", (v == nil) == (told.After == nil), name)
	if v == nil || told.After == nil {
		return
	}
	// A record repeats all of a VM's facts, as a state that has parted may have had them. So only what it changed counts.
	was, now := cmp.Or(told.Before, new(VMFacts)), told.After
	for _, g := range slices.Concat(told.Joined, told.Left) {
		c.note(told.ID, g.ID, slices.Contains(v.Groups, g.ID) == slices.Contains(now.Groups, g.ID), "the groups of "+name)
	}
	if was.Addr != now.Addr {
		c.note(told.ID, "address", v.Addr == now.Addr, "the address of "+name)
	}
	if was.Floating != now.Floating {
		c.note(told.ID, "floating", v.Floating == now.Floating, "the floating address of "+name)
	}
	if !slices.Equal(was.Quarantines, now.Quarantines) {
		c.note(told.ID, "quarantine", slices.Equal(v.Quarantines, now.Quarantines), "the quarantine of "+name)
	}
	for _, value := range told.Values {
		if value.Name == ValueHost {
			c.note(told.ID, ValueHost, c.hosts.Get(v.Host).Name == value.To, "the host of "+name+" to "+value.To)
		}
	}
}

func (c *comparison) compareGroup(told *GroupChange) {
	g := c.findGroup(told.ID)
	c.note(told.ID, "life", (g == nil) == (told.Name == ""), "group "+cmp.Or(told.Name, told.OldName()))
	if g == nil {
		return
	}
	if told.Before != nil || told.OldName() == "" { // Any other rule must have a later record.
		had := map[policy.Rule]bool{}
		for _, r := range *cmp.Or(told.Before, new([]NamedRule)) {
			had[r.Rule] = true
		}
		for _, r := range g.Rules {
			if !had[r] {
				c.note(g.ID, r, false, "the rules of group "+g.Name)
			}
		}
	}
	for i, r := range slices.Concat(told.Added, told.Removed) {
		_, has := slices.BinarySearchFunc(g.Rules, r.Rule, policy.Rule.Compare)
		c.note(g.ID, r.Rule, has == (i < len(told.Added)), "the rules of group "+g.Name)
	}
}
