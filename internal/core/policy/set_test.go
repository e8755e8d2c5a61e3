package policy_test

import (
	"errors"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	. "github.com/palisade-cloud/palisade/internal/core/policy"
)

const tenant id.Tenant = 7

var (
	a, b     = End{0x0a000001, 1}, End{0x0a000002, 2}
	anyRule  = Rule{Direction: Egress, Proto: AnyProto, Hi: 65535}
	webRule  = Rule{Direction: Ingress, Proto: TCP, Lo: 443, Hi: 443, Peer: 1}
	web      = Flow{From: a, To: b, Proto: TCP, Port: 443}
	openings = AppendChange(nil, 1,
		Op{Kind: PutVM, VM: VM{ID: a.VM, Addr: a.Addr, Host: 1, Groups: []id.Group{1}}},
		Op{Kind: PutVM, VM: VM{ID: b.VM, Addr: b.Addr, Host: 2, Groups: []id.Group{1}}},
		Op{Kind: AddRule, Group: 1, Rule: anyRule}, Op{Kind: AddRule, Group: 1, Rule: webRule})
)

func openSet(t *testing.T) *Set {
	t.Helper()
	s := new(Set)
	err := s.Apply(&Update{
		Epoch: 1, To: 5, Reset: true, Loads: []Load{{Tenant: tenant, Table: load(t, openings, 1)}},
		Network: &Network{Pools: []Prefix{{0x0a000000, 24}}, Controllers: []Addr{0xc0000201}},
		Routes:  []Route{{Host: 1, Tunnel: Endpoint{0xc0000202, 4789}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestOnlyTheTrueOutsideNeedsNoRule(t *testing.T) {
	s := openSet(t)
	for to, want := range map[Addr]Verdict{0x08080808: Allow, 0x0a000009: Unbound, b.Addr: Unbound, 0xc0000201: Reserved, 0xc0000202: Reserved} {
		if got := s.Judge(tenant, Flow{From: a, To: End{Addr: to}, Proto: UDP, Port: 53}); got != want {
			t.Errorf("to %s: got %q, want %q", to, got, want)
		}
	}
	if got := s.Judge(tenant+1, web); got != UnknownTenant {
		t.Errorf("under another tenant: %q", got)
	}
}

func TestARefusedUpdateChangesNothing(t *testing.T) {
	revoke := Edit{Tenant: tenant, Floor: 1, Ops: AppendChange(nil, 6, Op{Kind: RemoveRule, Group: 1, Rule: webRule})}
	for name, c := range map[string]struct {
		update Update
		want   error
	}{
		"a gap":          {Update{Epoch: 1, From: 6, To: 7, Edits: []Edit{revoke}}, ErrOutOfOrder},
		"a repeat":       {Update{Epoch: 1, From: 4, To: 6, Edits: []Edit{revoke}}, ErrOutOfOrder},
		"another epoch":  {Update{Epoch: 2, From: 5, To: 6, Edits: []Edit{revoke}}, ErrOutOfOrder},
		"an older reset": {Update{Epoch: 1, To: 4, Reset: true}, ErrOutOfOrder},
		"not held":       {Update{Epoch: 1, From: 5, To: 6, Edits: []Edit{revoke, {Tenant: 8}}}, ErrOutOfOrder},
		"cut short":      {Update{Epoch: 1, From: 5, To: 6, Edits: []Edit{revoke, {Tenant: tenant, Ops: openings[:20]}}}, ErrMalformed},
	} {
		s := openSet(t)
		if err := s.Apply(&c.update); !errors.Is(err, c.want) || s.Head != 5 || s.Judge(tenant, web) != Allow {
			t.Errorf("%s: error %v, head %d, verdict %q", name, err, s.Head, s.Judge(tenant, web))
		}
	}
}

func TestJudgingAllocatesNothing(t *testing.T) {
	s := openSet(t)
	if n := testing.AllocsPerRun(100, func() { s.Judge(tenant, web) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func FuzzLoadTable(f *testing.F) {
	f.Add(openings, uint64(0))
	f.Fuzz(func(t *testing.T, ops []byte, floor uint64) {
		table, err := LoadTable(ops, id.Version(floor))
		if err != nil {
			return
		}
		table.Judge(web)
		load(t, table.Encode(), table.Floor())
	})
}
