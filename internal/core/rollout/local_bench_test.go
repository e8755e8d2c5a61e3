package rollout

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// BenchmarkLocalsOfALateHost finds one host's ops among 500 changes that each concern 100 of 20,000 hosts.
func BenchmarkLocalsOfALateHost(b *testing.B) {
	random, changes := rand.New(rand.NewPCG(1, 1)), make([]Local, 500)
	var draft localDraft
	for i := range changes {
		hosts := make([]slot, 100)
		for j := range hosts {
			hosts[j] = random.Int32N(20_000)
		}
		slices.Sort(hosts)
		draft.add(1, hosts, policy.Op{Kind: policy.ClearIngress, Group: 1})
		changes[i] = draft.finish()
	}
	var ops []byte
	for b.Loop() {
		host := random.Int32N(20_000)
		for i := range changes {
			ops = changes[i].Append(ops[:0], host)
		}
	}
}
