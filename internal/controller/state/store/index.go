package store

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// The store methods are the only writers of indexes. Commands and Load both go
// through them, so that a loaded replica cannot differ from one that applied the log.

func (s *Txn) StoreToken(t *model.Token) {
	if old := s.Token(t.ID); old != nil {
		s.DropToken(old)
	}
	s.tokens.Set(s.gen, t.ID, t)
	if t.Parent != 0 {
		s.descents.Add(s.gen, descent{t.Parent, t.ID})
	}
	if t.Suspended || t.MakerUnknown {
		s.unreviewed.Set(s.gen, t.ID, t)
	}
	if t.Suspended {
		s.suspendedTokens++
	}
	if t.Expires != 0 {
		s.expiring.Set(s.gen, t.ID, t)
	}
	for _, hash := range t.Hashes() {
		s.tokenHashes.Set(s.gen, hash, t)
	}
	if t.SignIn != nil {
		s.signIns.rules.Set(s.gen, fold.Text(t.Name), t)
	}
	s.ownedTokens.Add(s.gen, ownedToken{t.Tenant, t.ID})
}

func (s *Txn) DropToken(t *model.Token) {
	s.tokens.Delete(s.gen, t.ID)
	s.expiring.Delete(s.gen, t.ID)
	s.descents.Delete(s.gen, descent{t.Parent, t.ID})
	s.unreviewed.Delete(s.gen, t.ID)
	if t.Suspended {
		s.suspendedTokens--
	}
	for _, hash := range t.Hashes() {
		s.tokenHashes.Delete(s.gen, hash)
	}
	if t.SignIn != nil {
		s.signIns.rules.Delete(s.gen, fold.Text(t.Name))
	}
	s.ownedTokens.Delete(s.gen, ownedToken{t.Tenant, t.ID})
}

func (s *View) checkGroup(g *model.Group) error {
	if s.tenants.Get(g.Tenant) == nil {
		return fmt.Errorf("%s has no tenant", g.ID)
	}
	return checkKey(g.Name, 0)
}

func (s *View) checkVM(v *model.VM) error {
	if s.tenants.Get(v.Tenant) == nil || s.hosts.Get(v.Host) == nil {
		return fmt.Errorf("%s has no tenant or no host", v.ID)
	}
	return checkKey(v.Name, v.ID)
}

// checkKey refuses what no command could have stored, and a tenant's pages cannot index.
func checkKey(name string, v id.VM) error {
	if len(name) > model.MaxNameLength || v>>id.VMBits != 0 {
		return fmt.Errorf("the name %.63q or its id is too long", name)
	}
	return nil
}
