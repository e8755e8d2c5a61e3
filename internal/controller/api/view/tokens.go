package view

import (
	"cmp"
	"math"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// UnlimitedUses is what a join token with no such limit begins with.
const UnlimitedUses = math.MaxInt32

// Token leaves out every secret.
func Token(st *store.View, t *model.Token) client.Token {
	out := client.Token{ID: TokenID(t.ID), Name: t.Name, Role: frame.Roles[t.Role], ReadOnly: t.ReadOnly}
	out.Independent, out.Suspended, out.ShutOut, out.MakerUnknown = t.Independent, t.Suspended, t.ShutOut, t.MakerUnknown
	if t.Maker != 0 {
		out.Parent = TokenID(t.Maker)
	}
	if t.Parent != 0 && t.Parent != t.Maker {
		out.Guardian = TokenID(t.Parent)
	}
	for _, task := range t.Tasks.Names() {
		out.Allow = append(out.Allow, client.Task(task))
	}
	for _, key := range t.Groups {
		g := cmp.Or(st.Group(t.Tenant, model.GroupRef{ID: key}), &model.Group{Name: key.String()})
		out.Groups, out.GroupNames = append(out.Groups, client.GroupID(key.String())), append(out.GroupNames, g.Name)
	}
	if t.Uses < UnlimitedUses/2 {
		out.UsesLeft = t.Uses
	}
	if t.Role == model.RoleTenant {
		out.Tenant = client.TenantID(t.Tenant.String())
	}
	if t.Expires != 0 {
		out.Expires = new(st.Calendar().Until(t.Expires).Time())
	}
	if r := t.SignIn; r != nil {
		out.SignIn = &client.SignInRule{Issuer: r.Issuer, IssuerCA: r.IssuerCA, ClientID: r.ClientID, Claims: map[string]string{}, Scopes: r.Scopes, TokenTTLSeconds: int(r.Life / time.Second)}
		for _, c := range r.Claims {
			out.SignIn.Claims[c.Name] = c.Pattern
		}
	}
	return out
}
