package store

import (
	"bytes"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

type signIns struct {
	spent cow.Map[[32]byte, *model.SpentIdentity]

	// The rest is indexes.
	spentByEnd cow.Set[spentKey]
	rules      cow.Sorted[string, *model.Token] // by folded name
}

type spentKey struct {
	until model.Time
	sum   [32]byte
}

func (a spentKey) Before(b spentKey) bool {
	return a.until < b.until || a.until == b.until && bytes.Compare(a.sum[:], b.sum[:]) < 0
}

// SignInRule returns the token that is the rule of a name, or nil.
func (s *View) SignInRule(name string) *model.Token { return s.signIns.rules.Get(fold.Text(name)) }

// SignInRules lists those of all tenants, by name.
func (s *View) SignInRules(cursor string, limit int) model.Page[*model.Token] {
	return page(&s.signIns.rules, cursor, limit, func(name string) string { return name }, func(_ string, t *model.Token) (*model.Token, bool) { return t, true })
}

// SpentIdentity returns nil for an ID token that is not known to have been traded.
func (s *View) SpentIdentity(sum [32]byte) *model.SpentIdentity { return s.signIns.spent.Get(sum) }

// IdentitiesForgotten is the time before which an ID token may have been spent unknown to this state, or zero.
func (s *View) IdentitiesForgotten() model.Time { return s.settings.IdentitiesForgotten }

// AllSpentIdentities lists them by their ends.
func (s *View) AllSpentIdentities() (all []*model.SpentIdentity) {
	for key := range s.signIns.spentByEnd.From(spentKey{}) {
		all = append(all, s.SpentIdentity(key.sum))
	}
	return all
}

// StoreSpentIdentity takes one that is not stored yet.
func (s *Txn) StoreSpentIdentity(spent *model.SpentIdentity) {
	s.signIns.spent.Set(s.gen, spent.Sum, spent)
	s.signIns.spentByEnd.Add(s.gen, spentKey{spent.Until, spent.Sum})
}

// ForgetSpentIdentities drops up to so many of those that have ended.
func (s *Txn) ForgetSpentIdentities(now model.Time, most int) {
	var ended []spentKey
	for key := range s.signIns.spentByEnd.From(spentKey{}) {
		if key.until > now || len(ended) == most {
			break
		}
		ended = append(ended, key)
	}
	for _, key := range ended {
		s.signIns.spent.Delete(s.gen, key.sum)
		s.signIns.spentByEnd.Delete(s.gen, key)
	}
}
