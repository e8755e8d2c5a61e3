package apply

import (
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

const maxRetired = 10_000 // for one tenant

func (w *write) revokeToken(c *RevokeToken) *model.Error {
	t := w.Token(c.Token)
	if t == nil || !w.actor.Reaches(t.Tenant) {
		return model.Refuse(model.CodeNotFound, "token", "there is no token %s", c.Token)
	}
	if own := w.actor.Expires; own != 0 && (t.Expires == 0 || t.Expires > own) && (!t.Independent || t.Parent != w.actor.ID) {
		return model.Refuse(model.CodeForbidden, "token", "%s lasts longer than the token that you are using, which therefore cannot revoke it", t.ID)
	}
	gone := []*model.Token{t}
	if c.Children == model.RevokeChildren {
		gone = w.WithDescendants(t)
	}
	if t != w.actor && slices.Contains(gone, w.actor) {
		return model.Refuse(model.CodeConflict, "token", "the token that you are using was made by %s, and would go with it; ask to keep its children, or use it to revoke itself", t.ID)
	}
	lasting := func(other *model.Token) bool {
		return other.Role == model.RoleOperator && other.Expires == 0 && !other.Limited() && other.SignIn == nil && !other.Suspended && !slices.Contains(gone, other)
	}
	if t.Role == model.RoleOperator && !slices.ContainsFunc(w.TokensOwnedBy(id.Fleet), lasting) {
		if len(gone) > 1 {
			return model.Refuse(model.CodeConflict, "token", "%s and the tokens that it made include every operator token that never expires; create another, and keep the children", t.ID)
		}
		return model.Refuse(model.CodeConflict, "token", "%s is the last operator token that never expires; create another first", t.ID)
	}
	if c.Children == model.RevokeChildren {
		w.noteIndependent(gone)
	}
	kept, _ := w.MadeBy(t)
	keeps := c.Children == model.KeepChildren && len(kept) > 0
	if keeps {
		if w.RetiredSecrets(t.Tenant) >= maxRetired && w.actor.Role != model.RoleOperator {
			return model.Refuse(model.CodeQuota, "", "%d tokens have been revoked with their children kept, which is the limit; ask the operator", maxRetired)
		}
		w.RetireSecret(t)
	}
	// Those that are kept pass to the token's own maker, or a leaked token could cut its children loose.
	// They are independent of that maker if the token was.
	for _, child := range kept {
		adopted := *child
		adopted.Parent, adopted.Independent = t.Parent, t.Independent
		w.StoreToken(&adopted)
	}
	for _, t := range gone {
		w.DropToken(w.Token(t.ID)) // it may have been stored again, with another parent
		w.result.Revoked = append(w.result.Revoked, model.Revoked{ID: t.ID, Name: t.Name})
	}
	w.passOnIndependent(gone)
	if keeps {
		w.record(t.Tenant, fmt.Sprintf("revoke %s, and keep the tokens that it made (%d)", t, len(kept)))
	} else {
		w.recordTokens("revoke ", gone)
	}
	if c.Children == model.RevokeChildren {
		w.suspendPossibleChildren(gone)
	}
	return nil
}

// noteIndependent tells whoever revokes some tokens of those that they made and that stay, since a thief may have made them.
func (w *write) noteIndependent(gone []*model.Token) {
	for _, t := range gone {
		_, independent := w.MadeBy(t)
		for _, stays := range independent {
			w.result.Independent = append(w.result.Independent, model.Revoked{ID: stays.ID, Name: stays.Name})
		}
	}
}

// passOnIndependent gives the independent tokens that some deleted ones made to the nearest maker that remains, whose revocation
// then names them. A thief could otherwise hide one, by making it through a token that lasts for a second.
func (w *write) passOnIndependent(gone []*model.Token) {
	makers := make(map[model.TokenID]model.TokenID, len(gone))
	for _, t := range gone {
		makers[t.ID] = t.Parent
	}
	for _, t := range gone {
		_, independent := w.MadeBy(t)
		for _, stays := range independent {
			heir := t.Parent
			for makers[heir] != 0 {
				heir = makers[heir]
			}
			if w.Token(heir) != nil {
				w.MarkToken(stays, func(t *model.Token) { t.Parent = heir })
			}
		}
	}
}

// expireTokens deletes tokens whose time the leader has seen run out, and their descendants, which cannot outlive them.
func (w *write) expireTokens(ended []model.TokenID) {
	var gone []*model.Token
	for queue := slices.Clone(ended); len(queue) > 0; queue = queue[1:] {
		if t := w.Token(queue[0]); t != nil && t.Expires != 0 {
			w.DropToken(t)
			gone = append(gone, t)
			children, _ := w.MadeBy(t)
			for _, child := range children {
				queue = append(queue, child.ID)
			}
		}
	}
	w.passOnIndependent(gone)
	w.recordTokens("delete the expired ", gone)
}

// confirmExpiry deletes a token that a controller is about to refuse as expired, so that the refusal is final.
func (w *write) confirmExpiry(token model.TokenID) *model.Error {
	if err := w.CheckClock(); err != nil {
		return err
	}
	if t := w.Token(token); t != nil && !t.Expired(w.at) {
		return model.Refuse(model.CodeConflict, "", "by the leader's clock the token has not expired")
	}
	w.expireTokens([]model.TokenID{token})
	return nil
}

// recordTokens names each token in its owner's trail.
func (w *write) recordTokens(what string, tokens []*model.Token) {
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
