package store

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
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

// StoreGroup makes one group's diff. Groups that refer to each other may come in any order.
func (s *Txn) StoreGroup(diff model.Diff[model.Group]) {
	g := diff.Either()
	t := s.EditTenant(g.Tenant)
	var was, now model.Group
	if diff.Before != nil {
		was = *diff.Before
		t.Usage.Groups--
	}
	if diff.After != nil {
		now = *diff.After
		t.Usage.Groups++
		s.StoredGroups.Set(s.Gen, g.ID, g)
	} else {
		s.StoredGroups.Delete(s.Gen, g.ID)
	}
	rename(s.Gen, &t.GroupNames, g.ID, was.Name, now.Name)
	t.indexDotted(s.Gen, true, was.Name, now.Name)
	s.indexDeadline(g.ID, was.NextDeadline(), now.NextDeadline())
	t.Usage.Rules += len(now.Rules) - len(was.Rules)
	s.RuleCount += len(now.Rules) - len(was.Rules)
	model.WalkChanges(was.Rules, now.Rules, policy.Rule.Compare, func(r policy.Rule, by int) {
		if r.Peer != 0 {
			s.updateUse(r.Peer, func(u *GroupUse) { u.countReferrer(s.Gen, g.ID, by) })
		}
	})
}

func (s *Txn) StoreVM(diff model.Diff[model.VM]) {
	for _, store := range VMIndexes {
		store(s, diff.Either(), cmp.Or(diff.Before, &NoVM), cmp.Or(diff.After, &NoVM))
	}
}

// NoVM stands for a VM that does not exist.
var NoVM model.VM

// VMIndexes each write a part of the state that no other does, so Load runs them side by side. v is now, or else was.
var VMIndexes = [...]func(s *Txn, v, was, now *model.VM){
	func(s *Txn, v, was, now *model.VM) {
		if was.Host != now.Host || was.Footprint() != now.Footprint() || was.Rescue != now.Rescue {
			s.countOnHost(was, -1)
			s.countOnHost(now, +1)
		}
		s.countTransfer(was, now)
		s.indexSecond(v, was, now)
	},
	func(s *Txn, v, was, now *model.VM) {
		t := s.EditTenant(v.Tenant)
		rename(s.Gen, &t.VMNames, v.ID, was.Name, now.Name)
		t.indexDotted(s.Gen, false, was.Name, now.Name)
		t.Usage.TextBytes += now.TextBytes() - was.TextBytes()
		t.Usage.DiskMiB += now.AllDisksMiB() - was.AllDisksMiB()
		t.Usage.VMs += model.CountTrue(now != &NoVM) - model.CountTrue(was != &NoVM)
		t.Usage.Size = t.Usage.Plus(now.Taken()).Minus(was.Taken())
	},
	func(s *Txn, v, was, now *model.VM) {
		model.WalkChanges(was.Groups, now.Groups, cmp.Compare, func(g id.Group, by int) {
			s.updateUse(g, func(u *GroupUse) { include(s.Gen, &u.Members, v.ID, by > 0) })
		})
	},
	func(s *Txn, v, was, now *model.VM) {
		s.readdress(v.ID, was.Addr, now.Addr)
		s.readdress(v.ID, was.Floating, now.Floating)
		s.indexSpread(was, now)
	},
	func(s *Txn, v, was, now *model.VM) {
		s.IndexTroubles(was, now)
		if now == &NoVM {
			s.StoredVMs.Delete(s.Gen, v.ID)
		} else {
			s.StoredVMs.Set(s.Gen, v.ID, v)
		}
	},
}

// readdress is rename for one of a VM's addresses.
func (s *Txn) readdress(v id.VM, was, now policy.Addr) {
	if was == now {
		return
	}
	if s.Holders.Get(was) == v {
		s.Holders.Delete(s.Gen, was)
	}
	if now != 0 {
		s.Holders.Set(s.Gen, now, v)
	}
}

// countOnHost adds a VM to the totals of its host and image, or takes it away.
func (s *Txn) countOnHost(v *model.VM, by int) {
	if v == &NoVM {
		return
	}
	h := s.EditHost(v.Host)
	s.UpdateHost(h, func() { h.Used, h.VMs = h.Used.Plus(v.Footprint().Times(by)), h.VMs+by })
	include(s.Gen, &h.Residents, v.ID, by > 0)
	s.countRescue(v, by)
	if v.Image != "" {
		cow.Count(&s.ImageUses, s.Gen, v.Image, by)
	}
}

func (s *Txn) updateUse(g id.Group, edit func(*GroupUse)) {
	u := cow.Edit(&s.GroupUses, s.Gen, g)
	if u == nil {
		u = new(GroupUse)
		cow.Add(&s.GroupUses, s.Gen, g, u)
	}
	edit(u)
	if u.Members.Len() == 0 && u.Referrers.Len() == 0 {
		s.GroupUses.Delete(s.Gen, g)
	}
}

func include(gen cow.Generation, set *cow.Sorted[id.VM, struct{}], v id.VM, in bool) {
	if in {
		set.Set(gen, v, struct{}{})
	} else {
		set.Delete(gen, v)
	}
}

// rename moves an object in a name index. The empty name stands for not existing.
func rename[ID comparable](gen cow.Generation, names *cow.Sorted[string, ID], object ID, was, now string) {
	if was == now {
		return
	}
	// Another object of the same change may have taken the old name already.
	if names.Get(fold.Text(was)) == object {
		names.Delete(gen, fold.Text(was))
	}
	if now != "" {
		names.Set(gen, fold.Text(now), object)
	}
}

func (s *Txn) StoreLoadedGroup(g *model.Group) { s.StoreGroup(model.Diff[model.Group]{After: g}) }

func (s *View) CheckGroup(g *model.Group) error {
	if s.StoredTenants.Get(g.Tenant) == nil {
		return fmt.Errorf("%s has no tenant", g.ID)
	}
	return nil
}

func (s *View) CheckVM(v *model.VM) error {
	if s.StoredTenants.Get(v.Tenant) == nil || s.StoredHosts.Get(v.Host) == nil {
		return fmt.Errorf("%s has no tenant or no host", v.ID)
	}
	return nil
}
