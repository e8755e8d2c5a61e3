package tenants

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/signin"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	joinTokenLife    = time.Hour
	longestTokenLife = 100 * 365 * 24 * time.Hour
	maxTokenGroups   = 100
)

func (s routes) tokenRoutes() {
	list := func(ctx context.Context, in *frame.Paged) (*frame.Reply[client.Page[client.Token]], error) {
		return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.Token], error) {
			return frame.Page(c, st, st.Tokens(c.Tenant, in.Last, in.Limit), func(t *model.Token) client.Token { return view.Token(st, t) }), nil
		})
	}
	frame.Route(s.Server, frame.Op("list-tokens", "GET /v1/tokens", frame.Operators, "List the operator and join tokens"), list)
	frame.Route(s.Server, frame.Op("list-tenant-tokens", "GET "+frame.TenantPath+"/tokens", frame.Members, "List a tenant's tokens"),
		func(ctx context.Context, in *struct {
			frame.InTenant
			frame.Paged
		}) (*frame.Reply[client.Page[client.Token]], error) {
			return list(ctx, &in.Paged)
		})
	frame.Route(s.Server, frame.Op("who-am-i", "GET /v1/whoami", frame.Members, "Describe the caller's token"),
		func(ctx context.Context, _ *struct{}) (*frame.Reply[client.Token], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Token, error) { return view.Token(st, c.Token), nil })
		})
	frame.Route(s.Server, frame.Op("create-token", "POST /v1/tokens", frame.Members, "Create a token or a sign-in rule; a tenant can create only its own tokens"), s.createToken)
	frame.Route(s.Server, frame.Op("revoke-token", "DELETE /v1/tokens/{token}", frame.Members, "Revoke a token, and the tokens that it made"), s.revokeToken)
}

func (s routes) revokeToken(ctx context.Context, in *struct {
	frame.Keyed
	Token        string `path:"token" doc:"Its id, not its secret."`
	KeepChildren bool   `query:"keep_children" doc:"Keep the tokens that it made, as when it is replaced and has not leaked."`
}) (*frame.Reply[client.Revocation], error) {
	token, err := parseTokenID(in.Token)
	if err != nil {
		return nil, err
	}
	revoke := &apply.RevokeToken{Token: token, Children: model.RevokeChildren}
	if in.KeepChildren {
		revoke.Children = model.KeepChildren
	}
	result, err := s.Submit(ctx, &apply.Command{RevokeToken: revoke})
	done := client.Revocation{Revoked: nameTokens(result.Revoked), Independent: nameTokens(result.Independent), Suspended: nameTokens(result.Suspended)}
	return &frame.Reply[client.Revocation]{Body: done}, err
}

func nameTokens(tokens []model.Revoked) []client.RevokedToken {
	named := make([]client.RevokedToken, len(tokens))
	for i, t := range tokens {
		named[i] = client.RevokedToken{ID: view.TokenID(t.ID), Name: t.Name}
	}
	return named
}

func parseTokenID(text string) (model.TokenID, error) {
	token, ok := id.ParseAPIToken(text)
	if !ok {
		// The text is not repeated, since it may be a secret.
		return 0, frame.Fail(client.CodeNotFound, "token", "that is not a token's id: list the tokens to see their ids")
	}
	return token, nil
}

func (s routes) createToken(ctx context.Context, in *struct {
	frame.Keyed
	Body client.TokenSpec
}) (*frame.Reply[client.Token], error) {
	if err := mayMakeSecrets(frame.CallerOf(ctx)); err != nil {
		return nil, err
	}
	create, err := s.compileToken(ctx, &in.Body)
	if err != nil {
		return nil, err
	}
	if in.Body.SignIn != nil {
		if create.SignIn, err = signin.Compile(frame.CallerOf(ctx), in.Body.SignIn); err != nil {
			return nil, err
		}
	}
	var secret string
	if in.Body.SecretSHA256 == "" {
		secret = client.NewSecret()
		create.Hash = model.HashToken(secret)
	} else if create.Hash, err = view.ParseSHA256("secret_sha256", in.Body.SecretSHA256); err != nil {
		return nil, err
	}
	command := &apply.Command{CreateToken: create}
	if frame.CallerOf(ctx).IsLocal() {
		if create.Role != model.RoleOperator || create.Life != 0 || create.Uses != 0 || create.Scope.Limited() || create.Independent {
			return nil, frame.Fail(client.CodeForbidden, "role", "the local socket makes only an operator's token with no limits: use that to make others")
		}
		command = &apply.Command{RootToken: &apply.RootToken{Name: create.Name, Hash: create.Hash, Controller: s.Opts.Name}}
	}
	result, err := s.Submit(ctx, command)
	if err != nil {
		return nil, err
	}
	var out *frame.Reply[client.Token]
	s.Backend.Peek(func(st *store.View) {
		if token := st.Token(result.Token); token != nil && (token.Hash == create.Hash || token.SignIn != nil) { // A rule has no secret to lose.
			out = &frame.Reply[client.Token]{Body: view.Token(st, token)}
		}
	})
	if out == nil {
		made := frame.CallerOf(ctx).AlreadyApplied(result.Version)
		made.Message = fmt.Sprintf("the request made the token %s, which is gone or whose secret cannot be shown again: revoke it and make another", view.TokenID(result.Token))
		return nil, made
	}
	if create.SignIn == nil {
		out.Body.Secret = secret
	}
	return out, nil
}

func (s routes) compileToken(ctx context.Context, spec *client.TokenSpec) (*apply.CreateToken, error) {
	c := frame.CallerOf(ctx)
	create := &apply.CreateToken{
		Name: spec.Name, Uses: spec.Uses, Parent: c.Token.ID, Scope: model.Scope{ReadOnly: spec.ReadOnly},
		ExactLife: spec.TTLSeconds != 0, Independent: spec.Independent,
	}
	for role, name := range frame.Roles {
		if string(name) == fold.Text(spec.Role) {
			create.Role = role
		}
	}
	if spec.TTLSeconds < 0 || spec.TTLSeconds > int(longestTokenLife/time.Second) {
		return nil, frame.Fail(client.CodeInvalid, "ttl_seconds", "a token's life is from 1 second to 100 years")
	}
	var err error
	if create.Scope.Tasks, err = parseTasks(spec.Allow); err != nil {
		return nil, err
	}
	life := time.Duration(spec.TTLSeconds) * time.Second
	switch create.Role {
	case model.RoleJoinHost:
		life, create.Uses = cmp.Or(life, joinTokenLife), cmp.Or(create.Uses, view.UnlimitedUses)
	case model.RoleJoinController:
		life, create.Uses = cmp.Or(life, joinTokenLife), cmp.Or(create.Uses, 1)
	case model.RoleOperator, model.RoleTenant:
	default:
		return nil, frame.Fail(client.CodeInvalid, "role", "the role %.40q is unknown: use operator, tenant, host-join or controller-join", spec.Role)
	}
	create.Life = life
	if life == 0 && !spec.Independent {
		create.Expires = c.Token.Expires
	}
	if create.Role != model.RoleTenant {
		if spec.Tenant != "" {
			return nil, frame.Fail(client.CodeInvalid, "tenant", "only a token with the role tenant is limited to a tenant: leave the tenant out, or use that role")
		}
		if spec.Groups != nil {
			return nil, frame.Fail(client.CodeInvalid, "groups", "only a tenant's token can be limited to groups")
		}
		return create, nil
	}
	if spec.Groups != nil && len(spec.Groups) == 0 || len(spec.Groups) > maxTokenGroups {
		return nil, frame.Fail(client.CodeInvalid, "groups", "name from 1 to %d groups, or leave the field out for a token with no such limit", maxTokenGroups)
	}
	ref := string(cmp.Or(spec.Tenant, client.Self))
	return create, s.Read(ctx, func(st *store.View) error {
		var found bool
		if create.Tenant, found = c.FindTenant(st, ref); !found {
			return frame.NoTenant(ref)
		}
		for _, ref := range spec.Groups {
			g := st.Group(create.Tenant, view.GroupRef(ref))
			if g == nil {
				return frame.Missing("group", string(ref))
			}
			create.Scope.Groups = append(create.Scope.Groups, g.ID)
		}
		slices.Sort(create.Scope.Groups)
		create.Scope.Groups = slices.Compact(create.Scope.Groups)
		return nil
	})
}

func parseTasks(names []client.Task) (tasks model.Tasks, _ error) {
	if names != nil && len(names) == 0 {
		return 0, frame.Fail(client.CodeInvalid, "allow", "name at least one task, or leave the field out for a token with no such limit")
	}
	for _, name := range names {
		task := model.TaskNamed(fold.Text(name))
		if task == 0 {
			return 0, frame.Fail(client.CodeInvalid, "allow", "there is no task %.40q: the tasks are %s", name, model.AnyTask)
		}
		tasks |= task
	}
	return tasks, nil
}
