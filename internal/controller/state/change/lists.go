package change

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// PutList gives an address list all its entries, and makes the list if the tenant lacks it.
type PutList struct {
	Name    string          `cbor:"1,keyasint"`
	Entries policy.Networks `cbor:"2,keyasint,omitempty"`
	// Each of these, if nil, stays as it is.
	Description *string `cbor:"3,keyasint,omitzero"`
	Keeper      *string `cbor:"5,keyasint,omitzero"`
	// IfAbsent refuses to replace a list.
	IfAbsent bool `cbor:"4,keyasint,omitempty"`
}

// DeleteList deletes an address list that no rule names by the end of the change.
type DeleteList struct {
	Name string `cbor:"1,keyasint"`
}

// entriesPerEdit is about how many entries a replica goes through for the cost of one edit, and entriesPerOp how many make up the bytes of an op.
const entriesPerEdit, entriesPerOp = 32, 2

func (put *PutList) check() *model.Error {
	switch {
	case put.Entries.Len() > model.MaxListEntries:
		return model.Refuse(model.CodeQuota, "entries", "the list has %d entries, and all of a tenant's lists together can have %d", put.Entries.Len(), model.MaxListEntries)
	case !put.Entries.Valid():
		return model.Refuse(model.CodeInvalid, "entries", "the entries are not distinct networks in order")
	}
	return cmp.Or(checkName(&put.Name), model.CheckText("description", put.Description), model.CheckText("keeper", put.Keeper))
}

func (put *PutList) weigh(s *scale) {
	s.Asks = s.Asks || len(put.Entries) > 0
	s.swapsList(put.Name, put.Entries)
}

func (put *PutList) apply(ed *Editor) *model.Error {
	if err := put.check(); err != nil {
		return err
	}
	name := fold.Text(put.Name)
	had := ed.list(name)
	if err := ed.checkListVersion(name, had); err != nil {
		return err
	}
	if had != nil && put.IfAbsent {
		return model.Refuse(model.CodeNameTaken, "name", "there is an address list called %s already", name)
	}
	l := model.AddressList{Tenant: ed.Tenant.ID, Name: name}
	if had != nil {
		l = *had
	} else if stored := ed.base.List(ed.Tenant.ID, name); stored != nil { // The change has deleted it, and its rules may stay.
		l.ID, l.Version = stored.ID, stored.Version
	} else {
		l.ID = ed.newPeerID()
	}
	added := put.Entries.Without(l.Entries).Len()
	ed.Made.Lists = append(ed.Made.Lists, model.ListCounts{Added: added, Removed: l.Entries.Len() + added - put.Entries.Len()})
	l.Entries = put.Entries
	l.Description, _ = model.CleanText("", *cmp.Or(put.Description, &l.Description), model.MaxTextLength) // check has passed both
	l.Keeper, _ = model.CleanText("", *cmp.Or(put.Keeper, &l.Keeper), model.MaxTextLength)
	ed.setList(name, &l)
	return nil
}

func (rm *DeleteList) check() *model.Error { return checkListName("name", rm.Name) }

func (rm *DeleteList) weigh(s *scale) { s.swapsList(rm.Name, nil) }

func (rm *DeleteList) apply(ed *Editor) *model.Error {
	l, err := ed.existingList("name", rm.Name)
	if err != nil {
		return err
	}
	if err := ed.checkListVersion(l.Name, l); err != nil {
		return err
	}
	ed.deleted = append(ed.deleted, deletedPeer{id: l.ID, name: l.Name, isList: true})
	ed.setList(l.Name, nil)
	return nil
}

func checkListName(field, name string) *model.Error {
	if model.TooLong(name) {
		return noList(field, name)
	}
	return nil
}

func noList(field, name string) *model.Error {
	return model.Refuse(model.CodeNotFound, field, "there is no address list called %q", model.Shown(name))
}

// swapsList weighs the entries that an edit gives a list. Only the last such edit is held against the stored list, by weighSwaps.
func (s *scale) swapsList(name string, entries policy.Networks) {
	s.list(entries.Len() / entriesPerEdit)
	if s.state == nil {
		s.Revokes, s.Grants = true, s.Grants || len(entries) > 0
		return
	}
	if s.swapped == nil {
		s.swapped = map[string]policy.Networks{}
	}
	s.swapped[fold.Text(name)], s.scoped = entries, true
}

// weighSwaps follows the last edit.
func (s *scale) weighSwaps() {
	adds := false
	for name, entries := range s.swapped {
		adds = s.weighSwap(s.state.List(s.change.Tenant, name), entries) || adds
	}
	if !adds {
		return
	}
	if lists := s.state.Lists(s.change.Tenant); len(lists)+len(s.swapped) > policy.MostLists { // see checkOverlaps
		s.list(model.CountEntries(lists) / entriesPerEdit)
	}
}

// weighSwap reports whether the list gains an entry. What it keeps is no grant, and costs hosts nothing.
func (s *scale) weighSwap(had *model.AddressList, entries policy.Networks) (adds bool) {
	was := had.EntriesOrNone()
	s.list(was.Len() / entriesPerEdit)
	for _, op := range policy.ListOps(0, was, entries) {
		s.named += op.Edits() / entriesPerOp
		if op.Kind == policy.RemoveEntries {
			s.Revokes = true
			continue
		}
		s.add(op.Entries.Within(was))
		adds = true
	}
	if had != nil {
		s.concernsReferrers(had.ID)
	}
	return adds
}
