package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func TestAHostTakesNoMoreTenantsThanItCanLoad(t *testing.T) {
	f := newFixture(t, 0, "10.0.0.0/16")
	large := model.Size{CPUs: 1 << 14, MemoryMiB: 1 << 24}
	first := f.enrol(large)
	f.join(first)
	for i := range policy.MaxTenants {
		f.tenant = f.newTenant(fmt.Sprint("t", i))
		f.change(createVM("a"))
	}
	f.tenant = f.newTenant("late")
	f.refused(f.edits(createVM("a")), model.CodeNoCapacity, "8000 tenants")
	pinned := createVM("a")
	pinned.CreateVM.Host = first
	f.refused(f.edits(pinned), model.CodeNoCapacity, "8000 tenants")
	f.join(f.enrol(model.Size{CPUs: 1, MemoryMiB: 1 << 10}))
	f.change(createVM("a"))
}
