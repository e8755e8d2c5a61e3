package state

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Load reads what Snapshot wrote, in this release or an earlier one.
func Load(in io.Reader) (*State, error) {
	magic := make([]byte, len(snapshotMagic))
	if _, err := io.ReadFull(in, magic); err != nil {
		return nil, fmt.Errorf("state: read the start of the snapshot: %w", err)
	}
	if string(magic) != snapshotMagic && string(magic) != format2Magic && string(magic) != format1Magic {
		return nil, fmt.Errorf("state: not a snapshot that this release can read: it starts with %q, not %q", magic, snapshotMagic)
	}
	s, frames := New(), decoding.NewDecoder(in)
	var ledger []byte
	for {
		var f frame
		var p part
		err := frames.Decode(&f)
		if err == nil && crc32.ChecksumIEEE(f.Part) != f.CRC {
			err = errors.New("a checksum does not match")
		}
		if err == nil {
			err = decoding.Unmarshal(f.Part, &p)
		}
		if err == nil {
			if ledger = append(ledger, p.Ledger...); p.Header != nil {
				p.Header.Ledger, ledger = append(ledger, p.Header.Ledger...), nil
			}
			err = s.load(&p, string(magic) == format2Magic)
		}
		if err != nil {
			return nil, fmt.Errorf("state: the snapshot is damaged or cut short: %w", err)
		}
		if p.End {
			return s, nil
		}
	}
}

func (s *State) load(p *part, format2 bool) (err error) {
	if h := p.Header; h != nil {
		if s.ledger, err = rollout.LoadLedger(h.Ledger); err != nil {
			return err
		}
		s.issued, s.addresses = h.Issued, addresses{h.Pools, h.Freed, h.FormerPools}
		s.controllers, s.controllersChanged = h.Controllers, h.ControllersChanged
		maps.Copy(s.followers, h.Followers)
		maps.Copy(s.awaited, h.Awaited)
		for _, image := range h.Images {
			s.images.Set(fold.Text(image.Name), image)
		}
	}
	for _, h := range p.Hosts {
		s.storeHost(h)
	}
	for _, t := range p.Tenants {
		s.storeTenant(t)
	}
	for _, t := range p.Tokens {
		s.storeToken(t)
	}
	for _, f := range p.Floating {
		if s.tenants[f.Tenant] == nil {
			return fmt.Errorf("%s has no tenant", f.Addr)
		}
		s.storeFloating(f)
	}
	return errors.Join(
		unpackAll(p.Groups, func(p *packer) error {
			g := new(Group)
			p.format2 = format2
			g.pack(p)
			return s.loadGroup(g)
		}),
		unpackAll(p.VMs, func(p *packer) error {
			v := new(VM)
			p.format2 = format2
			v.pack(p)
			return s.loadVM(v)
		}),
		unpackAll(p.Requests, func(p *packer) error {
			var r seenRequest
			r.pack(p)
			s.requests.add(r)
			return nil
		}),
		unpackRuns(p.Receipts, s.receipts.addPacked),
		unpackRuns(p.Audit, s.loadPackedEntry),
		s.loadFormat1(&p.format1Part),
	)
}

func (s *State) loadGroup(g *Group) error {
	if s.tenants[g.Tenant] == nil {
		return fmt.Errorf("%s has no tenant", g.ID)
	}
	s.storeGroup(Diff[Group]{After: g})
	return nil
}

func (s *State) loadVM(v *VM) error {
	if s.tenants[v.Tenant] == nil || s.hosts[v.Host] == nil {
		return fmt.Errorf("%s has no tenant or no host", v.ID)
	}
	s.storeVM(Diff[VM]{After: v})
	return nil
}

func unpackAll(packed []byte, one func(*packer) error) error {
	p := unpacker(packed)
	for len(p.bytes) > 0 {
		if err := one(p); err != nil {
			return err
		}
	}
	if p.damaged {
		return errors.New("a record is malformed")
	}
	return nil
}

// unpackRuns reads what writeRuns wrote.
func unpackRuns(packed []byte, add func(id.Tenant, packedEntry)) error {
	var last lastEntry
	return unpackAll(packed, func(p *packer) error {
		var t id.Tenant
		var e packedEntry
		last.pack(p, &t, &e)
		add(t, e)
		return nil
	})
}
