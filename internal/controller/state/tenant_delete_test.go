package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
)

// The applier takes one command at a time, so every revocation waits for all the VMs that this one handles.
func TestKnownDeletingATenantHandlesAllItsVMsInOneCommand(t *testing.T) {
	f := newFixture(t, 400, "10.0.0.0/19")
	for _, name := range "abcdef" {
		f.change(createVMs(string(name), 1000))
		f.clear(f.tenant)
	}
	before := f.vms.Len()
	f.must(Command{DeleteTenant: &DeleteTenant{Tenant: f.tenant}})
	known.Issue(t, before-f.vms.Len() > MaxEdits)
}

func BenchmarkDeleteTheLargestTenant(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		f := withLargestTenant(b)
		b.StartTimer()
		f.must(Command{DeleteTenant: &DeleteTenant{Tenant: f.tenant}})
	}
}
