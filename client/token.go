package client

import (
	"context"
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

// Token is a credential. The controllers keep only its hash.
type Token struct {
	ID      TokenID    `json:"id"`
	Name    string     `json:"name,omitempty"`
	Role    Role       `json:"role"`
	Tenant  TenantID   `json:"tenant,omitempty"`
	Expires *time.Time `json:"expires,omitempty"`
	Secret  string     `json:"secret,omitempty" doc:"Only in the answer to the request that made it."`
}

// TokenSpec describes a new token.
type TokenSpec struct {
	Name       string   `json:"name,omitempty"`
	Role       Role     `json:"role" enum:"operator,tenant,host-join,controller-join"`
	Tenant     TenantID `json:"tenant,omitempty" doc:"For the role tenant."`
	TTLSeconds int      `json:"ttl_seconds,omitempty" doc:"Absent means an hour for a join token, and no expiry for the others."`
}

// CreateToken makes a token. Operators only.
func (c *Client) CreateToken(ctx context.Context, spec TokenSpec) (*Token, error) {
	return post[Token](ctx, c, "/v1/tokens", spec)
}

// Tokens lists all tokens, without their secrets.
func (c *Client) Tokens(ctx context.Context) iter.Seq2[Token, error] {
	return list[Token](ctx, c, "/v1/tokens", nil)
}

// RevokeToken ends a token. No write that commits later can use it.
func (c *Client) RevokeToken(ctx context.Context, token TokenID) error {
	return c.do(ctx, call{method: http.MethodDelete, path: "/v1/tokens" + segment(token)})
}

// WhoAmI describes the caller's own token.
func (c *Client) WhoAmI(ctx context.Context) (*Token, error) {
	return get[Token](ctx, c, "/v1/whoami")
}
