package save

import (
	"cmp"
	"errors"
	"fmt"
	"maps"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Records is all that an earlier release stored, as plain data. A kind of record that those lack is not here.
// The importer fills each field from the old one that has the same key.
type Records struct {
	header
	model.Settings
	Images    []*model.Image                   `cbor:"5,keyasint"`
	Followers map[id.Tenant][]id.Version       `cbor:"8,keyasint"`
	Awaited   map[id.Tenant][]model.Awaited    `cbor:"20,keyasint"`
	Retired   map[id.Tenant][]store.SecretMark `cbor:"80,keyasint"`

	Rollout    rollout.Records         `cbor:"1000,keyasint"`
	Hosts      []model.Host            `cbor:"1001,keyasint"`
	Disks      []*model.Disk           `cbor:"1002,keyasint"`
	Tenants    []model.Tenant          `cbor:"1003,keyasint"`
	Snapshots  []*model.DiskSnapshot   `cbor:"1004,keyasint"`
	Tokens     []*model.Token          `cbor:"1005,keyasint"`
	Floating   []*model.Floating       `cbor:"1006,keyasint"`
	Blocks     []*model.Block          `cbor:"1007,keyasint"`
	Groups     []GroupRecord           `cbor:"1008,keyasint"`
	VMs        []*model.VM             `cbor:"1009,keyasint"`
	Operations []model.StoredOperation `cbor:"1010,keyasint"`
	Debts      []*model.Debt           `cbor:"1011,keyasint"`
	Requests   []receipt.SeenRequest   `cbor:"1012,keyasint"`
	Receipts   receiptRecords          `cbor:"1013,keyasint"`
}

// GroupRecord is a Group, and beside it the fields that a Group keeps to itself.
type GroupRecord struct {
	model.Group
	Descriptions []model.RuleDescription `cbor:"1000,keyasint"`
	Sets         []model.RuleSetID       `cbor:"1001,keyasint"`
	Holders      []model.Holders         `cbor:"1002,keyasint"`
	Deadlines    []deadlineRecord        `cbor:"1003,keyasint"`
}

type deadlineRecord struct {
	Rule    policy.Rule   `cbor:"1,keyasint"`
	Set     model.Holders `cbor:"2,keyasint"`
	Expires model.Time    `cbor:"3,keyasint"`
}

// receiptRecords has each tenant's receipts in the order of their versions.
type receiptRecords struct {
	Older   []receiptRecord `cbor:"1,keyasint"`
	Recent  []receiptRecord `cbor:"2,keyasint"`
	Undated []receiptRecord `cbor:"3,keyasint"`
}

type receiptRecord struct {
	Tenant  id.Tenant    `cbor:"1,keyasint"`
	Version id.Version   `cbor:"2,keyasint"`
	Key     [16]byte     `cbor:"3,keyasint"`
	Digest  uint64       `cbor:"4,keyasint"`
	Applied id.Version   `cbor:"5,keyasint"`
	Made    *model.Made  `cbor:"6,keyasint"`
	Refusal *model.Error `cbor:"7,keyasint"`
}

// FromRecords returns the state that holds the records, which it keeps.
func FromRecords(r *Records) (*store.Txn, error) {
	s, groups := store.NewForLoading(), make([]*model.Group, len(r.Groups))
	for i := range r.Groups {
		groups[i] = r.Groups[i].group()
	}
	var work errgroup.Group
	work.Go(func() error {
		ledger, err := rollout.LoadLedger(r.Rollout.Encode(), revision.Release050)
		if err == nil {
			s.SetLedger(ledger)
		}
		return err
	})
	// These are in the order of store.Kinds.
	err := cmp.Or(
		store.Import(s, []*model.Settings{&r.Settings}), store.Import(s, r.Images), store.Import(s, store.Pointers(r.Hosts)), store.Import(s, r.Disks),
		store.Import(s, store.Pointers(r.Tenants)), store.Import(s, r.Snapshots), store.Import(s, r.Tokens), store.Import(s, store.TenantLists(maps.All(r.Retired))),
		store.Import(s, r.Floating), store.Import(s, r.Blocks), store.Import(s, groups), store.Import(s, r.VMs),
		store.Import(s, store.TenantLists(maps.All(r.Followers))), store.Import(s, store.TenantLists(maps.All(r.Awaited))),
		store.Import(s, store.Pointers(r.Operations)), store.Import(s, r.Debts),
	)
	if err := errors.Join(err, work.Wait()); err != nil {
		return nil, fmt.Errorf("state: the records are damaged: %w", err)
	}
	for _, request := range r.Requests {
		s.Requests().Add(request)
	}
	r.Receipts.addTo(s.Receipts())
	r.giveTo(s)
	return s, nil
}

func (r *GroupRecord) group() *model.Group {
	g := r.Group
	g.RuleDescriptions = r.Descriptions
	if len(r.Sets) > 0 {
		g.SetTable = &model.RuleSets{Slots: r.Sets, Holders: r.Holders}
	}
	for _, d := range r.Deadlines {
		g.Ends = append(g.Ends, model.RuleDeadline{Rule: d.Rule, Set: d.Set, Deadline: model.Deadline{Expires: d.Expires}})
	}
	return &g
}

func (lists *receiptRecords) addTo(rs *receipt.Receipts) {
	for _, r := range lists.Older {
		rs.Add(r.Tenant, new(r.receipt()))
	}
	for _, r := range lists.Recent {
		rs.PushRecent(r.Tenant, r.receipt())
	}
	for _, r := range lists.Undated {
		rs.Undated.Add(r.Tenant, r.receipt())
	}
}

func (r *receiptRecord) receipt() receipt.Receipt {
	stored := receipt.Receipt{Version: r.Version, Key: r.Key, Digest: r.Digest, Applied: r.Applied}
	if r.Refusal != nil {
		stored.Answer = cbor.ByteString(model.Marshal(r.Refusal))
	} else if r.Made != nil {
		stored.Answer = receipt.AnswerOf(r.Made)
	}
	return stored
}
