package portlog

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const noon = 500_000 * hour

var (
	public                  = policy.Endpoint{Addr: 0xc0000201, Port: 20000}
	quiet, flooder, sibling = vm.Sender{Tenant: 1, VM: 1}, vm.Sender{Tenant: 2, VM: 2}, vm.Sender{Tenant: 2, VM: 3}
)

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func uses(n int, from, until policy.Time) []vm.PortUse {
	return slices.Repeat([]vm.PortUse{{Use: nat.Use{Public: public, Peer: policy.Endpoint{Addr: 9, Port: 25}, Caller: 7, Proto: 6}, Period: vm.Period{From: from, Until: until}}}, n)
}

func expect(t *testing.T, l *Log, at policy.Time, senders, unlogged []vm.Sender) {
	t.Helper()
	found, err := l.Search(t.Context(), &vm.PortQuery{Public: public, During: vm.Period{From: at, Until: at}})
	ok(t, err)
	if !slices.EqualFunc(found.Flows, senders, func(f vm.PortUse, s vm.Sender) bool { return f.Sender == s }) || !slices.Equal(found.Unlogged, unlogged) {
		t.Errorf("at %d it finds %+v, want flows of %v and losses of %v", at-noon, found, senders, unlogged)
	}
}

func TestAFlowIsFoundInAllItsHoursAndAtNoOtherTime(t *testing.T) {
	l := Open(t.TempDir(), Standard)
	ok(t, l.Add(quiet, uses(1, noon, noon+3*hour-1)))
	for _, at := range []policy.Time{noon, noon + 3*hour/2, noon + 3*hour - 1 + Shadow} {
		expect(t, l, at, []vm.Sender{quiet}, nil)
	}
	expect(t, l, noon-1, nil, nil)
	expect(t, l, noon+3*hour+Shadow, nil, nil)
}

func TestAFloodCostsOnlyItsOwnRecords(t *testing.T) {
	l := Open(t.TempDir(), Limits{Hours: 4, VMHour: 16 * blockSize, Total: 48 * blockSize})
	middle := func(h policy.Time) policy.Time { return noon + h*hour + hour/2 }
	for h := range policy.Time(5) {
		at, fits := middle(h), 16*blockSize/recordSize
		ok(t, l.Add(flooder, uses(fits+int(h/4), at, at)))
		ok(t, l.Add(quiet, uses(1, at, at)))
		ok(t, l.Add(sibling, uses(1, at, at)))
		ok(t, l.Trim(at))
		ok(t, l.Cover(public.Addr, vm.Period{From: at, Until: at}))
	}
	all := []vm.Sender{quiet, flooder, sibling}
	expect(t, l, middle(0), nil, nil)
	expect(t, l, middle(1), []vm.Sender{quiet, sibling}, []vm.Sender{flooder})
	expect(t, l, middle(3), all, nil)
	expect(t, l, middle(4), all, []vm.Sender{flooder})
}

func TestDamageIsNamed(t *testing.T) {
	l := Open(t.TempDir(), Standard)
	ok(t, l.Add(quiet, uses(2, noon, noon)))
	path := filepath.Join(l.folders(vm.Period{From: noon, Until: noon})[0], fileOf(quiet))
	b, err := os.ReadFile(path)
	ok(t, err)
	ok(t, os.WriteFile(path, b[:recordSize+5], 0o600))
	expect(t, l, noon, []vm.Sender{quiet}, []vm.Sender{quiet})
	b[17]++
	ok(t, os.WriteFile(path, b, 0o600))
	expect(t, l, noon, []vm.Sender{quiet}, []vm.Sender{quiet})
}
