package check

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// checkVersions checks that a version names one change, and that versions follow real time.
func (c *checker) checkVersions() {
	var all []*record.Change
	for i := range c.rec.Changes {
		if change := &c.rec.Changes[i]; acknowledged(change) && len(change.Edits) > 0 {
			all = append(all, change)
		}
	}
	slices.SortStableFunc(all, func(a, b *record.Change) int { return cmp.Compare(a.Version, b.Version) })
	var lastSent *record.Change
	for i, change := range all {
		switch {
		// Emptying a host moves the VMs of several tenants in one command, and one command ends the expired rules of several.
		case i > 0 && change.Version == all[i-1].Version && (change.Tenant == all[i-1].Tenant || !places(change.Edits[0]) && !change.Expiry):
			c.report(NothingLost, change.Tenant, change.Answered, "two changes got one version: %s and %s", describe(all[i-1]), describe(change))
		case i > 0 && change.Answered < lastSent.Sent:
			c.report(Linearizable, change.Tenant, change.Answered, "%s was answered before the older %s was sent", describe(change), describe(lastSent))
		}
		if i == 0 || change.Sent > lastSent.Sent {
			lastSent = change
		}
	}
}

// fact is an edit that starts something, with only the fields that its op uses.
func fact(e record.Edit) record.Edit {
	switch e.Op {
	case record.AddRule, record.RemoveRule:
		return record.Edit{Op: record.AddRule, Group: e.Group, Rule: canonical(e.Rule)}
	case record.AddMember, record.RemoveMember:
		return record.Edit{Op: record.AddMember, Group: e.Group, VM: e.VM}
	default:
		return record.Edit{Op: record.CreateVM, VM: e.VM, Addr: e.Addr, Host: e.Host}
	}
}

func vmFacts(id record.VM, v vmState) (facts []record.Edit) {
	if !v.exists() {
		return nil
	}
	for _, g := range v.groups {
		facts = append(facts, record.Edit{Op: record.AddMember, Group: g, VM: id})
	}
	return append(facts, record.Edit{Op: record.CreateVM, VM: id, Addr: v.addr, Host: v.host})
}

func ruleFacts(id record.Group, rules []*record.Rule) (facts []record.Edit) {
	for _, r := range rules {
		facts = append(facts, record.Edit{Op: record.AddRule, Group: id, Rule: canonical(*r)})
	}
	return facts
}

// difference returns the facts that are in one list only: true if wanted, false if found.
func difference(wanted, found []record.Edit) map[record.Edit]bool {
	diff := make(map[record.Edit]bool, len(wanted))
	for _, e := range wanted {
		diff[e] = true
	}
	for _, e := range found {
		if e = fact(e); diff[e] {
			delete(diff, e)
		} else {
			diff[e] = false
		}
	}
	return diff
}

// decides reports whether an edit says whether a fact holds.
func decides(e *record.Edit, f record.Edit) bool {
	if e.Op == record.CreateVM || e.Op == record.DeleteVM || e.Op == record.MoveVM {
		return e.VM == f.VM && (f.Op == record.CreateVM || e.Op != record.MoveVM)
	}
	return fact(*e) == f
}

// checkFinal compares the last state that the API listed with the acknowledged changes.
func (t *tenant) checkFinal() {
	if t.final == nil {
		return
	}
	var wanted []record.Edit
	for id, l := range t.vms {
		v, _ := l.at(never)
		wanted = append(wanted, vmFacts(id, v)...)
	}
	for id, l := range t.groups {
		rules, _ := l.at(never)
		wanted = append(wanted, ruleFacts(id, rules)...)
	}
	lost := map[step]bool{}
	for f, missing := range difference(wanted, t.final.Facts) {
		k, doubted := t.decider(f)
		if doubted {
			continue
		}
		what, cause := "has", "the first load"
		if missing {
			what = "lacks"
		}
		if k > 0 {
			cause = describe(t.steps[k].change)
		}
		lost[k] = true
		t.report(NothingLost, t.id, t.rec.End, "the final state %s the effect of \"%v\", against %s", what, f, cause)
	}
	t.update(func(r *Result) {
		r.TenantsCompared++
		r.LostChanges += len(lost)
	})
}

// decider returns the last step that decided a fact, or reports that an unanswered change may have.
func (t *tenant) decider(f record.Edit) (last step, doubted bool) {
	var steps []step
	var doubts []doubt
	if l := t.groups[f.Group]; f.Op == record.AddRule && l != nil {
		steps, doubts = l.from, l.doubts
	} else if l := t.vms[f.VM]; f.Op != record.AddRule && l != nil {
		steps, doubts = l.from, l.doubts
	}
	for _, k := range steps {
		if k > 0 && slices.ContainsFunc(t.steps[k].change.Edits, func(e record.Edit) bool { return decides(&e, f) }) {
			last = k
		}
	}
	return last, slices.ContainsFunc(doubts, func(d doubt) bool { return decides(d.edit, f) })
}

// checkDigests compares the replicas wherever two were seen at one version.
func (c *checker) checkDigests() {
	first := map[record.Version]record.Digest{}
	for _, d := range c.rec.Digests {
		other, seen := first[d.Version]
		if !seen {
			first[d.Version] = d
			continue
		}
		c.result.DigestsCompared++
		if d.Sum != other.Sum {
			c.report(IdenticalReplicas, 0, c.rec.End, "replicas %s and %s differ at version %d", other.Replica, d.Replica, d.Version)
		}
	}
}
