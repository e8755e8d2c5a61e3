package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
)

// floodDated is flood for a client that dates its writes.
func (f *fixture) floodDated(actor model.TokenID, n int) {
	for range n {
		now := f.Ledger().Version()
		f.Apply(&apply.Command{Actor: actor, IdempotencyKey: fmt.Sprint(now), SentAfter: &now, Settle: &apply.Settle{Refusal: model.Refuse(model.CodeInvalid, "", "no")}})
	}
}

func (f *fixture) tickKeys(n int) {
	for range n {
		f.wait(model.TickEvery)
		for range 2 { // the second comes too soon to count
			f.must(apply.Command{SetClock: &apply.SetClock{After: f.txn.Settings().Clock.Set}})
		}
	}
}

func TestAnUndatedKeyIsKeptForADayWhateverTheLoad(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	token := f.tenantToken(f.tenant)
	evict := func() {
		f.Live = reload(t, f.Live)
		f.txn.Receipts().Recent.Least, f.txn.Receipts().Recent.Most, f.txn.Receipts().Share, f.txn.Receipts().Budget = 300, 300, 50_000, 100_000
		f.floodDated(token, 5000)
	}
	create := f.keyed(token, "create", createVM(""))
	first := f.Apply(create)
	f.tickKeys(model.KeyTicksKept - 1)
	evict()
	again := f.Apply(create)
	equal(t, "the retry's answer", fmt.Sprint(again.Replayed, again.Version, again.VMs), fmt.Sprint(true, first.Version, first.VMs))

	f.tickKeys(1)
	evict()
	equal(t, "it is then a replay", f.Apply(create).Replayed, false)
	equal(t, "a day has passed on a fast clock", (model.KeyTicksKept-1)*model.TickEvery.Hours()/1.02 >= 24, true)
}

func TestATenantWithNoRoomForUndatedKeysIsToldToDateThem(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.txn.Receipts().Undated.Room = receipt.UndatedRoom{Pool: 400, ForTenant: 2}
	greedy, quiet := f.tenantToken(f.tenant), f.tenantToken(f.newTenant("quiet"))
	f.flood(greedy, 1000, "no")
	equal(t, "keys kept", f.txn.Receipts().Undated.Spare, 100)

	create := f.keyed(greedy, "create", createVM(""))
	equal(t, "a further key", f.Apply(create).Err.Code, model.CodeOutdated)
	create.SentAfter = new(f.Ledger().Version())
	equal(t, "the same with a date", f.Apply(create).Err, nil)
	equal(t, "a neighbour's key", f.Apply(&apply.Command{Actor: quiet, IdempotencyKey: "k", Settle: &apply.Settle{Version: 1}}).Err, nil)
}
