package rules

import (
	"fmt"
	"slices"

	"go4.org/netipx"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// namedAddresses is how many networks a line of a preview spells out.
const namedAddresses = 20

// triedEntryCost is the memory that a preview takes for an entry, most of it in addressesBeyond.
const triedEntryCost = 192

// entriesTried counts those of the lists that a change edits, before and after. No tenant has more than its quota on either side.
func entriesTried(st *store.View, change *change.Change) (n int) {
	for _, e := range change.Edits {
		if e.PutList != nil {
			n += e.PutList.Entries.Len() + st.List(change.Tenant, e.PutList.Name).EntriesOrNone().Len()
		} else if e.DeleteList != nil {
			n += st.List(change.Tenant, e.DeleteList.Name).EntriesOrNone().Len()
		}
	}
	return min(n, 2*model.MaxListEntries)
}

// listLines says what becomes of each address list, whether or not any rule names it.
func listLines(diffs []model.Diff[model.AddressList]) (lines []string) {
	for _, c := range model.ChangesOfLists(diffs) {
		verb := "change"
		if c.Created {
			verb = "create"
		} else if c.Deleted {
			verb = "delete"
		}
		lines = append(lines, fmt.Sprintf("%s %s%s: entries added: %d, removed: %d", verb, policy.ListMark, c.Name, c.Added.Len(), c.Removed.Len()))
	}
	return lines
}

// addressesBeyond returns the first networks that some entries hold and others do not, however each spells them, and how many more there are.
func addressesBeyond(here, there policy.Networks) (first []string, more int) {
	var builder netipx.IPSetBuilder
	for p := range here.Without(there).All {
		builder.AddPrefix(p.IP())
	}
	for p := range there.All {
		builder.RemovePrefix(p.IP())
	}
	set, _ := builder.IPSet() // Every prefix is valid.
	all := set.Prefixes()
	for _, p := range all[:min(len(all), namedAddresses)] {
		first = append(first, p.String())
	}
	return first, len(all) - len(first)
}

// throughLists returns the rules that match more addresses on one side of a change than on the other, since their list holds more there.
// A group that names the list on only one side has lines for its whole rules instead.
func (p *previewer) throughLists(after bool) (access []client.Access) {
	for _, d := range p.lists {
		here, there := d.Before, d.After
		if after {
			here, there = there, here
		}
		if here == nil || there == nil {
			continue
		}
		addresses, more := addressesBeyond(here.Entries, there.Entries)
		names := func(r policy.Rule) bool { return r.Peer == here.ID }
		for _, key := range p.state.Referrers(p.tenant, here.ID) {
			p.steps += readingSteps
			g := p.group(key, after)
			if addresses == nil || len(access) > spareParts || !slices.ContainsFunc(p.group(key, !after).RulesOrNone(), names) {
				continue
			}
			for _, r := range g.RulesOrNone() {
				if names(r) {
					line := ruletext.Format(describeSpec(p.spec(g, r)))
					access = append(access, client.Access{Group: g.Name, Members: p.state.MemberCount(p.tenant, key), Rule: line, Addresses: addresses, MoreAddresses: more})
				}
			}
		}
	}
	return access
}
