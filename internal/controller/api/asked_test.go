package api_test

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// askedOften stops a VM on a silent host many times, with another change before each.
func askedOften(t *testing.T) (stops, others []client.Version, waitsForVM func(client.Version) bool) {
	c, acme := withVM(t)
	change := func(edit client.Edit) client.Version {
		return must(acme.Change(t.Context(), []client.Edit{edit}, client.NoWait())).Version
	}
	waitsForVM = func(v client.Version) bool {
		got := send(t, c, c.Access.Token, fmt.Sprintf("GET /v1/tenants/acme/changes/%d?timeout=0", v), "")
		return got.err.Change != nil && len(got.err.Change.PendingVMs) == 1
	}
	c.Set(apitest.Faults{HostsSilent: true})
	for i := range 70 {
		others = append(others, change(client.Edit{CreateGroup: &client.GroupSpec{Name: fmt.Sprint("g", i)}}))
		stops = append(stops, change(client.Edit{StopVM: "a"}))
	}
	return stops, others, waitsForVM
}

func TestAWaitByVersionLeavesOutAVMThatWasAskedBeforeAndAfter(t *testing.T) {
	stops, others, waitsForVM := askedOften(t)
	for i := range stops {
		if !waitsForVM(stops[i]) || waitsForVM(others[i]) {
			t.Errorf("stop %d waits for the VM: %v; the change before it: %v", i, waitsForVM(stops[i]), waitsForVM(others[i]))
		}
	}
}
