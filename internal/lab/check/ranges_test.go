package check

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func TestOwnRanges(t *testing.T) {
	const office, twin = record.Addr(1 << 24), fresh
	add := func(addr record.Addr, bits uint8) record.Edit {
		return record.EntryEdit(record.AddRule, record.Ranges, record.Prefix{Addr: addr, Bits: bits})
	}
	// Both tenants have the pool as a range, and the second has a VM at b's address.
	shared := func(play func(*script)) func(*script) {
		return func(s *script) {
			for i := range s.Changes {
				s.Changes[i].Edits = append(s.Changes[i].Edits, add(pool, 8))
			}
			s.Changes[1].Edits = append(s.Changes[1].Edits, create(twin, b))
			play(s)
		}
	}
	leaves := func(s *script, at int, v record.Verdict) {
		p, f := s.packet(at, at+1, 80, v)
		p.To, p.Dst, f.VM, f.Host = 0, office+1, 0, 1
	}
	run(t, []story{
		{name: "clean", play: shared(func(s *script) {
			s.packet(1, 2, 80, pass)
			leaves(s, 3, pass)
			s.change(10, 20, add(office, 24))
			leaves(s, 21, drop)
			s.change(30, 40, deleteB, create(twin+1, b))
		})},
		{name: "the wrong twin", broken: TheWall, play: shared(func(s *script) {
			_, f := s.packet(1, 2, 80, pass)
			f.VM = twin
		})},
		{name: "a late leak", broken: OneFirewall, play: func(s *script) {
			s.change(10, 20, add(office, 24))
			leaves(s, 21, pass)
		}},
		{name: "another tenant's range", broken: NoNeedlessDrop, play: func(s *script) {
			s.change(10, 20, add(office, 24)).Tenant = 2
			leaves(s, 21, drop)
		}},
		{name: "two VMs of one tenant at an address", broken: CleanReuse, play: shared(func(s *script) { s.change(10, 20, create(twin+1, b)) })},
	})
}
