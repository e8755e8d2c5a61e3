package state

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Some access cannot be judged from the state. A backup is the same whatever was revoked after it, and old releases did not
// record who made a token. Such access is suspended, and listed until the operator resumes or revokes it.

// MaxResumed bounds one Resume, since each tenant in it may have all its rules sent to hosts.
const MaxResumed = 100

// Resume takes the operator's word for what was suspended, or for tokens whose maker is unknown. Anything else that it names is left as it is.
type Resume struct {
	Tenants  []id.Tenant     `cbor:"1,keyasint,omitempty"`
	Hosts    []id.Host       `cbor:"2,keyasint,omitempty"`
	Tokens   []TokenID       `cbor:"3,keyasint,omitempty"`
	Networks []policy.Prefix `cbor:"4,keyasint,omitempty"`
}

// Suspend follows a Restore, before any log has the state.
type Suspend struct {
	// Spared is the hash of the token that the restore has made.
	Spared [32]byte `cbor:"1,keyasint"`
}

func byRestore(q Quarantine) bool { return q.ByRestore }

// AwaitsReview reports whether a restore has closed the tenant.
func (t *Tenant) AwaitsReview() bool { return slices.ContainsFunc(t.Quarantines, byRestore) }

// suspendAll closes all that the backup allowed.
func (w *write) suspendAll(c *Suspend) {
	closed := Quarantine{ByOperator: true, ByRestore: true, Since: w.at, Reason: "closed since a restore from a backup, until the operator has reviewed it"}
	for _, key := range w.tenantNames.Values() {
		if t := w.editTenant(key); !t.AwaitsReview() {
			w.setQuarantines(t, append(slices.Clone(t.Quarantines), closed))
		}
	}
	var resolvers []policy.Addr
	for _, key := range w.hostNames.Values() {
		h := w.editHost(key)
		h.Suspended = !h.Revoked
		// It names its present ones once it is resumed.
		resolvers, h.Resolvers = append(resolvers, h.Resolvers...), nil
	}
	w.followResolvers(resolvers, nil)
	for _, t := range byKey(&w.tokens) {
		if t.Hash != c.Spared {
			w.markToken(t, func(t *Token) { t.Suspended = true })
		}
	}
	what := "suspend every tenant, host, token and opened network of the backup, until the operator has reviewed them"
	if closed := w.suspendNetworks(true, func(n OutsideNetwork) bool { return n.Open }); closed != nil {
		what += "; the networks are " + joined(closed)
	}
	w.record(id.Fleet, what)
}

// setQuarantines replaces a tenant's list outside any change of the tenant's.
func (w *write) setQuarantines(t *tenant, list []Quarantine) {
	ed := &editor{draft: w.newDraft(), tenant: t, quarantines: list}
	was, ops := t.Quarantines, ed.effect().of(t.ID)
	ed.withholdRules(ops)
	w.ledger.Change(t.ID, *ops)
	if len(*ops) == 0 {
		w.follow(t.ID)
	}
	t.Quarantines = list
	if len(list) == 0 {
		t.Quarantines, t.Lifted = nil, w.version
	}
	w.record(t.ID, "").Cut = &[2][]Quarantine{was, t.Quarantines}
}

// suspendNetworks closes the chosen networks or opens them again, and returns them. A floating pool counts as an opened one.
func (w *write) suspendNetworks(suspend bool, chosen func(OutsideNetwork) bool) (altered []policy.Prefix) {
	alter := func(list []OutsideNetwork, chosen func(OutsideNetwork) bool) []OutsideNetwork {
		next := slices.Clone(list)
		for i, n := range next {
			if chosen(n) {
				next[i], altered = OutsideNetwork{Prefix: n.Prefix, Open: !suspend, Suspended: suspend, Since: w.version}, append(altered, n.Prefix)
			}
		}
		return next
	}
	next := alter(w.network.Networks, chosen)
	public := alter(w.network.Public, func(p OutsideNetwork) bool {
		return chosen(p) && !w.closedSince(p)
	})
	if altered != nil {
		n := &w.network
		n.Public, n.FormerPublic = public, appendEnded(n.FormerPublic, n.Public, public, w.version)
		w.setNetworks(next)
	}
	return altered
}

func (w *write) markToken(t *Token, mark func(*Token)) {
	marked := *t
	mark(&marked)
	w.storeToken(&marked)
}

func (w *write) resume(c *Resume) *Error {
	if n := len(c.Tenants) + len(c.Hosts) + len(c.Tokens) + len(c.Networks); n > MaxResumed {
		return refuse(CodeInvalid, "ids", "the request names %d things to resume; the limit is %d", n, MaxResumed)
	}
	if err := w.checkResumed(c); err != nil {
		return err
	}
	for _, key := range c.Tenants {
		if t := w.editTenant(key); t.AwaitsReview() {
			w.setQuarantines(t, slices.DeleteFunc(slices.Clone(t.Quarantines), byRestore))
		} else {
			w.follow(key)
		}
	}
	w.result.Affected = sortedSet(slices.Clone(c.Tenants))
	for _, key := range c.Hosts {
		if h := w.editHost(key); h.Suspended {
			h.Suspended = false
			w.record(id.Fleet, fmt.Sprintf("resume host %s (%s)", h.Name, h.ID))
		}
	}
	var kept []*Token
	for _, key := range c.Tokens {
		if t := w.unreviewed.Get(key); t != nil {
			// A restore suspends every token, so to resume one says nothing of who made it.
			stillUnknown := t.MakerUnknown && t.Suspended && w.ledger.RestoredAt() != 0
			w.markToken(t, func(t *Token) { t.Suspended, t.MakerUnknown = false, stillUnknown })
			kept = append(kept, t)
		}
	}
	w.recordTokens("resume ", kept)
	if opened := w.suspendNetworks(false, func(n OutsideNetwork) bool { return n.Suspended && slices.Contains(c.Networks, n.Prefix) }); opened != nil {
		w.record(id.Fleet, "resume the opened networks "+joined(opened), id.Fleet)
	}
	return nil
}

func (w *write) checkResumed(c *Resume) *Error {
	for _, t := range c.Tenants {
		if w.tenants.Get(t) == nil {
			return noTenant(t)
		}
	}
	for _, h := range c.Hosts {
		if w.hosts.Get(h) == nil {
			return noHost(h)
		}
	}
	openings := w.openings()
	for _, p := range c.Networks {
		if !slices.ContainsFunc(openings, func(n OutsideNetwork) bool { return n.Prefix == p }) {
			return refuse(CodeNotFound, "cidr", "%s is not a network that a restore has suspended", p)
		}
	}
	for _, t := range c.Tokens {
		if w.Token(t) == nil {
			return refuse(CodeNotFound, "token", "there is no token %s", t)
		}
	}
	return nil
}

// suspendPossibleChildren follows a revocation. Any older token that reached as far may have made one whose maker is unknown.
func (w *write) suspendPossibleChildren(gone []*Token) {
	var suspended []*Token
	for _, t := range w.unreviewed.Values() {
		mayHaveMade := func(maker *Token) bool { return maker.reaches(t.Tenant) && maker.Created <= t.Created }
		if !t.MakerUnknown || !slices.ContainsFunc(gone, mayHaveMade) {
			continue
		}
		for _, t := range w.withDescendants(w.Token(t.ID)) {
			if t.ID != w.actor.ID && !t.Suspended {
				w.markToken(t, func(t *Token) { t.Suspended = true })
				suspended = append(suspended, t)
				w.result.Suspended = append(w.result.Suspended, Revoked{ID: t.ID, Name: t.Name})
			}
		}
	}
	w.recordTokens("suspend, since a revoked token may have made it, ", suspended)
}

// Unreviewed counts what awaits the operator's word.
type Unreviewed struct {
	Tenants, Hosts, Tokens, Networks int // that are suspended
	// OldTokens still work, but their maker is unknown.
	OldTokens int
}

// Unreviewed looks at every tenant and host of a cluster that has been restored.
func (s *State) Unreviewed() Unreviewed {
	u := Unreviewed{Tokens: s.suspendedTokens, OldTokens: s.unreviewed.Len() - s.suspendedTokens}
	if s.ledger.RestoredAt() == 0 {
		return u
	}
	u.Networks = len(s.SuspendedNetworks())
	for t := range s.tenants.Values() {
		u.Tenants += set(t.AwaitsReview())
	}
	for h := range s.hosts.Values() {
		u.Hosts += set(h.Suspended)
	}
	return u
}

// UnreviewedTokens lists, by id, the tokens that are suspended or whose maker is unknown.
func (s *fleet) UnreviewedTokens(cursor string, limit int) Page[*Token] {
	after, _ := id.ParseAPIToken(cursor)
	return page(&s.unreviewed, after, limit, TokenID.String, func(_ TokenID, t *Token) (*Token, bool) { return t, true })
}

// openings lists the networks and the floating pools that are open or suspended.
func (s *State) openings() []OutsideNetwork {
	all := append(slices.DeleteFunc(slices.Clone(s.network.Public), s.closedSince), s.network.Networks...)
	return slices.DeleteFunc(all, func(n OutsideNetwork) bool { return !n.Open && !n.Suspended })
}

// SuspendedNetworks lists them all. A floating pool that was also opened by itself comes once.
func (s *State) SuspendedNetworks() (list []OutsideNetwork) {
	for _, n := range s.openings() {
		if n.Suspended && !slices.ContainsFunc(list, func(other OutsideNetwork) bool { return other.Prefix == n.Prefix }) {
			list = append(list, n)
		}
	}
	return list
}

// SuspendedTenants lists them by name.
func (s *State) SuspendedTenants(cursor string, limit int) Page[Tenant] {
	return page(&s.tenantNames, cursor, limit, fold.Text, func(_ string, key id.Tenant) (Tenant, bool) {
		t := s.tenants.Get(key)
		return t.Tenant, t.AwaitsReview()
	})
}

// SuspendedHosts lists them by name.
func (s *fleet) SuspendedHosts(cursor string, limit int) Page[Host] {
	return page(&s.hostNames, cursor, limit, fold.Text, func(_ string, key id.Host) (Host, bool) {
		h := s.hosts.Get(key)
		return h.Host, h.Suspended
	})
}
