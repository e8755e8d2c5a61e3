package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestAHostTakesNoMoreTenantsThanItCanLoad(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/16")
	large := Size{1 << 14, 1 << 24}
	first := f.enrol(large)
	f.join(first)
	for i := range policy.MaxTenants {
		f.tenant = f.newTenant(fmt.Sprint("t", i))
		f.change(createVM("a"))
	}
	f.tenant = f.newTenant("late")
	f.refused(f.edits(createVM("a")), CodeNoCapacity, "8000 tenants")
	pinned := createVM("a")
	pinned.CreateVM.Host = first
	f.refused(f.edits(pinned), CodeNoCapacity, "8000 tenants")
	f.join(f.enrol(Size{1, 1 << 10}))
	f.change(createVM("a"))
}
