package qemu

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
)

// The target takes a second over each write, and refuses those to its first sector.
// The disk is so large that the mirror's bitmap has pages of its own, so a write to it after it is freed ends QEMU at once.
func TestQEMUOutlivesAMirrorThatEndsWhileAWriteIsUnderWay(t *testing.T) {
	needGuest(t)
	const size = 1 << 40
	for name, fails := range map[string]bool{"it is called off": false, "its target fails": true} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			diskfiletest.Shell(t, dir, fmt.Sprint(diskTool, " create -q -f qcow2 disk ", size))
			qemu := exec.Command(emulator, "-machine", "none", "-nodefaults", "-display", "none", "-qmp", "unix:monitor,server=on,wait=off",
				"-drive", "if=none,id=drive,format=qcow2,file=disk,node-name="+diskNode)
			qemu.Dir, qemu.Env, qemu.Stderr = dir, []string{"MALLOC_MMAP_THRESHOLD_=65536"}, os.Stderr
			must(t, qemu.Start())
			t.Cleanup(func() { _, _ = qemu.Process.Kill(), qemu.Wait() })
			talk := func(say func(*qmp) error) error {
				return converseAt(t.Context(), filepath.Join(dir, "monitor"), patience, say)
			}
			until := func(reached func(job) bool) {
				t.Helper()
				eventually(t, func() (bool, any) {
					var j job
					must(t, talk(func(q *qmp) (err error) { j, err = q.mirror(); return err }))
					return reached(j), j
				})
			}
			write := func(q *qmp, offset int) {
				q.do("human-monitor-command", object{"command-line": fmt.Sprintf(`qemu-io drive "aio_write -q %d 4k"`, offset)})
			}
			eventually(t, func() (bool, any) {
				err := talk(func(*qmp) error { return nil })
				return err == nil, err
			})
			must(t, talk(func(q *qmp) error {
				q.do("blockdev-add", object{
					"node-name": targetNode, "driver": "blkdebug", "image": object{"driver": "null-co", "size": size, "latency-ns": 1_000_000_000},
					"inject-error": []object{{"event": "none", "iotype": "write", "sector": 0, "errno": 28}},
				})
				q.startMirror()
				return nil
			}))
			until(func(j job) bool { return j.Status == "ready" })

			must(t, talk(func(q *qmp) error {
				write(q, 1<<20)
				if fails {
					write(q, 0)
				}
				return nil
			}))
			if fails {
				until(func(j job) bool { return strings.Contains(fmt.Sprint(j.failure()), "space") })
			}
			must(t, talk(func(q *qmp) error {
				q.callOffMigration(t.Context())
				return nil
			}))
			until(func(j job) bool { return j == job{} })
		})
	}
}
