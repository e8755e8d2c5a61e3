package state

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// The range lies over the pool, and goes together with its VM. Only the ledger then knows that the address was not the pool's.
func TestAnAddressOfARangeReturnsToNoPoolAfterALoadOrARestore(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"a load":    func(f *fixture) { f.Live = reload(f.t, f.Live) },
		"a restore": func(f *fixture) { f.restoreClosed(); f.rejoin() },
	} {
		f, network := newFixture(t, 2, "10.0.0.0/29"), prefix("10.0.0.0/24")
		f.change(createVMs("pooled", 2))
		taken, free := f.vm("pooled-2").Addr, slices.Collect(f.FreeAddrs())
		f.tenant = f.newTenant("ranged")
		f.change(change.Edit{AddRange: &network}, change.Edit{CreateVM: &change.CreateVM{Name: "twin", Addr: taken}})
		f.clear(f.tenant)
		f.change(change.Edit{RemoveRange: &network}, deleteVM("twin"))
		interrupt(f)
		f.clear(f.tenant)
		alike(t, "the free addresses after "+name, slices.Collect(f.FreeAddrs()), free)
		checkIndexes(t, f.Live)
	}
}

func TestARangeWaitsUntilHostsHaveClearedAPoolsAddressInIt(t *testing.T) {
	f, network := newFixture(t, 2, "10.0.0.0/29"), prefix("10.0.0.0/24")
	f.change(createVM("old"))
	f.refused(f.edits(deleteVM("old"), change.Edit{AddRange: &network}), model.CodeConflict, "from a pool")
	f.change(deleteVM("old"))
	f.Live = reload(t, f.Live)
	f.refused(f.edits(change.Edit{AddRange: &network}), model.CodeInUse, "have yet to clear")
	f.clear(f.tenant)
	f.change(change.Edit{AddRange: &network})
}

func TestARangeIsJudgedByTheVMsBeyondTheOthers(t *testing.T) {
	f := newFixture(t, 2, "10.0.1.0/29")
	low, high, both, wider := prefix("10.0.0.0/25"), prefix("10.0.0.128/25"), prefix("10.0.0.0/24"), prefix("10.0.0.0/23")
	f.change(createVM("pooled"))
	f.change(change.Edit{AddRange: &both}, createVM("first"), change.Edit{CreateVM: &change.CreateVM{Name: "last", Addr: high.Addr + 1}})
	f.refused(f.edits(change.Edit{RemoveRange: &both}, change.Edit{AddRange: &wider}), model.CodeConflict, "VM pooled")
	f.refused(f.edits(change.Edit{RemoveRange: &both}, change.Edit{AddRange: &low}), model.CodeInUse, "VM last")
	f.refused(f.edits(change.Edit{RemoveRange: &both}, change.Edit{AddRange: &high}), model.CodeInUse, "VM first")
	f.change(change.Edit{RemoveRange: &both}, change.Edit{AddRange: &low}, change.Edit{AddRange: &high})
}
