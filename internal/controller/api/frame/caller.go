package frame

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/meter"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Caller is who makes one request.
//
// The token was found in this replica's state, which may be old. That is enough
// to begin: a write's token is checked again when it applies, and a read's
// inside the linearizable read, so a revoked token achieves nothing anywhere.
type Caller struct {
	sawUnknown bool // a VM in the answer has that state
	// sight is nil until its last read has looked at a VM.
	sight func(rollout.SessionRef) rollout.Sighting

	Server  *Server
	Request *http.Request
	header  http.Header // of the response
	Began   time.Time
	Unread  time.Duration // from when its first bytes reached this machine until Began
	Queued  time.Duration // for the log
	reached milestones
	// readsNoMore says that once its change is enforced, the request answers without another look at the state.
	readsNoMore bool

	Epoch   id.Epoch
	version id.Version // that dates the answer
	wrote   id.Version // of its last command
	Hash    [32]byte
	Token   *model.Token // nil on a public route
	Tenant  id.Tenant    // the one in the path; id.Fleet if there is none

	// Fresh says that this replica has caught up since the request came, so that Peek is as good as a read.
	Fresh bool

	Answer  answer
	rules   room[client.Rule]
	vms     room[client.VM]
	Payer   share.Holder
	Charged int    // bytes, in server.memory
	spent   int    // of those
	leave   func() // ends the turn that it has

	intake *intakeConn
	kind   meter.Kind
	paid   bool // the meter has admitted it
	worked bool // in a turn for dear work

	Attempt *attempt // nil unless the request is a write with a key
}

type CallerKey struct{}

// CallerOf returns the caller of the request that a handler's ctx belongs to.
func CallerOf(ctx context.Context) *Caller { return ctx.Value(CallerKey{}).(*Caller) }

func (c *Caller) IsOperator() bool { return c.Token.Role == model.RoleOperator }

// account is whose share of the controller the request uses.
func (c *Caller) account() id.Tenant {
	if c.Token != nil && c.Token.Role == model.RoleTenant {
		return c.Token.Tenant
	}
	return c.Tenant
}

func (c *Caller) admit(who access, hasTenant bool) error {
	if err := c.admitVM(who); err != nil {
		return err
	}
	if who == Public {
		return c.reserve()
	}
	if c.IsLocal() {
		return c.admitLocal()
	}
	scheme, secret, _ := strings.Cut(c.Request.Header.Get("Authorization"), " ")
	if secret = strings.TrimSpace(secret); !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return Fail(client.CodeUnauthorized, "", `the request has no token: send the header "Authorization: Bearer TOKEN"`)
	}
	c.Hash = model.HashToken(secret)
	var err *client.Error
	identify := func(st *store.View) { err = c.identify(st, who, hasTenant) }
	c.Server.Backend.Peek(identify)
	// The token or the tenant may be too new for this replica, and a name may have passed to another tenant.
	// Its version may also be too old to give as a date.
	if err == nil && hasTenant && c.namesAnyTenant() || err != nil && err.Code != client.CodeForbidden {
		if err := c.reserve(); err != nil {
			return err
		}
		if err := c.Server.ReadFresh(c.Request.Context(), identify); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	return c.reserve()
}

func (c *Caller) identify(st *store.View, who access, hasTenant bool) *client.Error {
	c.Epoch = st.Ledger().Epoch()
	if c.Epoch == 0 {
		return Starting()
	}
	var refusal *client.Error
	if c.Token, refusal = c.TokenOf(st, who == SigningIn); refusal != nil {
		return refusal
	}
	if !who.admits(c.Token.Role) {
		return Fail(client.CodeForbidden, "", "this route is not open to a token with the role %s", Roles[c.Token.Role])
	}
	if err := c.date(st); err != nil || !hasTenant {
		return err
	}
	ref := c.Request.PathValue("tenant")
	tenant, found := c.FindTenant(st, ref)
	if !found {
		return NoTenant(ref)
	}
	c.Tenant = tenant
	return nil
}

// ActAs lets a stranger, whom a sign-in rule has admitted, submit as that rule.
func (c *Caller) ActAs(rule *model.Token) error {
	c.Token = rule
	return c.reserve()
}

// authenticate checks the caller's token again, in a newer state.
func (c *Caller) authenticate(st *store.View) error {
	if c.IsLocal() {
		return nil
	}
	token, refusal := c.TokenOf(st, false)
	if refusal != nil {
		return refusal
	}
	c.Token = token
	return nil
}

// namesAnyTenant reports whether the path has a name that is not bound to the token's own tenant.
func (c *Caller) namesAnyTenant() bool {
	if !c.IsOperator() {
		return false
	}
	_, isID := id.ParseTenant(fold.Text(c.Request.PathValue("tenant")))
	return !isID
}

// Now is the cluster's time.
func (s *Server) Now() model.Time { return s.Backend.Present().Time }

// Date is the time of day.
func (s *Server) Date() time.Time { return s.Backend.Present().Date().Time() }

func (s *Server) DateOf(t model.Time) time.Time { return s.Calendar().Date(t).Time() }

// Calendar is for times that come with no state, as those of the history do.
func (s *Server) Calendar() model.Calendar { return s.Backend.Present().Calendar }

func (a access) admits(role model.Role) bool {
	switch role {
	case model.RoleOperator:
		return true
	case model.RoleTenant:
		return a == Members || a == SigningIn
	case model.RoleJoinHost:
		return a == JoiningHosts
	case model.RoleJoinController:
		return a == JoiningController
	}
	return false
}

// FindTenant resolves a tenant that the caller may see. An operator's id is not
// looked up, so that the deletion of a tenant can be retried and waited for.
func (c *Caller) FindTenant(st *store.View, ref string) (id.Tenant, bool) {
	ref = fold.Text(ref)
	if ref == string(client.Self) {
		return c.Token.Tenant, !c.IsOperator()
	}
	tenant, found := id.ParseTenant(ref)
	if !found {
		var named model.Tenant
		named, found = st.TenantNamed(ref)
		tenant = named.ID
	}
	return tenant, found && (c.IsOperator() || tenant == c.Token.Tenant)
}

func unknownToken() *client.Error {
	return Fail(client.CodeUnauthorized, "", "the token is unknown, revoked or expired: ask the operator for a new one")
}

func NoTenant(ref string) *client.Error {
	if fold.Text(ref) == string(client.Self) {
		return Fail(client.CodeNotFound, "tenant", "an operator's token belongs to no tenant: give a tenant's name or id instead of \"self\" (--tenant on the command line)")
	}
	return Missing("tenant", ref)
}

var Roles = map[model.Role]client.Role{
	model.RoleOperator:       client.RoleOperator,
	model.RoleTenant:         client.RoleTenant,
	model.RoleJoinHost:       client.RoleHostJoin,
	model.RoleJoinController: client.RoleControllerJoin,
}
