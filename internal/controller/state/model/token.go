package model

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Role says what a token may do.
type Role string

// The roles of tokens.
const (
	RoleOperator       Role = "operator"
	RoleTenant         Role = "tenant"
	RoleJoinHost       Role = "join-host"
	RoleJoinController Role = "join-controller"
)

// Joins reports whether the role is that of a join token.
func (r Role) Joins() bool { return r == RoleJoinHost || r == RoleJoinController }

// Token is a credential. Only the hash of its secret is kept.
type Token struct {
	ID      TokenID   `cbor:"1,keyasint"`
	Name    string    `cbor:"2,keyasint,omitempty"`
	Role    Role      `cbor:"3,keyasint"`
	Tenant  id.Tenant `cbor:"4,keyasint,omitempty"` // id.Fleet unless Role is RoleTenant
	Hash    [32]byte  `cbor:"5,keyasint"`
	Created Time      `cbor:"6,keyasint"`
	Expires Time      `cbor:"7,keyasint,omitempty"`
	Uses    int       `cbor:"8,keyasint,omitempty"` // left, for a join token
	// Maker made it, and may be gone. It is zero if no token did, or a release before 0.6 may have forgotten which.
	Maker TokenID `cbor:"1181,keyasint,omitempty"`
	// Parent made it, or made the revoked or expired token that did. Releases before 0.3.0 did not record one.
	Parent TokenID `cbor:"9,keyasint,omitempty"`
	Scope  `cbor:"10,keyasint,omitzero"`
	// Independent says that it does not descend from Parent: it may outlive that token, and is not revoked with it.
	Independent bool `cbor:"11,keyasint,omitempty"`
	// Suspended says that it may have been revoked, and does nothing until the operator resumes it.
	Suspended bool `cbor:"12,keyasint,omitempty"`
	// ShutOut says that it is Suspended because a token that may have made it was revoked, and not merely by a restore.
	ShutOut bool `cbor:"1182,keyasint,omitempty"`
	// MakerUnknown says that an old release recorded no Parent, and that the operator has yet to keep the token.
	MakerUnknown bool `cbor:"13,keyasint,omitempty"`
	// Sessions are in the order in which their links were made.
	Sessions []Session `cbor:"480,keyasint,omitempty"`
	// SignIn makes it a rule, which is known by its Name.
	SignIn *SignInRule `cbor:"1360,keyasint,omitzero"`
}

// HashToken returns what is stored of a secret. Secrets are long and random,
// so a fast hash is enough.
func HashToken(secret string) [32]byte { return sha256.Sum256([]byte(secret)) }

// Expired reports whether the token's life is over at a time.
func (t *Token) Expired(now Time) bool { return t.Expires != 0 && now >= t.Expires }

// Caps returns the end of a token that t makes. Otherwise one lent for an hour could be traded for one that never ends.
func (t *Token) Caps(wanted Time) Time {
	if t.Expires != 0 && (wanted == 0 || wanted > t.Expires) {
		return t.Expires
	}
	return wanted
}

func (t *Token) String() string {
	if t.SignIn != nil {
		return fmt.Sprintf("sign-in rule %s (%s) for the role %s", t.ID, t.Name, t.Role)
	}
	if t.Name == "" {
		return fmt.Sprintf("%s token %s", t.Role, t.ID)
	}
	return fmt.Sprintf("%s token %s (%s)", t.Role, t.ID, t.Name)
}

func (t *Token) Reaches(tenant id.Tenant) bool {
	return t.Role == RoleOperator || (t.Role == RoleTenant && t.Tenant == tenant)
}

func (t *Token) CannotMakeLonger(role Role, cal Calendar) *Error {
	remedy := "ask for a shorter life, or for none to get one that ends with it"
	if t.Role == RoleOperator && role == RoleTenant {
		remedy = "ask for a shorter life, or for an independent token"
	}
	return Refuse(CodeForbidden, "ttl_seconds", "the token that you are using expires at %s, and those that descend from it cannot last longer; %s", cal.Until(t.Expires), remedy)
}

// Scope narrows what a token's role lets it do. Each field takes something away, and none gives anything.
type Scope struct {
	ReadOnly bool `cbor:"1,keyasint,omitempty"`
	// Groups, if any, are the only ones whose rules it may edit. It may also handle the VMs that are in those alone.
	Groups []id.Group `cbor:"2,keyasint,omitempty"`
	// Tasks, if any, are all that it may do.
	Tasks Tasks `cbor:"1360,keyasint,omitempty"`
}

// Limited reports whether the scope takes anything away.
func (s Scope) Limited() bool { return s.ReadOnly || len(s.Groups) > 0 || s.Tasks != 0 }

// Handles reports whether a VM is within the scope's groups.
func (s Scope) Handles(v *VM) bool {
	outside := func(g id.Group) bool { return !slices.Contains(s.Groups, g) }
	return len(s.Groups) == 0 || v == nil || len(v.Groups) > 0 && !slices.ContainsFunc(v.Groups, outside)
}

// Children says what becomes of the tokens that a revoked token made, and of those that they made.
type Children uint8

// Unless a command says otherwise, they go with it.
const (
	RevokeChildren Children = iota
	KeepChildren
)

// Revoked is a token that a command took away.
type Revoked struct {
	_    struct{} `cbor:",toarray"`
	ID   TokenID
	Name string
}
