package usage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

func TestKnownClocksThatWereFastBillAVMAfterItsDeletion(t *testing.T) {
	var billed uint64
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.startAll()
		w.run("old")
		for _, fast := range []time.Duration{0, 50 * time.Second, 0} {
			w.fast.Store(int64(fast))
			time.Sleep(20 * time.Second)
		}
		w.change(state.Edit{DeleteVM: &state.VMRef{Name: "old"}})
		deleted := now()
		time.Sleep(2 * time.Minute)
		totals, _ := w.usage(1, Query{Period: Period{deleted + 2, deleted + minute}, TenantName: "acme"})
		billed = totals["old"].Seconds[state.HeldAddresses]
	})
	t.Logf("it is billed for %d s after its deletion", billed)
	known.Issue(t, billed > 0)
}
