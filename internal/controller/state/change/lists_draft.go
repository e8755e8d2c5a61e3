package change

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// newPeerID draws the id of a group, an address list or a domain.
func (d *Draft) newPeerID() id.Group {
	return Issue(d.base, &d.Issued.Groups, 32, func(g id.Group) bool {
		return d.base.OwnerOfGroup(g) != 0 || d.base.FindList(g) != nil || d.base.FindDomain(g) != nil
	})
}

// list returns one of the tenant's address lists as the edits so far have left it, or nil.
func (ed *Editor) list(name string) *model.AddressList {
	return ed.Lists.get(name, func(name string) *model.AddressList { return ed.base.List(ed.Tenant.ID, name) })
}

func (ed *Editor) existingList(field, name string) (*model.AddressList, *model.Error) {
	if l := ed.list(fold.Text(name)); l != nil {
		return l, nil
	}
	return nil, noList(field, name)
}

// setList deletes the list if it is given nil.
func (ed *Editor) setList(name string, l *model.AddressList) {
	if i, touched := ed.Lists.find(name); touched {
		ed.Lists.Diffs[i].After = l
	} else {
		ed.Lists.add(name, model.Diff[model.AddressList]{Before: ed.list(name), After: l})
	}
}

func (ed *Editor) checkListVersion(name string, l *model.AddressList) *model.Error {
	switch {
	case ed.ifVersion == 0:
	case l == nil:
		return model.Refuse(model.CodeVersionMismatch, "", "address list %s has been deleted since version %d", name, ed.ifVersion)
	case l.Version != ed.ifVersion:
		return mismatch("address list "+name, l.Version, ed.ifVersion)
	}
	return nil
}

// draftedList returns an address list that the change has touched, by its id, unless that is not there any more.
func (d *Draft) draftedList(peer id.Group) *model.AddressList {
	for _, diff := range d.Lists.Diffs {
		if diff.After != nil && diff.After.ID == peer {
			return diff.After
		}
	}
	return nil
}

// DropLists adds the end of a tenant's address lists to the draft that deletes it.
func (d *Draft) DropLists(t id.Tenant) {
	for _, l := range d.base.Lists(t) {
		d.Lists.Remove(l.Name, l)
	}
}

// settleLists puts what the edits did to address lists in the draft's effect.
func (d *Draft) settleLists(e *Effect) {
	e.Lists = d.Lists.Net(model.SameList)
	for _, diff := range e.Lists {
		l := diff.Either()
		if diff.After != nil {
			l.Version = d.version
		}
		ops := e.Of(l.Tenant)
		*ops = append(*ops, policy.ListOps(l.ID, diff.Before.EntriesOrNone(), diff.After.EntriesOrNone())...)
	}
}

// checkLists judges the tenant's address lists as the whole change leaves them. It refuses only growth.
func (ed *Editor) checkLists() *model.Error {
	if len(ed.Lists.Diffs) == 0 {
		return nil
	}
	was, quotas := ed.base.Lists(ed.Tenant.ID), ed.Tenant.Quotas
	now := slices.DeleteFunc(slices.Clone(was), func(l *model.AddressList) bool {
		_, touched := ed.Lists.find(l.Name)
		return touched
	})
	grows := false
	for _, diff := range ed.Lists.Diffs {
		if diff.After != nil {
			now, grows = append(now, diff.After), grows || !diff.After.Entries.Within(diff.Before.EntriesOrNone())
		}
	}
	const overQuota = "tenant %s would have %d %s, and the quota is %d; remove some, or ask the operator for more"
	switch entries := model.CountEntries(now); {
	case len(now) > max(len(was), quotas.ListLimit()):
		return model.Refuse(model.CodeQuota, "", overQuota, ed.Tenant.Name, len(now), "address lists", quotas.ListLimit())
	case entries > max(model.CountEntries(was), quotas.EntryLimit()):
		return model.Refuse(model.CodeQuota, "", overQuota, ed.Tenant.Name, entries, "entries in its address lists", quotas.EntryLimit())
	case grows && len(now) > policy.MostLists:
		return checkOverlaps(now)
	}
	return nil
}

// checkOverlaps refuses lists of which more hold one address than a filter has room for.
func checkOverlaps(lists []*model.AddressList) *model.Error {
	sets := make([]policy.Networks, len(lists))
	for i, l := range lists {
		sets[i] = l.Entries
	}
	crowded, found := policy.HeldByMoreThan(policy.MostLists, sets)
	if !found {
		return nil
	}
	var names []string
	for _, l := range lists {
		if _, held := l.Entries.Holding(crowded.Addr); held {
			names = append(names, l.Name)
		}
	}
	return model.Refuse(model.CodeQuota, "entries", "%s would be in %d address lists (%s), and an address can be in at most %d; merge some, or have their rules name one",
		crowded.Addr, len(names), model.ListNames(model.SortedSet(names), len(names)), policy.MostLists)
}
