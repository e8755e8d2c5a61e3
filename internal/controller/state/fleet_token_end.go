package state

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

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

// secretMark stands for the secret of a token that was revoked with its children kept. No token gets that
// secret again: a child could then take its maker's place unnoticed, and outlive the revocation of that.
type secretMark uint64

const maxRetired = 10_000 // for one tenant

func markOf(hash [32]byte) secretMark { return secretMark(binary.BigEndian.Uint64(hash[:])) }

func (w *write) revokeToken(c *RevokeToken) *Error {
	t := w.Token(c.Token)
	if t == nil || !w.actor.reaches(t.Tenant) {
		return refuse(CodeNotFound, "token", "there is no token %s", c.Token)
	}
	if own := w.actor.Expires; own != 0 && (t.Expires == 0 || t.Expires > own) && (!t.Independent || t.Parent != w.actor.ID) {
		return refuse(CodeForbidden, "token", "%s lasts longer than the token that you are using, which therefore cannot revoke it", t.ID)
	}
	gone := []*Token{t}
	if c.Children == RevokeChildren {
		gone = w.withDescendants(t)
	}
	if t != w.actor && slices.Contains(gone, w.actor) {
		return refuse(CodeConflict, "token", "the token that you are using was made by %s, and would go with it; ask to keep its children, or use it to revoke itself", t.ID)
	}
	lasting := func(other *Token) bool {
		return other.Role == RoleOperator && other.Expires == 0 && !other.Limited() && !other.Suspended && !slices.Contains(gone, other)
	}
	if t.Role == RoleOperator && !slices.ContainsFunc(w.tokensOwnedBy(id.Fleet), lasting) {
		if len(gone) > 1 {
			return refuse(CodeConflict, "token", "%s and the tokens that it made include every operator token that never expires; create another, and keep the children", t.ID)
		}
		return refuse(CodeConflict, "token", "%s is the last operator token that never expires; create another first", t.ID)
	}
	if c.Children == RevokeChildren {
		w.noteIndependent(gone)
	}
	kept, _ := w.madeBy(t)
	keeps := c.Children == KeepChildren && len(kept) > 0
	if keeps {
		if len(w.retired.Get(t.Tenant)) >= maxRetired && w.actor.Role != RoleOperator {
			return refuse(CodeQuota, "", "%d tokens have been revoked with their children kept, which is the limit; ask the operator", maxRetired)
		}
		w.retired.Set(w.gen, t.Tenant, append(w.retired.Get(t.Tenant), markOf(t.Hash)))
	}
	// Those that are kept pass to the token's own maker, or a leaked token could cut its children loose.
	// They are independent of that maker if the token was.
	for _, child := range kept {
		adopted := *child
		adopted.Parent, adopted.Independent = t.Parent, t.Independent
		w.storeToken(&adopted)
	}
	for _, t := range gone {
		w.dropToken(w.Token(t.ID)) // it may have been stored again, with another parent
		w.result.Revoked = append(w.result.Revoked, Revoked{ID: t.ID, Name: t.Name})
	}
	w.passOnIndependent(gone)
	if keeps {
		w.record(t.Tenant, fmt.Sprintf("revoke %s, and keep the tokens that it made (%d)", t, len(kept)))
	} else {
		w.recordTokens("revoke ", gone)
	}
	if c.Children == RevokeChildren {
		w.suspendPossibleChildren(gone)
	}
	return nil
}

// noteIndependent tells whoever revokes some tokens of those that they made and that stay, since a thief may have made them.
func (w *write) noteIndependent(gone []*Token) {
	for _, t := range gone {
		_, independent := w.madeBy(t)
		for _, stays := range independent {
			w.result.Independent = append(w.result.Independent, Revoked{ID: stays.ID, Name: stays.Name})
		}
	}
}

// passOnIndependent gives the independent tokens that some deleted ones made to the nearest maker that remains, whose revocation
// then names them. A thief could otherwise hide one, by making it through a token that lasts for a second.
func (w *write) passOnIndependent(gone []*Token) {
	makers := make(map[TokenID]TokenID, len(gone))
	for _, t := range gone {
		makers[t.ID] = t.Parent
	}
	for _, t := range gone {
		_, independent := w.madeBy(t)
		for _, stays := range independent {
			heir := t.Parent
			for makers[heir] != 0 {
				heir = makers[heir]
			}
			if w.Token(heir) != nil {
				w.markToken(stays, func(t *Token) { t.Parent = heir })
			}
		}
	}
}

// descent is an entry of the index of tokens by their makers.
type descent struct{ maker, made TokenID }

func (a descent) Before(b descent) bool {
	return a.maker < b.maker || a.maker == b.maker && a.made < b.made
}

// madeBy lists, by id, the tokens that descend from t directly, and the independent ones that it made.
func (s *fleet) madeBy(t *Token) (children, independent []*Token) {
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

// withDescendants appends to some tokens their children, and so on.
func (s *fleet) withDescendants(tokens ...*Token) []*Token {
	for i := 0; i < len(tokens); i++ {
		children, _ := s.madeBy(tokens[i])
		tokens = append(tokens, children...)
	}
	return tokens
}

// ExpiredTokens lists, in no order, those whose time is up.
func (s *fleet) ExpiredTokens(now Time) (ended []TokenID) {
	for t := range s.expiring.Values() {
		if t.Expired(now) {
			ended = append(ended, t.ID)
		}
	}
	return ended
}

// expireTokens deletes tokens whose time the leader has seen run out, and their descendants, which cannot outlive them.
func (w *write) expireTokens(ended []TokenID) {
	var gone []*Token
	for queue := slices.Clone(ended); len(queue) > 0; queue = queue[1:] {
		if t := w.expiring.Get(queue[0]); t != nil {
			w.dropToken(t)
			gone = append(gone, t)
			children, _ := w.madeBy(t)
			for _, child := range children {
				queue = append(queue, child.ID)
			}
		}
	}
	w.passOnIndependent(gone)
	w.recordTokens("delete the expired ", gone)
}

// confirmExpiry deletes a token that a controller is about to refuse as expired, so that the refusal is final.
func (w *write) confirmExpiry(token TokenID) *Error {
	if err := w.checkClock(); err != nil {
		return err
	}
	if t := w.Token(token); t != nil && !t.Expired(w.at) {
		return refuse(CodeConflict, "", "by the leader's clock the token has not expired")
	}
	w.expireTokens([]TokenID{token})
	return nil
}

// recordTokens names each token in its owner's trail.
func (w *write) recordTokens(what string, tokens []*Token) {
	names := map[id.Tenant][]string{}
	for _, t := range tokens {
		names[t.Tenant] = append(names[t.Tenant], t.String())
	}
	for _, t := range tokens {
		if some := names[t.Tenant]; some != nil {
			w.record(t.Tenant, what+strings.Join(some, ", "))
			delete(names, t.Tenant)
		}
	}
}
