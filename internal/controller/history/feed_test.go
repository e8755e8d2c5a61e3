package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Subscribers come, go and dawdle, while records are added and snapshots skip versions.
func TestASubscriptionHasExactlyTheRecordsThatItClaims(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			s := &Store{}
			s.flushing.Store(true) // It has no files.
			var subs [4]*Subscription
			var reached [len(subs)]id.Version
			owners := []id.Tenant{0} // by version, with zero for one that was skipped
			heavy, overflowed := make([]model.VMEvent, 20_000), false
			for range 2000 {
				i, next := r.IntN(len(subs)), id.Version(len(owners))
				switch step := r.IntN(100); {
				case step < 60:
					owners = append(owners, id.Tenant(1+r.IntN(3)))
					s.Add(next, []model.Record{{Version: next, Tenant: owners[next], VMEvents: heavy[:r.IntN(len(heavy))]}})
				case step == 60 && seed%2 == 0:
					owners = append(owners, 0, 0)
					s.Loaded(next + 1)
				case step < 85:
					time.Sleep(roundGap / 2)
				case subs[i] == nil:
					subs[i], reached[i] = s.Subscribe([]id.Tenant{1, 1, 2, AnyTenant}[i]), 0
				case step < 88:
					subs[i].Close()
					subs[i] = nil
				default:
					u := subs[i].Take()
					var got, want []id.Version
					for _, b := range u.Batches {
						for _, record := range b.Records {
							got = append(got, record.Version)
						}
					}
					for v := u.After + 1; v <= u.Through; v++ {
						if owners[v] == subs[i].tenant || subs[i].tenant == AnyTenant || owners[v] == 0 {
							want = append(want, v)
						}
					}
					if !slices.Equal(got, want) || u.After < reached[i] {
						t.Fatalf("seed %d: from %d to %d it has %v, and not %v", seed, u.After, u.Through, got, want)
					}
					overflowed, reached[i] = overflowed || reached[i] != 0 && u.After > reached[i], u.Through
				}
			}
			for _, sub := range subs {
				if sub != nil {
					sub.Close()
				}
			}
			time.Sleep(3 * roundGap)
			if !overflowed || s.feed.wanted {
				t.Errorf("seed %d: whether one overflowed is %v, and whether the feed still runs is %v", seed, overflowed, s.feed.wanted)
			}
		})
	}
}

func TestOnlyAGapThatMayBeFilledIsNotGivenUp(t *testing.T) {
	var s Store
	s.summary.Store(&summary{pruned: 10})
	s.sought.Store(&[]Gap{{After: 10, Through: 20}})
	for gap, want := range map[Gap]bool{{Through: 10}: true, {Through: 20}: true, {After: 30, Through: 40}: false, {After: 30, Through: 40, thinned: true}: true} {
		if s.GaveUp(gap) != want {
			t.Errorf("whether %+v is given up is not %v", gap, want)
		}
	}
}
