package qemu

import (
	"strings"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// ofEachAge runs a test on a guest that this release has started, and on one that it has renewed.
func ofEachAge(t *testing.T, store func(*testing.T) string, script string, test func(*host, vm.Spec)) {
	t.Run("new", func(t *testing.T) {
		spec := specOf(0x6c, needGuest(t), script)
		h := hostIn(t, store(t))
		must(t, h.Start(t.Context(), spec))
		test(h, spec)
	})
	t.Run("renewed", func(t *testing.T) {
		h, spec, _ := startOlderGuest(t, needGuest(t), store(t), script)
		h.awaitRenewed(spec)
		test(h, spec)
	})
}

func TestAStoreThatIsOverItsQuotaPausesAGuest(t *testing.T) {
	const script = "while dd if=/dev/urandom of=/disk/data bs=4096 count=1 conv=fsync 2>/dev/null; do echo written; sleep 0.2; done; echo a write has failed"
	ofEachAge(t, (*testing.T).TempDir, script, pausesOverQuota)
}

// QEMU's own fault injector stands in for a file system with a quota, since few kernels can mount one with no other tools.
func pausesOverQuota(h *host, spec vm.Spec) {
	t := h.t
	h.awaitConsole(spec.ID, "written")
	g := h.find(spec.ID)
	must(t, g.talk(t.Context(), func(q *qmp) error {
		q.do("blockdev-add", object{"node-name": "quota", "driver": "raw", "file": object{
			"driver": "blkdebug", "image": diskNode, "inject-error": []object{{"event": "write_aio", "iotype": "write", "errno": int(syscall.EDQUOT)}},
		}})
		q.replug(diskNode, "quota")
		return nil
	}))
	failed := func() bool { return strings.Contains(h.awaitConsole(spec.ID, ""), "a write has failed") }
	eventually(t, func() (bool, any) { return h.List()[0].Reason == vm.WritesFail.String() || failed(), h.List() })
	before := strings.Count(h.awaitConsole(spec.ID, ""), "written")
	must(t, g.talk(t.Context(), func(q *qmp) error { q.replug("quota", diskNode); return nil }))
	eventually(t, func() (bool, any) {
		return failed() || strings.Count(h.awaitConsole(spec.ID, ""), "written") > before+1, h.List()
	})
	h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Running})
	if failed() {
		t.Fatal("the guest got an I/O error")
	}
}
