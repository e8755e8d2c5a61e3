package explain

import (
	"context"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// groupsOf returns those of a VM, or the address lists that hold an outside end.
func (q *question) groupsOf(e end) (groups []id.Group) {
	if e.vm != nil {
		return e.vm.Groups
	}
	for _, l := range q.st.Lists(q.tenant) {
		if !e.masqueraded && e.name == "" && l.Holds(e.addr) {
			groups = append(groups, l.ID)
		}
	}
	return groups
}

// membership says why a rule's peer has an end.
func (q *question) membership(e end, peer id.Group) string {
	text := fmt.Sprintf("%s is in %s", e, q.st.PeerName(q.tenant, peer))
	if entry, held := q.st.FindList(peer).EntriesOrNone().Holding(e.addr); held && entry.Bits < 32 {
		text += " by its entry " + entry.String()
	}
	return text
}

// whyUnlisted explains an end that a rule's address list seems to hold.
func (q *question) whyUnlisted(e end, peer id.Group) string {
	if l := q.st.FindList(peer); l != nil && e.vm != nil && l.Holds(e.addr) {
		return ", since an address list holds only the outside"
	}
	return ""
}

// listOpening reports whether a rule's list may have an entry that some host still keeps shut.
func (q *question) listOpening(r client.Rule) bool {
	l := q.st.List(q.tenant, r.PeerList)
	return l != nil && q.st.Opening(q.tenant, l.Version)
}

// nameList notes an address list that a rule of the past names.
func (e *excerpt) nameList(key id.Group, name string) {
	if !slices.ContainsFunc(e.Lists, func(l *model.AddressList) bool { return l.ID == key }) {
		e.Lists = append(e.Lists, &model.AddressList{ID: key, Tenant: e.Tenant.ID, Name: name})
	}
}

// fillLists gives those the entries that held some addresses.
func (e *excerpt) fillLists(ctx context.Context, addrs []policy.Addr) {
	for _, l := range e.Lists {
		l.Entries = e.past.Entries(ctx, l.Tenant, l.ID, addrs)
	}
}
