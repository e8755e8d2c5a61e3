package kernel

import (
	"flag"
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
)

var seeds = flag.Uint64("seeds", 8, "how many streams to feed to both filters")

func TestSameVerdictsAsTheGoFilter(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			filtertest.Compare(t, func(t *testing.T, outside filtertest.Deliver) filtertest.Network {
				return restlessNetwork{newTestNetwork(t, outside)}
			}, seed, 3000)
		})
	}
}

func TestSameVerdictsInRanges(t *testing.T) {
	for seed := range *seeds / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			filtertest.CompareInRanges(t, func(t *testing.T, outside filtertest.Deliver) filtertest.Network {
				return restlessNetwork{newTestNetwork(t, outside)}
			}, seed, 3000)
		})
	}
}

func TestARefusedVerdictChangesNothing(t *testing.T) {
	t.Parallel()
	filtertest.CompareStrained(t, suiteNetwork, 1)
}

// restlessNetwork has hosts whose agents are killed now and then, in the middle of an update that they never commit.
type restlessNetwork struct{ *testNetwork }

func (n restlessNetwork) AddHost(host id.Host) filtertest.Host {
	return &restlessHost{testHost: n.addHost(host)}
}

type restlessHost struct {
	*testHost
	updates int
}

func (h *restlessHost) Apply(u *policy.Update) error {
	h.updates++
	if h.updates%60 == 0 {
		h.Settle()
		t, doomed := h.instance.tables, &policy.Update{Epoch: u.Epoch, To: u.To + 1000, Network: &policy.Network{}}
		for _, tenant := range t.Held.Tenants() {
			var ops []policy.Op
			for i := range policy.Addr(8) {
				ops = append(ops, policy.Op{Kind: policy.DeleteVM, VM: policy.VM{Addr: filtertest.Pool.Addr + 256 + i}})
			}
			doomed.Edits = append(doomed.Edits, policy.Edit{Tenant: tenant, Floor: doomed.To, Ops: policy.AppendChange(nil, doomed.To, ops...)})
		}
		must(h.t, t.Write(doomed))
		h.restart()
	}
	return h.testHost.Apply(u)
}
