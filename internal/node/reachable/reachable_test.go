package reachable

import (
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (l *List) admits(a policy.Addr) bool { return l.has(a) || setOf(l.Networks).Contains(a.IP()) }

// A machine gains addresses while the cluster closes those and their networks. Hosts enforce that late, the machine hears late, and it restarts.
func TestAnAddressOpensOnceEveryHostBarsItAndNeverShuts(t *testing.T) {
	const first, block policy.Addr = 192<<24 | 2<<8 | 1, 198<<24 | 51<<16 | 100<<8
	for seed := range uint64(30) {
		r, path := rand.New(rand.NewPCG(seed, 0)), filepath.Join(t.TempDir(), File)
		keeper, networks, own := Open(path, []policy.Addr{first}, slog.Default()), []policy.Network{{}}, []policy.Addr{first}
		var enforced, heard id.Version
		var reported, admitted []policy.Addr
		follow := func() {
			keeper.Follow(View{Network: networks[heard], At: heard, Enforced: enforced, Own: own})
			list, err := Read(path)
			if err != nil {
				t.Fatal(err)
			}
			for a := block; a < block+64; a++ {
				if list.admits(a) && !networks[enforced].Outside.Closes(a) {
					t.Fatalf("seed %d: %s takes calls while some host lets VMs reach it", seed, a)
				}
			}
			if slices.ContainsFunc(admitted, func(a policy.Addr) bool { return !list.admits(a) }) {
				t.Fatalf("seed %d: one of %v is shut again in %+v", seed, admitted, list)
			}
			admitted = slices.DeleteFunc(slices.Clone(own), func(a policy.Addr) bool { return !list.admits(a) })
		}
		report := func() {
			next := networks[len(networks)-1]
			reported = slices.Clone(own[1:])
			next.Outside.Reported = policy.Cover(reported, len(reported))
			networks = append(networks, next)
		}
		follow()
		for range 40 {
			newest := id.Version(len(networks) - 1)
			switch r.IntN(6) {
			case 0:
				own = slices.Compact(slices.Sorted(slices.Values(append(own, block+policy.Addr(r.IntN(64))))))
			case 1:
				report()
			case 2:
				next := networks[newest]
				next.Outside.Closed = append(slices.Clip(next.Outside.Closed), policy.Prefix{Addr: block + policy.Addr(4*r.IntN(16)), Bits: 30})
				networks = append(networks, next)
			case 3:
				enforced += id.Version(r.Uint64N(uint64(newest-enforced) + 1))
			case 4:
				heard = newest
			case 5:
				keeper = Open(path, []policy.Addr{first}, slog.Default())
			}
			follow()
		}
		report()
		enforced, heard = id.Version(len(networks)-1), id.Version(len(networks)-1)
		if follow(); !slices.Equal(admitted, own) {
			t.Errorf("seed %d: of %v, only %v ever take calls", seed, own, admitted)
		}
		networks, enforced, heard = networks[:1], 0, 0 // A restore forgets all that, and confirms nothing meanwhile.
		keeper.Follow(View{Own: own})
		if list, _ := Read(path); len(list.Addresses) != len(own) || setOf(list.Networks).Contains(block.IP()) {
			t.Errorf("seed %d: after a restore the list is %+v, and the machine has %v", seed, list, own)
		}
	}
}
