package explain

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"unicode"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

const maxHits = 50

func (s routes) searchRoutes() {
	frame.Route(s.Server, frame.Op("search", "GET /v1/search", frame.Members, "Find VMs, groups, hosts and tenants by address, id or the start of a name"), s.search)
}

// search seeks in the indexes of names, so its cost does not grow with a tenant's size.
type search struct {
	text        string
	addr        policy.Addr
	poolOwner   id.Tenant    // has it from a pool
	exact, more []client.Hit // each stops at one over maxHits
}

func (s routes) search(ctx context.Context, in *struct {
	Text string `query:"q" required:"true" maxLength:"200" doc:"An address, an id, or the start of a name, in any letter case. TENANT/TEXT looks in one tenant."`
}) (*frame.Reply[client.Found], error) {
	c, q := frame.CallerOf(ctx), search{text: fold.Text(strings.TrimSuffix(strings.TrimSpace(in.Text), "/32"))}
	scope, text, scoped := strings.Cut(q.text, "/")
	if scoped {
		q.text = fold.Text(text)
	} else if !c.IsOperator() {
		scope, scoped = string(client.Self), true
	}
	if addr, err := netip.ParseAddr(q.text); err == nil {
		q.addr = policy.AddrFrom(addr)
	}
	if _, err := netip.ParseAddr(scope); q.text == "" || strings.ContainsFunc(q.text, unicode.IsControl) || scoped && err == nil {
		return nil, frame.Fail(client.CodeInvalid, "q", "give one address, an id, or the start of a name")
	}
	var found *store.View
	err := s.Read(ctx, func(st *store.View) error {
		found = st
		if owner, ok := st.OwnerOf(q.text); ok && !scoped { // an id says which tenant to look in
			scope, scoped = owner.ID.String(), true
		}
		if !scoped {
			q.inFleet(st)
			return nil
		}
		owner, visible := c.FindTenant(st, scope)
		t, exists := st.Tenant(owner)
		if !visible || !exists {
			return frame.NoTenant(scope)
		}
		q.inTenant(st, t)
		return nil
	})
	for cursor, left := "", !scoped; left && err == nil; left = cursor != "" && len(q.exact) <= maxHits {
		err = c.InTurn(ctx, s.Reads, func() error {
			tenants := q.candidates(found, cursor)
			for _, t := range tenants.Items {
				q.inTenant(found, t)
			}
			cursor = tenants.Next
			return nil
		})
	}
	hits := append(append([]client.Hit{}, q.exact...), q.more...)
	return &frame.Reply[client.Found]{Body: client.Found{Items: hits[:min(len(hits), maxHits)], More: len(hits) > maxHits}}, err
}

// candidates is a page of the further tenants to look in. Any number of them can have an address in their ranges.
func (q *search) candidates(st *store.View, cursor string) model.Page[model.Tenant] {
	if q.addr == 0 {
		return st.TenantsNaming(q.text, cursor, client.MaxPage)
	}
	page := st.Tenants(cursor, client.MaxPage)
	page.Items = slices.DeleteFunc(page.Items, func(t model.Tenant) bool { return t.ID == q.poolOwner || st.RangedID(t.ID, q.addr) == 0 })
	return page
}

func (q *search) inFleet(st *store.View) {
	if q.addr != 0 {
		var owner id.Tenant
		if v := st.Holder(q.addr); v != nil {
			owner = v.Tenant
		} else if f := st.FindFloating(q.addr); f != nil {
			owner = f.Tenant
		}
		if t, ok := st.Tenant(owner); ok {
			q.inTenant(st, t)
		}
		q.poolOwner = owner
	} // a tenant's or a host's name may look like an address
	tenantHit := func(t model.Tenant) client.Hit {
		return client.Hit{Kind: client.KindTenant, ID: t.ID.String(), Name: t.Name}
	}
	t, found := st.TenantNamed(q.text)
	if byID, ok := id.ParseTenant(q.text); ok {
		t, found = st.Tenant(byID)
	}
	gather(q, t, found, tenantHit, st.Tenants)

	h, err := view.FindHost(st, client.HostID(q.text))
	gather(q, h, err == nil, func(h model.Host) client.Hit {
		return client.Hit{Kind: client.KindHost, ID: h.ID.String(), Name: h.Name}
	}, st.Hosts)
}

func (q *search) inTenant(st *store.View, t model.Tenant) {
	vmHit := func(v *model.VM) client.Hit {
		return client.Hit{Kind: client.KindVM, ID: v.ID.String(), Name: v.Name, Tenant: client.TenantID(t.ID.String()), TenantName: t.Name, Address: v.Addr.String()}
	}
	holders := st.HoldersIn(t.ID, q.addr)
	for _, v := range holders {
		q.exact = append(q.exact, vmHit(v))
	}
	if f := st.FindFloating(q.addr); f != nil && f.Tenant == t.ID && st.HolderID(t.ID, q.addr) == 0 {
		q.exact = append(q.exact, client.Hit{Kind: client.KindFloating, ID: q.text, Name: q.text, Tenant: client.TenantID(t.ID.String()), TenantName: t.Name, Address: q.text})
	}
	v := st.VM(t.ID, view.VMRef(q.text))
	gather(q, v, v != nil && holders == nil, vmHit, func(cursor string, limit int) model.Page[*model.VM] { return st.VMs(t.ID, cursor, limit, nil) })

	g := st.Group(t.ID, view.GroupRef(q.text))
	gather(q, g, g != nil, func(g *model.Group) client.Hit {
		return client.Hit{Kind: client.KindGroup, ID: g.ID.String(), Name: g.Name, Tenant: client.TenantID(t.ID.String()), TenantName: t.Name}
	}, func(cursor string, limit int) model.Page[*model.Group] { return st.Groups(t.ID, cursor, limit) })
}

// gather adds an exact match, if one was found, and the items of a list whose names go on from the text.
func gather[T any](q *search, exact T, found bool, hit func(T) client.Hit, list func(cursor string, limit int) model.Page[T]) {
	if found && len(q.exact) <= maxHits {
		q.exact = append(q.exact, hit(exact))
	}
	for cursor := q.text; cursor != "" && q.addr == 0 && len(q.more) <= maxHits; {
		next := list(cursor, 1)
		if len(next.Items) == 0 {
			return
		}
		h := hit(next.Items[0])
		if !strings.HasPrefix(fold.Text(h.Name), q.text) {
			return
		}
		q.more, cursor = append(q.more, h), next.Next
	}
}
