package rollout

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// All are read only after the last is made, since they share segments.
func TestALocalGivesEachHostItsOwnOpsInOrder(t *testing.T) {
	const fleet = 3 * sieveBits
	random := rand.New(rand.NewPCG(1, 2))
	var draft localDraft
	locals, wanted := make([]Local, 400), make([]map[slot][]byte, 400)
	for i := range locals {
		wanted[i] = map[slot][]byte{}
		for range random.IntN(4) << (i % 100 / 99 * 8) {
			hosts := make([]slot, random.IntN(1<<random.IntN(8)))
			for j := range hosts {
				hosts[j] = random.Int32N(fleet >> (i % 2 * 6))
			}
			slices.Sort(hosts)
			hosts, op := slices.Compact(hosts), policy.Op{Kind: policy.ClearIngress, Group: id.Group(random.Uint32())}
			draft.add(1, hosts, op)
			for _, h := range hosts {
				wanted[i][h] = policy.AppendChange(wanted[i][h], 1, op)
			}
		}
		locals[i] = draft.finish()
	}
	for i, l := range locals {
		total := 0
		for h := range slot(fleet) {
			want := wanted[i][h]
			if got := l.Append(nil, h); !bytes.Equal(got, want) || l.SizeFor(h) != len(want) {
				t.Fatalf("change %d gives host %d %x, of size %d, want %x", i, h, got, l.SizeFor(h), want)
			}
			total += len(want)
		}
		if hosts := slices.Compact(slices.Collect(l.Hosts)); len(hosts) != len(wanted[i]) || l.sizeForAll() != total {
			t.Fatalf("change %d has %d bytes for %d hosts, want %d for %d", i, l.sizeForAll(), len(hosts), total, len(wanted[i]))
		}
	}
}
