package rules

import (
	"context"
	"slices"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// InList is the input of the routes about one address list.
type InList struct {
	List string `path:"list" doc:"Its name."`
}

// entryCost is the memory of one entry as text, in an answer and on its way there.
const entryCost = 96

func (s routes) listRoutes() {
	const lists, list = frame.TenantPath + "/address-lists", frame.TenantPath + "/address-lists/{list}"
	frame.Route(s.Server, frame.Op("list-address-lists", "GET "+lists, frame.Members, "List address lists, without their entries"), s.listLists)
	frame.Route(s.Server, frame.Op("get-address-list", "GET "+list, frame.Members, "Read an address list, with its entries"), s.getList)
	frame.Route(s.Server, frame.Op("put-address-list", "PUT "+list, frame.Members, "Make an address list, or swap its entries as one change"),
		func(ctx context.Context, in *struct {
			edits.Editing
			InList
			Body client.AddressListSpec
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{PutAddressList: &client.PutAddressList{Name: in.List, AddressListSpec: in.Body}})
		})
	frame.Route(s.Server, frame.Op("delete-address-list", "DELETE "+list, frame.Members, "Delete an address list that no rule names"),
		func(ctx context.Context, in *struct {
			edits.Editing
			InList
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{DeleteAddressList: &client.DeleteAddressList{Name: in.List}})
		})
}

func (s routes) listLists(ctx context.Context, in *struct {
	frame.InTenant
	frame.Paged
	Address string `query:"address" doc:"Only the lists that hold this address."`
}) (*frame.Reply[client.Page[client.AddressList]], error) {
	addr, err := view.ParseAddr(in.Address)
	if err != nil && in.Address != "" {
		return nil, err
	}
	return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.AddressList], error) {
		var page model.Page[*model.AddressList]
		users := 0
		for _, l := range st.Lists(c.Tenant) {
			if l.Name <= in.Last || in.Address != "" && !l.Holds(addr) {
				continue
			}
			if len(page.Items) == in.Limit || users > rulesPerPage {
				page.Next = page.Items[len(page.Items)-1].Name
				break
			}
			page.Items, users = append(page.Items, l), users+len(st.Referrers(l.Tenant, l.ID))
		}
		return frame.Page(c, st, page, func(l *model.AddressList) client.AddressList { return describeList(st, l) }), nil
	})
}

func (s routes) getList(ctx context.Context, in *struct {
	frame.InTenant
	InList
	Entries bool `query:"entries" default:"true" doc:"With false, the entries are left out."`
}) (*view.Tagged[client.AddressList], error) {
	find := func(st *store.View) *model.AddressList {
		return st.List(frame.CallerOf(ctx).Tenant, ruletext.ListName(in.List))
	}
	isLong := func(st *store.View) bool { return in.Entries && find(st).EntriesOrNone().Len() > frame.LongList }
	out, err := frame.ShowWeighed(ctx, s.Server, isLong, func(st *store.View, c *frame.Caller) (client.AddressList, error) {
		l := find(st)
		if l == nil {
			return client.AddressList{}, frame.Fail(client.CodeNotFound, "list", "there is no address list %.80q: list them to see their names", in.List)
		}
		described := describeList(st, l)
		if !in.Entries {
			return described, nil
		}
		if err := c.Expect(entryCost * l.Entries.Len()); err != nil {
			return client.AddressList{}, err
		}
		described.Entries = ruletext.DescribeEntries(l.Entries)
		return described, nil
	})
	return &view.Tagged[client.AddressList]{ETag: out.Body.ETag, Body: out.Body}, err
}

func describeList(st *store.View, l *model.AddressList) client.AddressList {
	out := client.AddressList{
		Name: l.Name, Description: l.Description, Keeper: l.Keeper, Size: l.Entries.Len(), UsedBy: []string{}, Pending: !st.Enforced(l.Tenant, l.Version), ETag: view.ETag(l.Version),
	}
	for _, g := range st.Referrers(l.Tenant, l.ID) {
		out.UsedBy = append(out.UsedBy, st.PeerName(l.Tenant, g))
	}
	slices.Sort(out.UsedBy)
	return out
}
