package state

import (
	"bytes"
	"errors"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Handover is all that a snapshot holds, with nothing left packed. Package handover has the same shape, in types of its own.
type Handover struct {
	header
	Rollout    rollout.Handover `cbor:"1000,keyasint"`
	Hosts      []Host           `cbor:"1001,keyasint,omitempty"`
	Disks      []*Disk          `cbor:"1002,keyasint,omitempty"`
	Tenants    []Tenant         `cbor:"1003,keyasint,omitempty"`
	Snapshots  []*DiskSnapshot  `cbor:"1004,keyasint,omitempty"`
	Tokens     []*Token         `cbor:"1005,keyasint,omitempty"`
	Floating   []*Floating      `cbor:"1006,keyasint,omitempty"`
	Blocks     []*Block         `cbor:"1007,keyasint,omitempty"`
	Groups     []handedGroup    `cbor:"1008,keyasint,omitempty"`
	VMs        []*VM            `cbor:"1009,keyasint,omitempty"`
	Operations []operation      `cbor:"1010,keyasint,omitempty"`
	Debts      []*debt          `cbor:"1011,keyasint,omitempty"`
	Requests   []seenRequest    `cbor:"1012,keyasint,omitempty"`
	Receipts   handedReceipts   `cbor:"1013,keyasint"`
}

type handedGroup struct {
	ID               id.Group          `cbor:"1,keyasint"`
	Tenant           id.Tenant         `cbor:"2,keyasint"`
	Name             string            `cbor:"3,keyasint"`
	Description      string            `cbor:"4,keyasint,omitempty"`
	Created          Time              `cbor:"5,keyasint"`
	Version          id.Version        `cbor:"6,keyasint"`
	Rules            []policy.Rule     `cbor:"7,keyasint,omitempty"`
	RuleDescriptions []RuleDescription `cbor:"1000,keyasint,omitempty"`
	Sets             []RuleSetID       `cbor:"1001,keyasint,omitempty"`
	Holders          []holders         `cbor:"1002,keyasint,omitempty"`
	Deadlines        []handedDeadline  `cbor:"1003,keyasint,omitempty"`
	Dated            id.Version        `cbor:"1004,keyasint,omitempty"`
}

type handedDeadline struct {
	Rule    policy.Rule `cbor:"1,keyasint"`
	Set     holders     `cbor:"2,keyasint"`
	Expires Time        `cbor:"3,keyasint"`
}

type handedReceipts struct {
	Older   []handedReceipt `cbor:"1,keyasint,omitempty"`
	Recent  []handedReceipt `cbor:"2,keyasint,omitempty"`
	Undated []handedReceipt `cbor:"3,keyasint,omitempty"`
}

type handedReceipt struct {
	Tenant  id.Tenant  `cbor:"1,keyasint,omitempty"`
	Version id.Version `cbor:"2,keyasint"`
	Key     [16]byte   `cbor:"3,keyasint"`
	Digest  uint64     `cbor:"4,keyasint"`
	Applied id.Version `cbor:"5,keyasint,omitempty"`
	Made    *Made      `cbor:"6,keyasint,omitzero"`
	Refusal *Error     `cbor:"7,keyasint,omitzero"`
}

// HandOver saves a state of release 0.5.0, checks that the snapshot loads whole, and returns its contents.
func (s *State) HandOver() (*Handover, error) {
	var saved bytes.Buffer
	if err := s.Snapshot()(&saved); err != nil {
		return nil, err
	}
	loaded, err := Load(bytes.NewReader(saved.Bytes()))
	if err != nil {
		return nil, err
	}
	if err := loaded.CheckLoaded(); err != nil {
		return nil, err
	}
	if f, _ := readFormat(&saved); f != format6 {
		return nil, errors.New("the state has yet to finish an earlier upgrade")
	}
	h := &Handover{VMs: byKey(&loaded.vms), Requests: loaded.requests.recent}
	for _, g := range byKey(&loaded.groups) {
		h.Groups = append(h.Groups, g.handed())
	}
	return h, readParts(&saved, func(p *part) error { return h.add(p, loaded.receipts) })
}

func (h *Handover) add(p *part, loaded *receipts) (err error) {
	if p.Header != nil {
		h.header = *p.Header
		h.Rollout, err = rollout.HandOver(h.Ledger)
		// The hashes are of Go's names, so the next release could not repeat them.
		h.Ledger, h.Results, h.Fingerprints, h.Closed = nil, 0, nil, false
	}
	h.Hosts, h.Disks, h.Tenants = append(h.Hosts, p.Hosts...), append(h.Disks, p.Disks...), append(h.Tenants, p.Tenants...)
	h.Snapshots, h.Tokens, h.Floating = append(h.Snapshots, p.DiskSnapshots...), append(h.Tokens, p.Tokens...), append(h.Floating, p.Floating...)
	h.Blocks, h.Operations, h.Debts = append(h.Blocks, p.Blocks...), append(h.Operations, p.Operations...), append(h.Debts, p.Debts...)
	addTo := func(list *[]handedReceipt) func(id.Tenant, packedEntry) {
		return func(t id.Tenant, e packedEntry) {
			r := &receipt{Version: e.version}
			r.pack(unpacker(e.bytes))
			*list = append(*list, r.handed(t))
		}
	}
	return errors.Join(err, unpackRuns(p.Receipts, addTo(&h.Receipts.Older)), unpackRuns(p.UndatedReceipts, addTo(&h.Receipts.Undated)),
		unpackRuns(p.RecentReceipts, func(_ id.Tenant, e packedEntry) {
			r, t := loaded.unpackRecent(e.version, e.bytes) // with its long answer
			h.Receipts.Recent = append(h.Receipts.Recent, r.handed(t))
		}))
}

func (g *Group) handed() handedGroup {
	h := handedGroup{
		ID: g.ID, Tenant: g.Tenant, Name: g.Name, Description: g.Description, Created: g.Created, Version: g.Version,
		Rules: g.Rules, RuleDescriptions: g.RuleDescriptions, Dated: g.dated,
	}
	if g.sets != nil {
		h.Sets, h.Holders = g.sets.slots, g.sets.holders
	}
	for _, d := range g.deadlines {
		h.Deadlines = append(h.Deadlines, handedDeadline{d.rule, d.set, d.expires})
	}
	return h
}

func (r *receipt) handed(t id.Tenant) handedReceipt {
	h := handedReceipt{Tenant: t, Version: r.Version, Key: r.Key, Digest: r.Digest, Applied: r.Applied}
	if r.Applied == 0 {
		h.Refusal = new(Error)
		r.decode(h.Refusal)
	} else if r.Answer != "" {
		h.Made = new(Made)
		r.decode(h.Made)
	}
	return h
}
