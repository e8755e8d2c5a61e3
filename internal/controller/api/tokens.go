package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	joinTokenLife    = time.Hour
	longestTokenLife = 100 * 365 * 24 * time.Hour
	maxTokenGroups   = 100
	unlimitedUses    = math.MaxInt32
)

var roles = map[state.Role]client.Role{
	state.RoleOperator:       client.RoleOperator,
	state.RoleTenant:         client.RoleTenant,
	state.RoleJoinHost:       client.RoleHostJoin,
	state.RoleJoinController: client.RoleControllerJoin,
}

func (s *Server) tokenRoutes() {
	list := func(ctx context.Context, in *Paged) (*reply[client.Page[client.Token]], error) {
		return view(ctx, s, func(st *state.State, c *caller) (client.Page[client.Token], error) {
			return page(c, st, st.Tokens(c.tenant, in.last, in.Limit), func(t *state.Token) client.Token { return describeToken(st, t) }), nil
		})
	}
	route(s, op("list-tokens", "GET /v1/tokens", operators, "List the operator and join tokens"), list)
	route(s, op("list-tenant-tokens", "GET "+tenantPath+"/tokens", members, "List a tenant's tokens"),
		func(ctx context.Context, in *struct {
			InTenant
			Paged
		}) (*reply[client.Page[client.Token]], error) {
			return list(ctx, &in.Paged)
		})
	route(s, op("who-am-i", "GET /v1/whoami", members, "Describe the caller's token"),
		func(ctx context.Context, _ *struct{}) (*reply[client.Token], error) {
			return view(ctx, s, func(st *state.State, c *caller) (client.Token, error) { return describeToken(st, c.token), nil })
		})
	route(s, op("create-token", "POST /v1/tokens", members, "Create a token; a tenant can create only its own"), s.createToken)
	route(s, op("revoke-token", "DELETE /v1/tokens/{token}", members, "Revoke a token, and the tokens that it made"), s.revokeToken)
}

func (s *Server) revokeToken(ctx context.Context, in *struct {
	Keyed
	Token        string `path:"token" doc:"Its id, not its secret."`
	KeepChildren bool   `query:"keep_children" doc:"Keep the tokens that it made, as when it is replaced and has not leaked."`
}) (*reply[client.Revocation], error) {
	token, err := parseTokenID(in.Token)
	if err != nil {
		return nil, err
	}
	revoke := &state.RevokeToken{Token: token, Children: state.RevokeChildren}
	if in.KeepChildren {
		revoke.Children = state.KeepChildren
	}
	result, err := s.submit(ctx, &state.Command{RevokeToken: revoke})
	done := client.Revocation{Revoked: nameTokens(result.Revoked), Independent: nameTokens(result.Independent), Suspended: nameTokens(result.Suspended)}
	return &reply[client.Revocation]{Body: done}, err
}

func nameTokens(tokens []state.Revoked) []client.RevokedToken {
	named := make([]client.RevokedToken, len(tokens))
	for i, t := range tokens {
		named[i] = client.RevokedToken{ID: tokenID(t.ID), Name: t.Name}
	}
	return named
}

func parseTokenID(text string) (state.TokenID, error) {
	token, ok := id.ParseAPIToken(text)
	if !ok {
		// The text is not repeated, since it may be a secret.
		return 0, fail(client.CodeNotFound, "token", "that is not a token's id: list the tokens to see their ids")
	}
	return token, nil
}

func (s *Server) createToken(ctx context.Context, in *struct {
	Keyed
	Body client.TokenSpec
}) (*reply[client.Token], error) {
	if err := callerOf(ctx).mayMakeSecrets(); err != nil {
		return nil, err
	}
	create, err := s.compileToken(ctx, &in.Body)
	if err != nil {
		return nil, err
	}
	var secret string
	if in.Body.SecretSHA256 == "" {
		secret = client.NewSecret()
		create.Hash = state.HashToken(secret)
	} else if create.Hash, err = parseSHA256("secret_sha256", in.Body.SecretSHA256); err != nil {
		return nil, err
	}
	command := &state.Command{CreateToken: create}
	if callerOf(ctx).isLocal() {
		if create.Role != state.RoleOperator || create.Life != 0 || create.Uses != 0 || create.Scope.Limited() || create.Independent {
			return nil, fail(client.CodeForbidden, "role", "the local socket makes only an operator's token with no limits: use that to make others")
		}
		command = &state.Command{RootToken: &state.RootToken{Name: create.Name, Hash: create.Hash, Controller: s.opts.Name}}
	}
	result, err := s.submit(ctx, command)
	if err != nil {
		return nil, err
	}
	var out *reply[client.Token]
	s.backend.Peek(func(st *state.State) {
		if token := st.Token(result.Token); token != nil && token.Hash == create.Hash {
			out = &reply[client.Token]{Body: describeToken(st, token)}
		}
	})
	if out == nil {
		made := callerOf(ctx).alreadyApplied(result.Version)
		made.Message = fmt.Sprintf("the request made the token %s, which is gone or whose secret cannot be shown again: revoke it and make another", tokenID(result.Token))
		return nil, made
	}
	out.Body.Secret = secret
	return out, nil
}

func (s *Server) compileToken(ctx context.Context, spec *client.TokenSpec) (*state.CreateToken, error) {
	c := callerOf(ctx)
	create := &state.CreateToken{
		Name: spec.Name, Uses: spec.Uses, Parent: c.token.ID, Scope: state.Scope{ReadOnly: spec.ReadOnly},
		ExactLife: spec.TTLSeconds != 0, Independent: spec.Independent,
	}
	for role, name := range roles {
		if string(name) == fold.Text(spec.Role) {
			create.Role = role
		}
	}
	if spec.TTLSeconds < 0 || spec.TTLSeconds > int(longestTokenLife/time.Second) {
		return nil, fail(client.CodeInvalid, "ttl_seconds", "a token's life is from 1 second to 100 years")
	}
	life := time.Duration(spec.TTLSeconds) * time.Second
	switch create.Role {
	case state.RoleJoinHost:
		life, create.Uses = cmp.Or(life, joinTokenLife), cmp.Or(create.Uses, unlimitedUses)
	case state.RoleJoinController:
		life, create.Uses = cmp.Or(life, joinTokenLife), cmp.Or(create.Uses, 1)
	case state.RoleOperator, state.RoleTenant:
	default:
		return nil, fail(client.CodeInvalid, "role", "the role %.40q is unknown: use operator, tenant, host-join or controller-join", spec.Role)
	}
	create.Life = life
	if life == 0 && !spec.Independent {
		create.Expires = c.token.Expires
	}
	if create.Role != state.RoleTenant {
		if spec.Tenant != "" {
			return nil, fail(client.CodeInvalid, "tenant", "only a token with the role tenant is limited to a tenant: leave the tenant out, or use that role")
		}
		if spec.Groups != nil {
			return nil, fail(client.CodeInvalid, "groups", "only a tenant's token can be limited to groups")
		}
		return create, nil
	}
	if spec.Groups != nil && len(spec.Groups) == 0 || len(spec.Groups) > maxTokenGroups {
		return nil, fail(client.CodeInvalid, "groups", "name from 1 to %d groups, or leave the field out for a token with no such limit", maxTokenGroups)
	}
	ref := string(cmp.Or(spec.Tenant, client.Self))
	return create, s.read(ctx, func(st *state.State) error {
		var found bool
		if create.Tenant, found = c.findTenant(st, ref); !found {
			return noTenant(ref)
		}
		for _, ref := range spec.Groups {
			g := st.Group(create.Tenant, groupRef(ref))
			if g == nil {
				return missing("group", string(ref))
			}
			create.Scope.Groups = append(create.Scope.Groups, g.ID)
		}
		slices.Sort(create.Scope.Groups)
		create.Scope.Groups = slices.Compact(create.Scope.Groups)
		return nil
	})
}

func tokenID(t state.TokenID) client.TokenID { return client.TokenID(t.String()) }

func describeToken(st *state.State, t *state.Token) client.Token {
	out := client.Token{ID: tokenID(t.ID), Name: t.Name, Role: roles[t.Role], ReadOnly: t.ReadOnly}
	out.Independent, out.Suspended, out.MakerUnknown = t.Independent, t.Suspended, t.MakerUnknown
	if t.Maker != 0 {
		out.Parent = tokenID(t.Maker)
	}
	if t.Parent != 0 && t.Parent != t.Maker {
		out.Guardian = tokenID(t.Parent)
	}
	for _, key := range t.Groups {
		g := cmp.Or(st.Group(t.Tenant, state.GroupRef{ID: key}), &state.Group{Name: key.String()})
		out.Groups, out.GroupNames = append(out.Groups, client.GroupID(key.String())), append(out.GroupNames, g.Name)
	}
	if t.Uses < unlimitedUses/2 {
		out.UsesLeft = t.Uses
	}
	if t.Role == state.RoleTenant {
		out.Tenant = client.TenantID(t.Tenant.String())
	}
	if t.Expires != 0 {
		out.Expires = new(st.Calendar().Until(t.Expires).Time())
	}
	return out
}

func parseSHA256(field, text string) (sum [32]byte, _ error) {
	b, err := hex.DecodeString(strings.TrimPrefix(fold.Text(text), "sha256:"))
	if err != nil || len(b) != len(sum) {
		return sum, fail(client.CodeInvalid, field, "this is not a SHA-256 hash: give its 64 hexadecimal digits, as sha256sum prints them")
	}
	return [32]byte(b), nil
}
