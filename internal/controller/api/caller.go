package api

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// caller is who makes one request.
//
// The token was found in this replica's state, which may be old. That is enough
// to begin: a write's token is checked again when it applies, and a read's
// inside the linearizable read, so a revoked token achieves nothing anywhere.
type caller struct {
	sawUnknown bool // a VM in the answer has that state

	server  *Server
	request *http.Request
	header  http.Header // of the response
	began   time.Time
	queued  time.Duration // for the log
	reached milestones

	epoch   id.Epoch
	version id.Version // that dates the answer
	wrote   id.Version // of its last command
	hash    [32]byte
	token   *state.Token // nil on a public route
	tenant  id.Tenant    // the one in the path; id.Fleet if there is none

	// fresh says that this replica has caught up since the request came, so that Peek is as good as a read.
	fresh bool

	answer  answer
	rules   ruleRoom
	payer   share.Holder
	charged int    // bytes, in server.memory
	spent   int    // of those
	leave   func() // ends the turn that it has

	attempt *attempt // nil unless the request is a write with a key
}

type callerKey struct{}

// callerOf returns the caller of the request that a handler's ctx belongs to.
func callerOf(ctx context.Context) *caller { return ctx.Value(callerKey{}).(*caller) }

func (c *caller) isOperator() bool { return c.token.Role == state.RoleOperator }

// account is whose share of the controller the request uses.
func (c *caller) account() id.Tenant {
	if c.token != nil && c.token.Role == state.RoleTenant {
		return c.token.Tenant
	}
	return c.tenant
}

func (c *caller) admit(who access, hasTenant bool) error {
	if who == public {
		return c.reserve()
	}
	if c.isLocal() {
		return c.admitLocal()
	}
	scheme, secret, _ := strings.Cut(c.request.Header.Get("Authorization"), " ")
	if secret = strings.TrimSpace(secret); !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return fail(client.CodeUnauthorized, "", `the request has no token: send the header "Authorization: Bearer TOKEN"`)
	}
	c.hash = state.HashToken(secret)
	var err *client.Error
	identify := func(st *state.State) { err = c.identify(st, who, hasTenant) }
	c.server.backend.Peek(identify)
	// The token or the tenant may be too new for this replica, and a name may have passed to another tenant.
	// Its version may also be too old to give as a date.
	if err == nil && hasTenant && c.namesAnyTenant() || err != nil && err.Code != client.CodeForbidden {
		if err := c.reserve(); err != nil {
			return err
		}
		if err := c.server.readFresh(c.request.Context(), identify); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	return c.reserve()
}

func (c *caller) identify(st *state.State, who access, hasTenant bool) *client.Error {
	c.epoch = st.Ledger().Epoch()
	if c.epoch == 0 {
		return starting()
	}
	var refusal *client.Error
	if c.token, refusal = c.tokenOf(st, who == signingIn); refusal != nil {
		return refusal
	}
	if !who.admits(c.token.Role) {
		return fail(client.CodeForbidden, "", "this route is not open to a token with the role %s", roles[c.token.Role])
	}
	if err := c.date(st); err != nil || !hasTenant {
		return err
	}
	ref := c.request.PathValue("tenant")
	tenant, found := c.findTenant(st, ref)
	if !found {
		return noTenant(ref)
	}
	c.tenant = tenant
	return nil
}

// authenticate checks the caller's token again, in a newer state.
func (c *caller) authenticate(st *state.State) error {
	if c.isLocal() {
		return nil
	}
	token, refusal := c.tokenOf(st, false)
	if refusal != nil {
		return refusal
	}
	c.token = token
	return nil
}

// namesAnyTenant reports whether the path has a name that is not bound to the token's own tenant.
func (c *caller) namesAnyTenant() bool {
	if !c.isOperator() {
		return false
	}
	_, isID := id.ParseTenant(fold.Text(c.request.PathValue("tenant")))
	return !isID
}

// now is the cluster's time.
func (s *Server) now() state.Time { return s.backend.Present().Time }

// date is the time of day.
func (s *Server) date() time.Time { return s.backend.Present().Date().Time() }

func (s *Server) dateOf(t state.Time) time.Time { return s.calendar().Date(t).Time() }

// calendar is for times that come with no state, as those of the history do.
func (s *Server) calendar() state.Calendar { return s.backend.Present().Calendar }

func (a access) admits(role state.Role) bool {
	switch role {
	case state.RoleOperator:
		return true
	case state.RoleTenant:
		return a == members || a == signingIn
	case state.RoleJoinHost:
		return a == joiningHosts
	case state.RoleJoinController:
		return a == joiningController
	}
	return false
}

// findTenant resolves a tenant that the caller may see. An operator's id is not
// looked up, so that the deletion of a tenant can be retried and waited for.
func (c *caller) findTenant(st *state.State, ref string) (id.Tenant, bool) {
	ref = fold.Text(ref)
	if ref == string(client.Self) {
		return c.token.Tenant, !c.isOperator()
	}
	tenant, found := id.ParseTenant(ref)
	if !found {
		var named state.Tenant
		named, found = st.TenantNamed(ref)
		tenant = named.ID
	}
	return tenant, found && (c.isOperator() || tenant == c.token.Tenant)
}

func unknownToken() *client.Error {
	return fail(client.CodeUnauthorized, "", "the token is unknown, revoked or expired: ask the operator for a new one")
}

func noTenant(ref string) *client.Error {
	if fold.Text(ref) == string(client.Self) {
		return fail(client.CodeNotFound, "tenant", "an operator's token belongs to no tenant: give a tenant's name or id instead of \"self\" (--tenant on the command line)")
	}
	return missing("tenant", ref)
}
