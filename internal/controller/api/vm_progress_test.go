package api_test

import (
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestAVMSaysWhetherItHasRunAndHasItsSize(t *testing.T) {
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	after := func(notYetRun, resizePending bool, edits ...client.Edit) {
		t.Helper()
		if edits != nil {
			must(acme.Change(t.Context(), edits, client.NoWait()))
		}
		if v := must(acme.VM(t.Context(), "a")); v.NotYetRun != notYetRun || v.ResizePending != resizePending {
			t.Errorf("the VM is %+v", v)
		}
	}
	after(true, false, client.Edit{CreateVM: &client.VMSpec{Name: "a"}}, client.Edit{StopVM: "a"})
	after(false, false, client.Edit{StartVM: "a"})
	for _, cpus := range []int{3, 2} {
		c.Set(apitest.Faults{HostsSilent: true})
		after(false, true, client.Edit{UpdateVM: &client.UpdateVM{VM: "a", VMPatch: client.VMPatch{CPUs: cpus}}})
		c.Set(apitest.Faults{})
		after(false, false)
	}
}
