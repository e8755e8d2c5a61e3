package store

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fingerprint"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/parallel"
)

// Kinds has each kind of stored record, after those that it refers to. Saving, loading, checking and fingerprints all follow from this list.
// A key names its kind in a snapshot, and is never used again.
var Kinds = []Kind{
	&kind[model.Settings]{
		key: 1, name: "settings", referredTo: true,
		all: func(s *View) []*model.Settings { return []*model.Settings{&s.settings} },
		put: func(s *Txn, settings *model.Settings) { s.settings = *settings },
	},
	&kind[model.Image]{key: 2, name: "images", all: (*View).AllImages, put: (*Txn).StoreImage},
	&kind[model.Host]{
		key: 3, name: "hosts", referredTo: true,
		all: func(s *View) []*model.Host {
			return each(s.AllHosts(), func(h *HostEntry) *model.Host { return &h.Host })
		},
		put: func(s *Txn, h *model.Host) { s.StoreHost(*h) },
		sums: func(s *View) iter.Seq[fingerprint.Sum] {
			return sumsOf(s.hosts.Values(), func(h *HostEntry) fingerprint.Sum { return model.FingerprintOf(&h.Host, s.ledger.Host(h.ID)) })
		},
	},
	&kind[model.Disk]{
		key: 4, name: "disks", all: (*View).AllDisks,
		check: func(s *View, d *model.Disk) error { return s.checkHost(d.ID, d.Host) },
		put:   func(s *Txn, d *model.Disk) { s.StoreDisk(model.Diff[model.Disk]{After: d}) },
	},
	&kind[model.Tenant]{
		key: 5, name: "tenants", referredTo: true,
		all: func(s *View) []*model.Tenant {
			return each(s.AllTenants(), func(t *TenantEntry) *model.Tenant { return &t.Tenant })
		},
		put: func(s *Txn, t *model.Tenant) {
			t.Usage.DiskMiB = s.replacedMiB(t.ID)
			s.StoreTenant(*t)
		},
		sums: func(s *View) iter.Seq[fingerprint.Sum] {
			return sumsOf(s.tenants.Values(), func(t *TenantEntry) fingerprint.Sum { return fingerprint.Of(&t.Tenant) })
		},
	},
	&kind[model.DiskSnapshot]{
		key: 6, name: "snapshots", all: (*View).AllSnapshots,
		put: func(s *Txn, snapshot *model.DiskSnapshot) {
			s.StoreSnapshot(model.Diff[model.DiskSnapshot]{After: snapshot})
		},
	},
	&kind[model.Chore]{
		key: 7, name: "chores", all: (*View).AllChores,
		put: func(s *Txn, c *model.Chore) { s.StoreChore(model.Diff[model.Chore]{After: c}) },
	},
	&kind[model.Token]{
		key: 8, name: "tokens", all: (*View).AllTokens, put: (*Txn).StoreToken,
		sums: func(s *View) iter.Seq[fingerprint.Sum] {
			return sumsOf(s.tokens.Values(), func(t *model.Token) fingerprint.Sum { return fingerprint.Of(t) })
		},
	},
	&kind[model.SpentIdentity]{key: 1360, name: "spent identities", all: (*View).AllSpentIdentities, put: (*Txn).StoreSpentIdentity},
	listKind(9, "retired secrets", func(s *View) *cow.Map[id.Tenant, []SecretMark] { return &s.retired }),
	&kind[model.Floating]{
		key: 10, name: "floating addresses", all: (*View).AllFloating, put: (*Txn).StoreFloating,
		check: func(s *View, f *model.Floating) error { return s.checkTenant(f.Addr, f.Tenant) },
	},
	&kind[model.Block]{
		key: 11, name: "blocks", all: (*View).allBlocks,
		check: func(s *View, b *model.Block) error { return s.checkTenant(b.Flows.CIDR, b.Tenant) },
		put:   func(s *Txn, b *model.Block) { s.StoreBlock(model.BlockChange{After: b}) },
	},
	&kind[model.AddressList]{
		key: 1280, name: "address lists", all: (*View).AllLists, size: func(l *model.AddressList) int { return len(l.Entries) }, check: (*View).checkList,
		put: func(s *Txn, l *model.AddressList) { s.StoreList(model.Diff[model.AddressList]{After: l}) },
	},
	&kind[model.Domain]{
		key: 1300, name: "domains", all: (*View).AllDomains, check: (*View).checkDomain,
		put: func(s *Txn, d *model.Domain) { s.StoreDomain(model.Diff[model.Domain]{After: d}) },
	},
	&kind[model.Group]{
		key: 12, name: "groups", inPages: keyGroup, unpack: (*model.Group).Unpack, check: (*View).checkGroup,
		put: func(s *Txn, g *model.Group) { s.StoreGroup(model.Diff[model.Group]{After: g}) },
	},
	&kind[model.VM]{key: 13, name: "VMs", inPages: keyVM, unpack: (*model.VM).Unpack, check: (*View).checkVM, putAll: (*Txn).loadVMs},
	listKind(14, "followers", func(s *View) *cow.Map[id.Tenant, []id.Version] { return &s.followers }),
	listKind(15, "awaited records", func(s *View) *cow.Map[id.Tenant, []model.Awaited] { return &s.awaited }),
	&kind[model.StoredOperation]{
		key: 16, name: "operations",
		all: func(s *View) []*model.StoredOperation { return Pointers(slices.Collect(s.operations.all.All())) },
		put: func(s *Txn, op *model.StoredOperation) { s.StoreOperation(*op) },
	},
	&kind[model.Debt]{key: 17, name: "debts", all: func(s *View) []*model.Debt { return byKey(&s.operations.debts) }, put: (*Txn).loadDebt},
	&kind[model.Schedule]{
		key: 1340, name: "schedules", all: (*View).AllSchedules,
		check: func(s *View, of *model.Schedule) error { return s.checkHost(of.VM, of.Host) },
		put:   func(s *Txn, of *model.Schedule) { s.StoreSchedule(model.Diff[model.Schedule]{After: of}) },
	},
}

func (s *View) checkHost(record fmt.Stringer, h id.Host) error {
	if s.hosts.Get(h) == nil {
		return fmt.Errorf("%s has no host", record)
	}
	return nil
}

func (s *View) checkTenant(record fmt.Stringer, t id.Tenant) error {
	if s.tenants.Get(t) == nil {
		return fmt.Errorf("%s has no tenant", record)
	}
	return nil
}

func (s *View) allBlocks() (blocks []*model.Block) {
	var owners []*TenantEntry
	for t := range s.tenants.Values() {
		if t.blocks.Len() > 0 {
			owners = append(owners, t)
		}
	}
	slices.SortFunc(owners, func(a, b *TenantEntry) int { return cmp.Compare(a.ID, b.ID) })
	for _, t := range owners {
		blocks = slices.AppendSeq(blocks, t.Blocks())
	}
	return blocks
}

// loadVMs fills the indexes side by side.
func (s *Txn) loadVMs(vms []*model.VM) {
	parallel.For(len(vmIndexes), func(i int) {
		for _, v := range vms {
			vmIndexes[i](s, v, &NoVM, v)
		}
	})
}
