package state

import (
	"fmt"
	"testing"
)

// floodDated is flood for a client that dates its writes.
func (f *fixture) floodDated(actor TokenID, n int) {
	for range n {
		now := f.ledger.Version()
		f.Apply(&Command{Actor: actor, IdempotencyKey: fmt.Sprint(now), SentAfter: &now, Settle: &Settle{Refusal: refuse(CodeInvalid, "", "no")}})
	}
}

func (f *fixture) tickKeys(n int) {
	for range n {
		f.wait(TickEvery)
		for range 2 { // the second comes too soon to count
			f.must(Command{SetClock: &SetClock{After: f.clock.Set}})
		}
	}
}

func TestAnUndatedKeyIsKeptForADayWhateverTheLoad(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	token := f.tenantToken(f.tenant)
	evict := func() {
		f.State = reload(t, f.State)
		f.receipts.recent.least, f.receipts.recent.most, f.receipts.share, f.receipts.budget = 300, 300, 50_000, 100_000
		f.floodDated(token, 5000)
	}
	create := f.keyed(token, "create", createVM(""))
	first := f.Apply(create)
	f.tickKeys(keyTicksKept - 1)
	evict()
	again := f.Apply(create)
	equal(t, "the retry's answer", fmt.Sprint(again.Replayed, again.Version, again.VMs), fmt.Sprint(true, first.Version, first.VMs))

	f.tickKeys(1)
	evict()
	equal(t, "it is then a replay", f.Apply(create).Replayed, false)
	equal(t, "a day has passed on a fast clock", (keyTicksKept-1)*TickEvery.Hours()/1.02 >= 24, true)
}

func TestATenantWithNoRoomForUndatedKeysIsToldToDateThem(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.receipts.undated.room = undatedRoom{pool: 400, forTenant: 2}
	greedy, quiet := f.tenantToken(f.tenant), f.tenantToken(f.newTenant("quiet"))
	f.flood(greedy, 1000, "no")
	equal(t, "keys kept", f.receipts.undated.spare, 100)

	create := f.keyed(greedy, "create", createVM(""))
	equal(t, "a further key", f.Apply(create).Err.Code, CodeOutdated)
	create.SentAfter = new(f.ledger.Version())
	equal(t, "the same with a date", f.Apply(create).Err, nil)
	equal(t, "a neighbour's key", f.Apply(&Command{Actor: quiet, IdempotencyKey: "k", Settle: &Settle{Version: 1}}).Err, nil)
}
