package reachable

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// A machine gains addresses, and the cluster records them. Hosts enforce that late, the machine hears late, and it restarts.
func TestAnAddressOpensOnceEveryHostBarsItAndNeverShuts(t *testing.T) {
	const first, block policy.Addr = 192<<24 | 2<<8 | 1, 198<<24 | 51<<16 | 100<<8
	for seed := range uint64(30) {
		r, path := rand.New(rand.NewPCG(seed, 0)), filepath.Join(t.TempDir(), File)
		keeper, own := Open(path, []policy.Addr{first}, slog.Default()), []policy.Addr{first}
		records := [][]policy.Addr{nil} // by version
		var enforced, heard id.Version
		var admitted []policy.Addr
		follow := func() {
			keeper.Follow(policy.AddressView{Recorded: records[heard], At: heard, Enforced: enforced, Own: own}, own)
			list, err := Read(path)
			if err != nil {
				t.Fatal(err)
			}
			for a := block; a < block+64; a++ {
				if list.has(a) && !slices.Contains(records[enforced], a) {
					t.Fatalf("seed %d: %s takes calls while some host lets VMs reach it", seed, a)
				}
			}
			if slices.ContainsFunc(admitted, func(a policy.Addr) bool { return !list.has(a) }) {
				t.Fatalf("seed %d: one of %v is shut again in %+v", seed, admitted, list)
			}
			admitted = slices.DeleteFunc(slices.Clone(own), func(a policy.Addr) bool { return !list.has(a) })
		}
		follow()
		for range 40 {
			newest := id.Version(len(records) - 1)
			switch r.IntN(5) {
			case 0:
				own = slices.Compact(slices.Sorted(slices.Values(append(own, block+policy.Addr(r.IntN(64))))))
			case 1:
				records = append(records, slices.Clone(own))
			case 2:
				enforced += id.Version(r.Uint64N(uint64(newest-enforced) + 1))
			case 3:
				heard = newest
			case 4:
				keeper = Open(path, []policy.Addr{first}, slog.Default())
			}
			follow()
		}
		records = append(records, own)
		enforced, heard = id.Version(len(records)-1), id.Version(len(records)-1)
		if follow(); !slices.Equal(admitted, own) {
			t.Errorf("seed %d: of %v, only %v ever take calls", seed, own, admitted)
		}
		keeper.Follow(policy.AddressView{Own: own}, own) // A restore forgets all that, and confirms nothing meanwhile.
		if list, _ := Read(path); len(list.Addresses) != len(own) {
			t.Errorf("seed %d: after a restore the list is %+v, and the machine has %v", seed, list, own)
		}
	}
}

// A machine gains and loses addresses, and restarts, while its folder is sometimes read-only. The cluster bars what it reports, and nothing else.
func TestAMachineReportsEveryAddressThatItsListAdmits(t *testing.T) {
	const block policy.Addr = 198<<24 | 51<<16 | 100<<8
	quiet := slog.New(slog.DiscardHandler)
	for seed := range uint64(10) {
		r, path := rand.New(rand.NewPCG(seed, 0)), filepath.Join(t.TempDir(), File)
		var lingering policy.OwnAddresses
		var present, stuck []policy.Addr
		keeper, now, writable := Open(path, nil, quiet), time.Unix(0, 0), true
		for range 100 {
			switch a := block + policy.Addr(r.IntN(4)); r.IntN(8) {
			case 0:
				present = append(present, a)
			case 1, 2:
				present = slices.DeleteFunc(present, func(b policy.Addr) bool { return a == b })
			case 3:
				writable = !writable
			case 4:
				keeper, stuck = Open(path, nil, quiet), nil
			}
			if keeper.write = settings.Write; !writable {
				keeper.write = func(string, any) error { return os.ErrPermission }
			}
			now = now.Add(15 * time.Second)
			reported := lingering.Update(now, slices.Concat(present, stuck))
			stuck = keeper.Follow(policy.AddressView{Recorded: reported, Own: reported}, present)
			list, err := Read(path)
			if err != nil {
				t.Fatal(err)
			}
			for a := block; a < block+4; a++ {
				if list.has(a) && !slices.Contains(reported, a) || writable && list.has(a) != slices.Contains(present, a) {
					t.Fatalf("seed %d: the machine has %v and reports %v, and its list has %v", seed, present, reported, list.Addresses)
				}
			}
		}
	}
}
