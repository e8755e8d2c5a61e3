package apply

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/place"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Resume takes the operator's word for what was suspended, or for tokens whose maker is unknown. Anything else that it names is left as it is.
type Resume struct {
	Tenants  []id.Tenant     `cbor:"1,keyasint,omitempty"`
	Hosts    []id.Host       `cbor:"2,keyasint,omitempty"`
	Tokens   []model.TokenID `cbor:"3,keyasint,omitempty"`
	Networks []policy.Prefix `cbor:"4,keyasint,omitempty"`
}

// Suspend follows a Restore, before any log has the state.
type Suspend struct {
	// Spared is the hash of the token that the restore has made.
	Spared [32]byte `cbor:"1,keyasint"`
}

// suspendAll closes all that the backup allowed.
func (w *write) suspendAll(c *Suspend) {
	closed := model.Quarantine{ByOperator: true, ByRestore: true, Since: w.at, Reason: "closed since a restore from a backup, until the operator has reviewed it"}
	for _, key := range w.TenantsByName() {
		if t := w.EditTenant(key); !t.AwaitsReview() {
			w.setQuarantines(t, append(slices.Clone(t.Quarantines), closed))
		}
	}
	var resolvers []policy.Addr
	for _, key := range w.HostsByName() {
		h := w.EditHost(key)
		h.Suspended = !h.Revoked
		// It names its present ones once it is resumed.
		resolvers, h.Resolvers = append(resolvers, h.Resolvers...), nil
	}
	w.followResolvers(resolvers, nil)
	for _, t := range w.AllTokens() {
		if t.Hash != c.Spared {
			w.MarkToken(t, func(t *model.Token) { t.Suspended = true })
		}
	}
	what := "suspend every tenant, host, token and opened network of the backup, until the operator has reviewed them"
	if closed := w.suspendNetworks(true, func(n model.OutsideNetwork) bool { return n.Open }); closed != nil {
		what += "; the networks are " + model.Joined(closed)
	}
	w.record(id.Fleet, what)
}

// setQuarantines replaces a tenant's list outside any change of the tenant's.
func (w *write) setQuarantines(t *store.TenantEntry, list []model.Quarantine) {
	ed := &change.Editor{Draft: w.newDraft(), Tenant: t, Quarantines: list}
	was, ops := t.Quarantines, ed.Effect().Of(t.ID)
	ed.WithholdRules(ops)
	w.Ledger().Change(t.ID, *ops)
	if len(*ops) == 0 {
		w.follow(t.ID)
	}
	t.Quarantines = list
	if len(list) == 0 {
		t.Quarantines, t.Lifted = nil, w.version
	}
	w.record(t.ID, "").Cut = &[2][]model.Quarantine{was, t.Quarantines}
}

// suspendNetworks closes the chosen networks or opens them again, and returns them. A floating pool counts as an opened one.
func (w *write) suspendNetworks(suspend bool, chosen func(model.OutsideNetwork) bool) (altered []policy.Prefix) {
	alter := func(list []model.OutsideNetwork, chosen func(model.OutsideNetwork) bool) []model.OutsideNetwork {
		next := slices.Clone(list)
		for i, n := range next {
			if chosen(n) {
				next[i], altered = model.OutsideNetwork{Prefix: n.Prefix, Open: !suspend, Suspended: suspend, Since: w.version}, append(altered, n.Prefix)
			}
		}
		return next
	}
	next := alter(w.Settings().Network.Networks, chosen)
	public := alter(w.Settings().Network.Public, func(p model.OutsideNetwork) bool {
		return chosen(p) && !w.ClosedSince(p)
	})
	if altered != nil {
		n := &w.Settings().Network
		n.Public, n.FormerPublic = public, appendEnded(n.FormerPublic, n.Public, public, w.version)
		w.setNetworks(next)
	}
	return altered
}

func (w *write) resume(c *Resume) *model.Error {
	if n := len(c.Tenants) + len(c.Hosts) + len(c.Tokens) + len(c.Networks); n > model.MaxResumed {
		return model.Refuse(model.CodeInvalid, "ids", "the request names %d things to resume; the limit is %d", n, model.MaxResumed)
	}
	if err := w.checkResumed(c); err != nil {
		return err
	}
	for _, key := range c.Tenants {
		if t := w.EditTenant(key); t.AwaitsReview() {
			w.setQuarantines(t, slices.DeleteFunc(slices.Clone(t.Quarantines), model.ByRestore))
		} else {
			w.follow(key)
		}
	}
	w.result.Affected = model.SortedSet(slices.Clone(c.Tenants))
	for _, key := range c.Hosts {
		if h := w.EditHost(key); h.Suspended {
			h.Suspended = false
			w.record(id.Fleet, fmt.Sprintf("resume host %s (%s)", h.Name, h.ID))
		}
	}
	var kept []*model.Token
	for _, key := range c.Tokens {
		if t := w.TokenToReview(key); t != nil {
			// A restore suspends every token, so to resume one says nothing of who made it.
			stillUnknown := t.MakerUnknown && t.Suspended && !t.ShutOut
			w.MarkToken(t, func(t *model.Token) { t.Suspended, t.ShutOut, t.MakerUnknown = false, false, stillUnknown })
			kept = append(kept, t)
		}
	}
	w.recordTokens("resume ", kept)
	if opened := w.suspendNetworks(false, func(n model.OutsideNetwork) bool { return n.Suspended && slices.Contains(c.Networks, n.Prefix) }); opened != nil {
		w.record(id.Fleet, "resume the opened networks "+model.Joined(opened), id.Fleet)
	}
	return nil
}

func (w *write) checkResumed(c *Resume) *model.Error {
	for _, t := range c.Tenants {
		if w.TenantEntry(t) == nil {
			return change.NoTenant(t)
		}
	}
	for _, h := range c.Hosts {
		if w.HostEntry(h) == nil {
			return place.NoHost(h)
		}
	}
	openings := w.Openings()
	for _, p := range c.Networks {
		if !slices.ContainsFunc(openings, func(n model.OutsideNetwork) bool { return n.Prefix == p }) {
			return model.Refuse(model.CodeNotFound, "cidr", "%s is not a network that a restore has suspended", p)
		}
	}
	for _, t := range c.Tokens {
		if w.Token(t) == nil {
			return model.Refuse(model.CodeNotFound, "token", "there is no token %s", t)
		}
	}
	return nil
}

// suspendPossibleChildren follows a revocation. Any older token that reached as far may have made one whose maker is unknown.
func (w *write) suspendPossibleChildren(gone []*model.Token) {
	var suspended []*model.Token
	for _, t := range w.TokensToReview() {
		mayHaveMade := func(maker *model.Token) bool { return maker.Reaches(t.Tenant) && maker.Created <= t.Created }
		if !t.MakerUnknown || !slices.ContainsFunc(gone, mayHaveMade) {
			continue
		}
		for _, t := range w.WithDescendants(w.Token(t.ID)) {
			if t.ID != w.actor.ID && !t.ShutOut {
				w.MarkToken(t, shutOut)
				suspended = append(suspended, t)
				w.result.Suspended = append(w.result.Suspended, model.Revoked{ID: t.ID, Name: t.Name})
			}
		}
	}
	w.recordTokens("suspend, since a revoked token may have made it, ", suspended)
}

func shutOut(t *model.Token) { t.Suspended, t.ShutOut = true, true }

// markShutOut is for a state of a release before 0.7, which did not record why a token is suspended.
// While a restore's review goes on, a token is taken for shut out if it or an ancestor has no known maker. Otherwise each that is suspended is.
func (w *write) markShutOut() {
	left := w.Unreviewed()
	inReview := w.Ledger().Restoring() || left.Tenants+left.Hosts+left.Networks > 0
	for _, t := range w.TokensToReview() {
		if inReview && !t.MakerUnknown {
			continue
		}
		for _, t := range w.WithDescendants(w.Token(t.ID)) {
			if t.Suspended {
				w.MarkToken(t, shutOut)
			}
		}
	}
}
