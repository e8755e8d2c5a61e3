package client

import (
	"context"
	"crypto/rand"
	"iter"
	"net/http"
	"time"
)

// Role says what a token may do.
type Role string

// The roles.
const (
	RoleOperator       Role = "operator"        // everything
	RoleTenant         Role = "tenant"          // one tenant's VMs and groups
	RoleHostJoin       Role = "host-join"       // enrol hosts
	RoleControllerJoin Role = "controller-join" // enrol controllers
)

// Task is a kind of work to which a tenant's token can be limited.
type Task string

// The tasks.
const (
	TaskSnapshot       Task = "snapshot"        // take and delete snapshots
	TaskSnapshotCreate Task = "snapshot-create" // only take them
	TaskFloating       Task = "floating"        // take, attach, detach and release floating addresses
	TaskFloatingAttach Task = "floating-attach" // only attach and detach them
	TaskPower          Task = "power"           // start, stop and reboot VMs
	TaskVM             Task = "vm"              // that, and create, update, recover and delete them
	TaskPolicy         Task = "policy"          // edit groups, rules, members, address lists and blocks
)

// Token is a credential. The controllers keep only its hash.
type Token struct {
	ID           TokenID     `json:"id"`
	Name         string      `json:"name,omitempty"`
	Role         Role        `json:"role"`
	Tenant       TenantID    `json:"tenant,omitempty"`
	Expires      *time.Time  `json:"expires,omitempty"`
	UsesLeft     int         `json:"uses_left,omitempty" doc:"For a join token."`
	Parent       TokenID     `json:"parent,omitempty" doc:"The token that made it, which may be gone. Revoking that one revokes this one, unless this one is independent."`
	Guardian     TokenID     `json:"guardian,omitempty" doc:"The token that stands in for a parent that is gone or not known. Revoking it does what revoking the parent would."`
	Independent  bool        `json:"independent,omitempty"`
	Suspended    bool        `json:"suspended,omitempty" doc:"It may have been revoked, and does nothing until the operator resumes it."`
	ShutOut      bool        `json:"shut_out,omitempty" doc:"It is suspended because a token that may have made it was revoked. Resume it only if you know it to be honest."`
	MakerUnknown bool        `json:"maker_unknown,omitempty" doc:"An old release did not record its parent. It is suspended if a token that may have made it is revoked."`
	ReadOnly     bool        `json:"read_only,omitempty"`
	Groups       []GroupID   `json:"groups,omitempty" doc:"It can change only these, and the VMs that are in no others."`
	GroupNames   []string    `json:"group_names,omitempty" doc:"In the same order. A deleted group has its id here."`
	Allow        []Task      `json:"allow,omitempty" doc:"It can do only these tasks."`
	SignIn       *SignInRule `json:"sign_in,omitempty" doc:"It is a sign-in rule, and has no secret."`
	Secret       string      `json:"secret,omitempty" doc:"Only in the answer to the request that made it."`
}

// TokenSpec describes a new token.
type TokenSpec struct {
	Name         string      `json:"name,omitempty"`
	Role         Role        `json:"role" enum:"operator,tenant,host-join,controller-join"`
	Tenant       TenantID    `json:"tenant,omitempty" doc:"For the role tenant."`
	TTLSeconds   int         `json:"ttl_seconds,omitempty" doc:"A life that would outlast the caller's token is refused. Absent means an hour for a join token and no expiry for the others, or the end of the caller's token if that is sooner."`
	Independent  bool        `json:"independent,omitempty" doc:"For an operator who makes a tenant's token: it does not descend from the caller's, so it may outlast that and is not revoked with it."`
	Uses         int         `json:"uses,omitempty" doc:"For a join token: how many machines it may enrol. Absent means one controller, or any number of hosts."`
	ReadOnly     bool        `json:"read_only,omitempty" doc:"It can read all that its role can, but for backups, and change nothing."`
	Groups       []GroupID   `json:"groups,omitzero" doc:"For the role tenant: it can change only these groups' rules, and the VMs that are in no others. It can read the whole tenant."`
	Allow        []Task      `json:"allow,omitzero" enum:"snapshot,snapshot-create,floating,floating-attach,power,vm,policy" doc:"For the role tenant: it can do only these tasks, and read the tenant's VMs, snapshots, addresses and policy."`
	SignIn       *SignInRule `json:"sign_in,omitempty" doc:"For an operator: it is a sign-in rule, which needs a name that no other has."`
	SecretSHA256 string      `json:"secret_sha256,omitempty" doc:"The hash, in hex, of a long random secret that the caller made. With it, a retry cannot lose the secret."`
}

// NewSecret returns a secret for a token. The prefix lets secret scanners find one that has leaked.
func NewSecret() string { return "pal_" + rand.Text() }

// CreateToken makes a token. A tenant can make tokens for itself. The secret is
// made here and only its hash is sent, so that an answer lost in a failover loses nothing.
func (c *Client) CreateToken(ctx context.Context, spec TokenSpec) (*Token, error) {
	var secret string
	if spec.SecretSHA256 == "" {
		secret = NewSecret()
		spec.SecretSHA256 = hashSecret(secret)
	}
	create := call{method: http.MethodPost, path: "/v1/tokens", in: spec}
	if spec.SignIn != nil {
		create.slow, secret = providerTime, ""
	}
	token, err := fetch[Token](ctx, c, create)
	if err != nil {
		return nil, err
	}
	token.Secret = secret
	return token, nil
}

// Tokens lists the tenant's tokens, without their secrets.
func (t *TenantClient) Tokens(ctx context.Context) iter.Seq2[Token, error] {
	return list[Token](ctx, t.c, t.path+"/tokens", nil)
}

// Tokens lists the operator and join tokens, without their secrets.
func (c *Client) Tokens(ctx context.Context) iter.Seq2[Token, error] {
	return list[Token](ctx, c, "/v1/tokens", nil)
}

// Revocation lists the tokens that were revoked, from the one that was named.
type Revocation struct {
	Revoked     []RevokedToken `json:"revoked"`
	Independent []RevokedToken `json:"independent,omitempty" doc:"Tokens that the revoked ones made, and that still work. Revoke them too if those had leaked."`
	Suspended   []RevokedToken `json:"suspended,omitempty" doc:"Old tokens that the revoked ones may have made, and their descendants."`
}

// RevokedToken names a token in a Revocation.
type RevokedToken struct {
	ID   TokenID `json:"id"`
	Name string  `json:"name,omitempty"`
}

// RevokeToken ends a token, those that it made, and so on. No write that commits later can use them.
func (c *Client) RevokeToken(ctx context.Context, token TokenID) error {
	_, err := c.Revoke(ctx, token, RevokeOptions{})
	return err
}

// RevokeOptions adjust Revoke.
type RevokeOptions struct {
	// KeepChildren keeps the tokens that it made. Use it to replace a token that has not leaked.
	KeepChildren bool
}

// Revoke is RevokeToken with options, and says which tokens went.
func (c *Client) Revoke(ctx context.Context, token TokenID, opts RevokeOptions) (*Revocation, error) {
	path := "/v1/tokens" + segment(token)
	if opts.KeepChildren {
		path += "?keep_children=true"
	}
	return fetch[Revocation](ctx, c, call{method: http.MethodDelete, path: path})
}

// WhoAmI describes the caller's own token.
func (c *Client) WhoAmI(ctx context.Context) (*Token, error) {
	return get[Token](ctx, c, "/v1/whoami")
}
