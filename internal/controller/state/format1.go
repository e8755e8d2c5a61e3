package state

import "github.com/palisade-cloud/palisade/internal/core/id"

// Format 1 of snapshots, which release 0.1.0 wrote, has in CBOR what format 2 packs. It is only read.
type format1Part struct {
	Groups1   []*Group                 `cbor:"5,keyasint,omitempty"`
	VMs1      []*VM                    `cbor:"6,keyasint,omitempty"`
	Requests1 []seenRequest            `cbor:"7,keyasint,omitempty"`
	Receipts1 []format1Queue[receipt]  `cbor:"8,keyasint,omitempty"`
	Audit1    []format1Queue[oldEntry] `cbor:"9,keyasint,omitempty"`
}

type format1Queue[T any] struct {
	Tenant  id.Tenant `cbor:"1,keyasint"`
	Entries []T       `cbor:"2,keyasint"`
}

func (l *loader) loadFormat1(p *format1Part) error {
	s := l.State
	for _, g := range p.Groups1 {
		if err := s.checkGroup(g); err != nil {
			return err
		}
		s.storeLoadedGroup(g)
	}
	for _, v := range p.VMs1 {
		if err := s.checkVM(v); err != nil {
			return err
		}
	}
	l.loadedVMs = append(l.loadedVMs, p.VMs1...)
	for _, r := range p.Requests1 {
		s.requests.add(r)
	}
	for _, q := range p.Receipts1 {
		for i := range q.Entries {
			s.receipts.add(q.Tenant, &q.Entries[i])
		}
	}
	for _, q := range p.Audit1 {
		for i := range q.Entries {
			s.loadOldEntry(q.Tenant, &q.Entries[i])
		}
	}
	return nil
}
