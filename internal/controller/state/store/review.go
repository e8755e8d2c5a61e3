package store

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (s *Txn) MarkToken(t *model.Token, mark func(*model.Token)) {
	marked := *t
	mark(&marked)
	s.StoreToken(&marked)
}

// Unreviewed looks at every tenant and host of a cluster that has been restored.
func (s *View) Unreviewed() model.Unreviewed {
	u := model.Unreviewed{Tokens: s.suspendedTokens, OldTokens: s.unreviewed.Len() - s.suspendedTokens}
	if s.ledger.RestoredAt() == 0 {
		return u
	}
	u.Networks = len(s.SuspendedNetworks())
	for t := range s.tenants.Values() {
		u.Tenants += model.CountTrue(t.AwaitsReview())
	}
	for h := range s.hosts.Values() {
		u.Hosts += model.CountTrue(h.Suspended)
	}
	return u
}

// UnreviewedTokens lists, by id, the tokens that are suspended or whose maker is unknown.
func (s *View) UnreviewedTokens(cursor string, limit int) model.Page[*model.Token] {
	after, _ := id.ParseAPIToken(cursor)
	return page(&s.unreviewed, after, limit, model.TokenID.String, func(_ model.TokenID, t *model.Token) (*model.Token, bool) { return t, true })
}

// Openings lists the networks and the floating pools that are open or suspended.
func (s *View) Openings() []model.OutsideNetwork {
	all := append(slices.DeleteFunc(slices.Clone(s.settings.Network.Public), s.ClosedSince), s.settings.Network.Networks...)
	return slices.DeleteFunc(all, func(n model.OutsideNetwork) bool { return !n.Open && !n.Suspended })
}

// SuspendedNetworks lists them all. A floating pool that was also opened by itself comes once.
func (s *View) SuspendedNetworks() (list []model.OutsideNetwork) {
	for _, n := range s.Openings() {
		if n.Suspended && !slices.ContainsFunc(list, func(other model.OutsideNetwork) bool { return other.Prefix == n.Prefix }) {
			list = append(list, n)
		}
	}
	return list
}

// SuspendedTenants lists them by name.
func (s *View) SuspendedTenants(cursor string, limit int) model.Page[model.Tenant] {
	return page(&s.tenantNames, cursor, limit, fold.Text, func(_ string, key id.Tenant) (model.Tenant, bool) {
		t := s.tenants.Get(key)
		return t.Tenant, t.AwaitsReview()
	})
}

// SuspendedHosts lists them by name.
func (s *View) SuspendedHosts(cursor string, limit int) model.Page[model.Host] {
	return page(&s.hostNames, cursor, limit, fold.Text, func(_ string, key id.Host) (model.Host, bool) {
		h := s.hosts.Get(key)
		return h.Host, h.Suspended
	})
}

func (s *View) Doubted(a policy.Addr) bool {
	return s.settings.Network.Doubts && s.FindFloating(a) != nil && s.FindFloating(a).Doubted
}

// MustRest reports whether an address leaves its VM unless its host vouches for it.
func (s *View) MustRest(a policy.Addr) bool { return s.Doubted(a) && s.FloatingRest() != 0 }

func (s *View) DoubtedRefusal(a policy.Addr, now model.Time) *model.Error {
	when := fmt.Sprint("in ", model.WholeSeconds(max(1, s.RestAfterRestore(now))))
	if s.ledger.Restoring() {
		when = fmt.Sprint(s.FloatingRest(), " after the hosts have rejoined")
	}
	return model.Refuse(model.CodeConflict, "address", "%s is resting, since another tenant may have had it before the restore; try again %s, or have the operator shorten the rest", a, when)
}

// FloatingHasRested reports whether the leader should log ReturnFloating.
func (s *View) FloatingHasRested(now model.Time) bool {
	return s.settings.Network.Doubts && !s.ledger.Restoring() && s.RestAfterRestore(now) == 0
}
