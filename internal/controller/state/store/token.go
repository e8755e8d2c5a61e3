package store

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Authenticate returns the token whose secret has the hash, or nil if there is
// none, or it has expired or is suspended. A join token with no uses left still authenticates,
// so that its holder can repeat an enrolment whose answer was lost.
func (s *View) Authenticate(hash [32]byte, now model.Time) *model.Token {
	if t := s.tokenHashes.Get(hash); t != nil && !t.Expired(now) && !t.Suspended && t.AnswersTo(hash, now) {
		return t
	}
	return nil
}

// TokenWithHash returns the token whose secret has the hash, whether or not it works.
func (s *View) TokenWithHash(hash [32]byte) *model.Token { return s.tokenHashes.Get(hash) }

func (s *View) CheckNewSecret(owner id.Tenant, hash [32]byte) *model.Error {
	switch {
	case s.tokenHashes.Get(hash) != nil:
		return model.Refuse(model.CodeConflict, "", "a token with that secret exists")
	case slices.Contains(s.retired.Get(owner), markOf(hash)):
		return model.Refuse(model.CodeConflict, "", "a revoked token had that secret; make a new one")
	}
	return nil
}

// AuthenticateLink returns the token that made a sign-in link, or nil if the link or the token no longer works.
func (s *View) AuthenticateLink(link [32]byte, now model.Time) *model.Token {
	t := s.tokenHashes.Get(link)
	if t == nil || t.UnusedLink(link, now) < 0 {
		return nil
	}
	return s.Authenticate(t.Hash, now)
}

// SecretMark stands for the secret of a token that was revoked with its children kept. No token gets that
// secret again: a child could then take its maker's place unnoticed, and outlive the revocation of that.
type SecretMark uint64

func markOf(hash [32]byte) SecretMark { return SecretMark(binary.BigEndian.Uint64(hash[:])) }

// ownedToken is an entry of the index of tokens by their tenants. One index for all has no object for each tenant.
type ownedToken struct {
	owner id.Tenant
	token model.TokenID
}

func (a ownedToken) Before(b ownedToken) bool {
	return a.owner < b.owner || a.owner == b.owner && a.token < b.token
}

// tokensOf is one tenant's part of that index.
type tokensOf struct {
	state *View
	owner id.Tenant
}

func (of tokensOf) From(first model.TokenID) iter.Seq2[model.TokenID, *model.Token] {
	return func(yield func(model.TokenID, *model.Token) bool) {
		for key := range of.state.ownedTokens.From(ownedToken{of.owner, first}) {
			if key.owner != of.owner || !yield(key.token, of.state.Token(key.token)) {
				return
			}
		}
	}
}

// TokensOwnedBy lists a tenant's tokens by id.
func (s *View) TokensOwnedBy(owner id.Tenant) (tokens []*model.Token) {
	for _, t := range (tokensOf{s, owner}).From(0) {
		tokens = append(tokens, t)
	}
	return tokens
}

// descent is an entry of the index of tokens by their makers.
type descent struct{ maker, made model.TokenID }

func (a descent) Before(b descent) bool {
	return a.maker < b.maker || a.maker == b.maker && a.made < b.made
}

// MadeBy lists, by id, the tokens that descend from t directly, and the independent ones that it made.
func (s *View) MadeBy(t *model.Token) (children, independent []*model.Token) {
	for d := range s.descents.From(descent{maker: t.ID}) {
		if d.maker != t.ID {
			break
		}
		if made := s.Token(d.made); made.Independent {
			independent = append(independent, made)
		} else {
			children = append(children, made)
		}
	}
	return children, independent
}

// WithDescendants appends to some tokens their children, and so on.
func (s *View) WithDescendants(tokens ...*model.Token) []*model.Token {
	for i := 0; i < len(tokens); i++ {
		children, _ := s.MadeBy(tokens[i])
		tokens = append(tokens, children...)
	}
	return tokens
}

// ExpiredTokens lists, in no order, those whose time is up.
func (s *View) ExpiredTokens(now model.Time) (ended []model.TokenID) {
	for t := range s.expiring.Values() {
		if t.Expired(now) {
			ended = append(ended, t.ID)
		}
	}
	return ended
}

// HasTokenNamed reports whether one of a tenant's tokens has the name or, for id.Fleet, any token at all.
func (s *View) HasTokenNamed(owner id.Tenant, name string) bool {
	tokens := tokensOf{s, owner}.From(0)
	if owner == id.Fleet {
		tokens = s.tokens.All()
	}
	name = fold.Text(name)
	for _, t := range tokens {
		if fold.Text(t.Name) == name {
			return true
		}
	}
	return false
}

// Outdated returns the refusal of an attempt that may be older than the answer to its key, which is forgotten. Otherwise it returns nil.
func (s *Txn) Outdated(actor *model.Token, key string, sentAfter *id.Version) *model.Error {
	if sentAfter == nil || s.receipts.HoldsAllAfter(actor.Tenant, *sentAfter) || s.Answered(actor, key) {
		return nil
	}
	return model.Refuse(model.CodeOutdated, "", "the attempt is dated before the oldest idempotency key that is remembered; "+
		"send it again with a newer date, unless an earlier attempt with this date may have been applied")
}

// Answered reports whether an idempotency key has an answer. A frozen copy answers for the present.
func (s *View) Answered(actor *model.Token, key string) bool {
	return s.answered.Has(receipt.ScopedKey(actor, key))
}

// AllTokens lists the tokens by id.
func (s *View) AllTokens() []*model.Token { return byKey(&s.tokens) }

// TokensToReview lists, by id, those that are suspended or whose maker is unknown.
func (s *View) TokensToReview() []*model.Token { return s.unreviewed.Values() }

// TokenToReview returns one of those, or nil.
func (s *View) TokenToReview(target model.TokenID) *model.Token { return s.unreviewed.Get(target) }

// RetiredSecrets counts the secrets that no token of a tenant may have again.
func (s *View) RetiredSecrets(owner id.Tenant) int { return len(s.retired.Get(owner)) }

// RetireSecret adds a token's secret to those.
func (s *Txn) RetireSecret(t *model.Token) {
	s.retired.Set(s.gen, t.Tenant, append(s.retired.Get(t.Tenant), markOf(t.Hash)))
}
