package store

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// The store methods are the only writers of indexes. Commands and Load both go
// through them, so that a loaded replica cannot differ from one that applied the log.

func (s *Txn) StoreToken(t *model.Token) {
	if old := s.Token(t.ID); old != nil {
		s.DropToken(old)
	}
	s.StoredTokens.Set(s.Gen, t.ID, t)
	if t.Parent != 0 {
		s.descents.Add(s.Gen, descent{t.Parent, t.ID})
	}
	if t.Suspended || t.MakerUnknown {
		s.TokensToReview.Set(s.Gen, t.ID, t)
	}
	if t.Suspended {
		s.suspendedTokens++
	}
	if t.Expires != 0 {
		s.Expiring.Set(s.Gen, t.ID, t)
	}
	for _, hash := range t.Hashes() {
		s.TokenHashes.Set(s.Gen, hash, t)
	}
	owned := s.tokensOf.Get(t.Tenant)
	owned.Set(s.Gen, t.ID, t)
	s.tokensOf.Set(s.Gen, t.Tenant, owned)
}

func (s *Txn) DropToken(t *model.Token) {
	s.StoredTokens.Delete(s.Gen, t.ID)
	s.Expiring.Delete(s.Gen, t.ID)
	s.descents.Delete(s.Gen, descent{t.Parent, t.ID})
	s.TokensToReview.Delete(s.Gen, t.ID)
	if t.Suspended {
		s.suspendedTokens--
	}
	for _, hash := range t.Hashes() {
		s.TokenHashes.Delete(s.Gen, hash)
	}
	owned := s.tokensOf.Get(t.Tenant)
	owned.Delete(s.Gen, t.ID)
	if owned.Len() == 0 {
		s.tokensOf.Delete(s.Gen, t.Tenant)
	} else {
		s.tokensOf.Set(s.Gen, t.Tenant, owned)
	}
}

func (s *Txn) StoreLoadedGroup(g *model.Group) { s.StoreGroup(model.Diff[model.Group]{After: g}) }

func (s *View) CheckGroup(g *model.Group) error {
	if s.StoredTenants.Get(g.Tenant) == nil {
		return fmt.Errorf("%s has no tenant", g.ID)
	}
	return checkKey(g.Name, 0)
}

func (s *View) CheckVM(v *model.VM) error {
	if s.StoredTenants.Get(v.Tenant) == nil || s.StoredHosts.Get(v.Host) == nil {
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
