package state

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The store methods are the only writers of indexes. Commands and Load both go
// through them, so that a loaded replica cannot differ from one that applied the log.

func (s *fleet) storeToken(t *Token) {
	if old := s.Token(t.ID); old != nil {
		s.dropToken(old)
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
	for _, hash := range t.hashes() {
		s.tokenHashes.Set(s.gen, hash, t)
	}
	owned := s.tokensOf.Get(t.Tenant)
	owned.Set(s.gen, t.ID, t)
	s.tokensOf.Set(s.gen, t.Tenant, owned)
}

func (s *fleet) dropToken(t *Token) {
	s.tokens.Delete(s.gen, t.ID)
	s.expiring.Delete(s.gen, t.ID)
	s.descents.Delete(s.gen, descent{t.Parent, t.ID})
	s.unreviewed.Delete(s.gen, t.ID)
	if t.Suspended {
		s.suspendedTokens--
	}
	for _, hash := range t.hashes() {
		s.tokenHashes.Delete(s.gen, hash)
	}
	owned := s.tokensOf.Get(t.Tenant)
	owned.Delete(s.gen, t.ID)
	if owned.Len() == 0 {
		s.tokensOf.Delete(s.gen, t.Tenant)
	} else {
		s.tokensOf.Set(s.gen, t.Tenant, owned)
	}
}

// storeGroup makes one group's diff. Groups that refer to each other may come in any order.
func (s *tenancy) storeGroup(diff Diff[Group]) {
	g := diff.either()
	t := s.editTenant(g.Tenant)
	var was, now Group
	if diff.Before != nil {
		was = *diff.Before
		t.Usage.Groups--
	}
	if diff.After != nil {
		now = *diff.After
		t.Usage.Groups++
		s.groups.Set(s.gen, g.ID, g)
	} else {
		s.groups.Delete(s.gen, g.ID)
	}
	rename(s.gen, &t.groupNames, g.ID, was.Name, now.Name)
	t.indexDotted(s.gen, true, was.Name, now.Name)
	s.indexDeadline(g.ID, was.nextDeadline(), now.nextDeadline())
	t.Usage.Rules += len(now.Rules) - len(was.Rules)
	s.ruleCount += len(now.Rules) - len(was.Rules)
	walkChanges(was.Rules, now.Rules, policy.Rule.Compare, func(r policy.Rule, by int) {
		if r.Peer != 0 {
			s.updateUse(r.Peer, func(u *groupUse) { u.countReferrer(s.gen, g.ID, by) })
		}
	})
}

func (s *State) storeVM(diff Diff[VM]) {
	for _, store := range vmIndexes {
		store(s, diff.either(), cmp.Or(diff.Before, &noVM), cmp.Or(diff.After, &noVM))
	}
}

// noVM stands for a VM that does not exist.
var noVM VM

// vmIndexes each write a part of the state that no other does, so Load runs them side by side. v is now, or else was.
var vmIndexes = [...]func(s *State, v, was, now *VM){
	func(s *State, v, was, now *VM) {
		if was.Host != now.Host || was.footprint() != now.footprint() || was.Rescue != now.Rescue {
			s.countOnHost(was, -1)
			s.countOnHost(now, +1)
		}
		s.countTransfer(was, now)
		s.indexSecond(v, was, now)
	},
	func(s *State, v, was, now *VM) {
		t := s.editTenant(v.Tenant)
		rename(s.gen, &t.vmNames, v.ID, was.Name, now.Name)
		t.indexDotted(s.gen, false, was.Name, now.Name)
		t.Usage.TextBytes += now.textBytes() - was.textBytes()
		t.Usage.DiskMiB += now.allDisksMiB() - was.allDisksMiB()
		t.Usage.VMs += set(now != &noVM) - set(was != &noVM)
		t.Usage.Size = t.Usage.plus(now.taken()).minus(was.taken())
	},
	func(s *State, v, was, now *VM) {
		walkChanges(was.Groups, now.Groups, cmp.Compare, func(g id.Group, by int) {
			s.updateUse(g, func(u *groupUse) { include(s.gen, &u.members, v.ID, by > 0) })
		})
	},
	func(s *State, v, was, now *VM) {
		s.readdress(v.ID, was.Addr, now.Addr)
		s.readdress(v.ID, was.Floating, now.Floating)
		s.indexSpread(was, now)
	},
	func(s *State, v, was, now *VM) {
		s.indexTroubles(was, now)
		if now == &noVM {
			s.vms.Delete(s.gen, v.ID)
		} else {
			s.vms.Set(s.gen, v.ID, v)
		}
	},
}

// readdress is rename for one of a VM's addresses.
func (s *tenancy) readdress(v id.VM, was, now policy.Addr) {
	if was == now {
		return
	}
	if s.holders.Get(was) == v {
		s.holders.Delete(s.gen, was)
	}
	if now != 0 {
		s.holders.Set(s.gen, now, v)
	}
}

func (a Size) times(n int) Size { return Size{n * a.CPUs, n * a.MemoryMiB} }

// countOnHost adds a VM to the totals of its host and image, or takes it away.
func (s *State) countOnHost(v *VM, by int) {
	if v == &noVM {
		return
	}
	h := s.editHost(v.Host)
	s.updateHost(h, func() { h.Used, h.VMs = h.Used.plus(v.footprint().times(by)), h.VMs+by })
	include(s.gen, &h.vms, v.ID, by > 0)
	s.countRescue(v, by)
	if v.Image != "" {
		cow.Count(&s.imageUses, s.gen, v.Image, by)
	}
}

func (s *tenancy) updateUse(g id.Group, edit func(*groupUse)) {
	u := cow.Edit(&s.groupUses, s.gen, g)
	if u == nil {
		u = new(groupUse)
		cow.Add(&s.groupUses, s.gen, g, u)
	}
	edit(u)
	if u.members.Len() == 0 && u.referrers.Len() == 0 {
		s.groupUses.Delete(s.gen, g)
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

// walkChanges visits what is in only one of two sorted sets: by is -1 for was and +1 for now.
func walkChanges[T comparable](was, now []T, compare func(T, T) int, visit func(item T, by int)) {
	for len(was) > 0 || len(now) > 0 {
		switch {
		case len(was) > 0 && len(now) > 0 && was[0] == now[0]:
			was, now = was[1:], now[1:]
		case len(now) == 0 || (len(was) > 0 && compare(was[0], now[0]) < 0):
			visit(was[0], -1)
			was = was[1:]
		default:
			visit(now[0], +1)
			now = now[1:]
		}
	}
}

func sortedSet[T cmp.Ordered](items []T) []T {
	slices.Sort(items)
	return slices.Compact(items)
}
