package main

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

func TestKnownRenamedBlocksAreLiftedAndThenRefused(t *testing.T) {
	w := newWorkspace(t)
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(2)}))
	w.apply(blocksOf("192.0.2.1"))
	w.block(client.RoleTenant, "192.0.2.9")
	w.fails("apply", strings.Replace(blocksOf("192.0.2.1", "192.0.2.2"), `"b"`, `"renamed"`, 1))
	known.Issue(t, len(must(client.All(w.Blocks(t.Context(), client.BlockFilter{})))) < 2)
}

func TestKnownAReplacedVMStaysBesideAVMThatHasNeverRun(t *testing.T) {
	w, old := withGuest(t, new(atomic.Bool))
	must(w.Change(t.Context(), []client.Edit{{CreateVM: &client.VMSpec{Name: "spare"}}, {StopVM: "spare"}}))
	w.tofu("taint", "palisade_vm.a")
	w.apply(vmCalled("a", "b", createFirst))
	_, err := w.VM(t.Context(), old)
	known.Issue(t, err == nil)
}
