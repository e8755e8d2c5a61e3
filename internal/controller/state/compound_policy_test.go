package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// policyOutline has all that a tenant's policy is, by names, and all that the ledger holds for it.
func policyOutline(s *Live, tenant id.Tenant) (lines []string) {
	entry := s.TenantEntry(tenant)
	say := func(words ...any) { lines = append(lines, fmt.Sprintln(words...)) }
	named := func(r policy.Rule) string {
		peer := s.PeerName(tenant, r.Peer)
		r.Peer = 0
		return fmt.Sprint(r, peer)
	}
	for _, key := range entry.GroupNames().IDs() {
		g := entry.Group(key)
		say("group", g.Name)
		for _, set := range g.RuleSets() {
			for r := range g.RulesIn(set) {
				say("rule", g.Name, set, named(r), g.ExpiresIn(set, r), g.RuleDescription(r))
			}
		}
	}
	for v := range s.AllVMs() {
		if v.Tenant == tenant && !strings.HasPrefix(v.Name, "vm-") {
			say("vm", v.Name, len(v.Quarantines), v.Floating != 0, v.Stopped, model.SortedSet(each(v.Groups, func(g id.Group) string { return entry.Group(g).Name })))
		}
	}
	for b := range entry.Blocks() {
		say("block", b.BlockKey, b.Expires, b.Ends)
	}
	for _, l := range s.Lists(tenant) {
		say("list", l.Name, l.Entries)
	}
	say("rest", entry.Ranges, len(entry.Quarantines), s.DomainCount(tenant), entry.Usage.Floating)
	slices.Sort(lines)
	return lines
}

// Long changes of policy, held against their edits sent one by one.
func TestCompoundChangesOfPolicyEqualTheirEdits(t *testing.T) {
	eachCompoundSeed(t, 4, func(t *testing.T, seed uint64, story *[]string) {
		r := newRandomCommands(t, seed)
		r.lists, r.ranges = true, seed%2 == 0
		r.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("203.0.113.0/30"), Floating: true}})
		for range 60 {
			if r.IntN(2) == 0 {
				r.clear(id.Fleet, r.tenant)
			}
			// Each edit is drawn against the state that those before it leave, and is kept if either form takes it.
			single, live, edits, alike := reload(t, r.Live), r.Live, []change.Edit(nil), true
			for range 3 + r.IntN(14) {
				r.Live = single
				e := r.edit(r.tenant)
				r.Live = live
				one, all := r.edits(e), r.edits(append(slices.Clone(edits), e)...)
				one.Actor, one.At = r.operator, r.now+1
				// The ids that are drawn differ between the two forms, and so do the names that are made of them.
				if r.accepts(all) && (e.CreateVM == nil || e.CreateVM.Name != "") && !strings.Contains(briefly(e), "vm-") {
					edits, alike = append(edits, e), single.Apply(&one).Err == nil && alike
				}
			}
			if edits == nil {
				continue
			}
			*story = append(*story, briefly(edits))
			r.change(edits...)
			checkIndexes(t, r.Live)
			checkLoadsAlike(t, r.Live)
			if a, b := policyOutline(r.Live, r.tenant), policyOutline(single, r.tenant); alike && !slices.Equal(a, b) {
				t.Fatalf("together: %v; one by one: %v", slices.DeleteFunc(slices.Clone(a), func(l string) bool { return slices.Contains(b, l) }),
					slices.DeleteFunc(slices.Clone(b), func(l string) bool { return slices.Contains(a, l) }))
			}
		}
	})
}
