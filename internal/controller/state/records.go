package state

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Records is all that a state stores, as plain data. It and FromRecords are all that the importer knows of this package.
// The importer fills each field from the old one that has the same key.
type Records struct {
	header
	Rollout    rollout.Records `cbor:"1000,keyasint"`
	Hosts      []Host          `cbor:"1001,keyasint"`
	Disks      []*Disk         `cbor:"1002,keyasint"`
	Tenants    []Tenant        `cbor:"1003,keyasint"`
	Snapshots  []*DiskSnapshot `cbor:"1004,keyasint"`
	Tokens     []*Token        `cbor:"1005,keyasint"`
	Floating   []*Floating     `cbor:"1006,keyasint"`
	Blocks     []*Block        `cbor:"1007,keyasint"`
	Groups     []GroupRecord   `cbor:"1008,keyasint"`
	VMs        []*VM           `cbor:"1009,keyasint"`
	Operations []operation     `cbor:"1010,keyasint"`
	Debts      []*debt         `cbor:"1011,keyasint"`
	Requests   []seenRequest   `cbor:"1012,keyasint"`
	Receipts   receiptRecords  `cbor:"1013,keyasint"`
}

// GroupRecord is a Group, and beside it the fields that a Group keeps to itself.
type GroupRecord struct {
	Group
	Descriptions []RuleDescription `cbor:"1000,keyasint"`
	Sets         []RuleSetID       `cbor:"1001,keyasint"`
	Holders      []holders         `cbor:"1002,keyasint"`
	Deadlines    []deadlineRecord  `cbor:"1003,keyasint"`
}

type deadlineRecord struct {
	Rule    policy.Rule `cbor:"1,keyasint"`
	Set     holders     `cbor:"2,keyasint"`
	Expires Time        `cbor:"3,keyasint"`
}

// receiptRecords has each tenant's receipts in the order of their versions.
type receiptRecords struct {
	Older   []receiptRecord `cbor:"1,keyasint"`
	Recent  []receiptRecord `cbor:"2,keyasint"`
	Undated []receiptRecord `cbor:"3,keyasint"`
}

type receiptRecord struct {
	Tenant  id.Tenant  `cbor:"1,keyasint"`
	Version id.Version `cbor:"2,keyasint"`
	Key     [16]byte   `cbor:"3,keyasint"`
	Digest  uint64     `cbor:"4,keyasint"`
	Applied id.Version `cbor:"5,keyasint"`
	Made    *Made      `cbor:"6,keyasint"`
	Refusal *Error     `cbor:"7,keyasint"`
}

// FromRecords returns the state that holds the records, which it keeps. That state's first command finishes the upgrade.
func FromRecords(r *Records) (*State, error) {
	head := r.header
	head.Ledger, head.Revision = r.Rollout.Encode(), revision.Release050
	return build(func(l *loader) error {
		if err := l.load(&part{
			Header: &head, Hosts: r.Hosts, Disks: r.Disks, Tenants: r.Tenants, DiskSnapshots: r.Snapshots, Tokens: r.Tokens,
			Floating: r.Floating, Blocks: r.Blocks, Operations: r.Operations, Debts: r.Debts,
		}); err != nil {
			return err
		}
		for i := range r.Groups {
			g := r.Groups[i].group()
			if err := l.checkGroup(g); err != nil {
				return err
			}
			l.storeLoadedGroup(g)
		}
		for _, v := range r.VMs {
			if err := l.checkVM(v); err != nil {
				return err
			}
		}
		l.loadedVMs = r.VMs
		for _, request := range r.Requests {
			l.requests.add(request)
		}
		r.Receipts.addTo(l.receipts)
		return nil
	})
}

func (r *GroupRecord) group() *Group {
	g := r.Group
	g.RuleDescriptions = r.Descriptions
	if len(r.Sets) > 0 {
		g.sets = &ruleSets{r.Sets, r.Holders}
	}
	for _, d := range r.Deadlines {
		g.deadlines = append(g.deadlines, ruleDeadline{d.Rule, d.Set, deadline{expires: d.Expires}})
	}
	return &g
}

func (lists *receiptRecords) addTo(rs *receipts) {
	for _, r := range lists.Older {
		rs.add(r.Tenant, new(r.receipt()))
	}
	for _, r := range lists.Recent {
		rs.pushRecent(r.Tenant, r.receipt())
	}
	for _, r := range lists.Undated {
		rs.undated.add(r.Tenant, r.receipt())
	}
}

func (r *receiptRecord) receipt() receipt {
	stored := receipt{Version: r.Version, Key: r.Key, Digest: r.Digest, Applied: r.Applied}
	if r.Refusal != nil {
		stored.Answer = cbor.ByteString(marshal(r.Refusal))
	} else if r.Made != nil {
		stored.Answer = cbor.ByteString(marshal(r.Made))
	}
	return stored
}
