package qemu

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
)

// bareQEMU has a drive and no guest. The function that it returns waits for the mirror to reach a state.
func bareQEMU(t *testing.T, dir, file string, more ...string) (asker, func(reached func(job) bool)) {
	qemu := exec.Command(emulator, "-machine", "none", "-nodefaults", "-display", "none", "-qmp", "unix:monitor,server=on,wait=off",
		"-drive", "if=none,id=drive,format=qcow2,node-name="+diskNode+","+file)
	qemu.Args = append(qemu.Args, more...)
	qemu.Dir, qemu.Env, qemu.Stderr = dir, []string{"MALLOC_MMAP_THRESHOLD_=65536"}, os.Stderr
	must(t, qemu.Start())
	t.Cleanup(func() { _, _ = qemu.Process.Kill(), qemu.Wait() })
	talk := func(ctx context.Context, say func(*qmp) error) error {
		return converseAt(ctx, filepath.Join(dir, "monitor"), patience, say)
	}
	eventually(t, func() (bool, any) {
		err := talk(t.Context(), func(*qmp) error { return nil })
		return err == nil, err
	})
	return talk, func(reached func(job) bool) {
		t.Helper()
		eventually(t, func() (bool, any) {
			var j job
			must(t, talk(t.Context(), func(q *qmp) (err error) { j, err = q.mirror(); return err }))
			return reached(j), j
		})
	}
}

func startWrite(q *qmp, offset int) {
	q.do("human-monitor-command", object{"command-line": fmt.Sprintf(`qemu-io drive "aio_write -q %d 4k"`, offset)})
}

// The target takes a second over each write, and refuses those to its first sector.
// The disk is so large that the mirror's bitmap has pages of its own, so a write to it after it is freed ends QEMU at once.
func TestQEMUOutlivesAMirrorThatEndsWhileAWriteIsUnderWay(t *testing.T) {
	needGuest(t)
	const size = 1 << 40
	for name, fails := range map[string]bool{"it is called off": false, "its target fails": true} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			diskfiletest.Shell(t, dir, fmt.Sprint(diskTool, " create -q -f qcow2 disk ", size))
			talk, until := bareQEMU(t, dir, "file=disk")
			must(t, talk(t.Context(), func(q *qmp) error {
				q.do("blockdev-add", object{
					"node-name": targetNode, "driver": "blkdebug", "image": object{"driver": "null-co", "size": size, "latency-ns": 1_000_000_000},
					"inject-error": []object{{"event": "none", "iotype": "write", "sector": 0, "errno": 28}},
				})
				q.startMirror(writeBlocking)
				return nil
			}))
			until(func(j job) bool { return j.Status == "ready" })

			must(t, talk(t.Context(), func(q *qmp) error {
				startWrite(q, 1<<20)
				if fails {
					startWrite(q, 0)
				}
				return nil
			}))
			if fails {
				until(func(j job) bool { return strings.Contains(fmt.Sprint(j.failure()), "space") })
			}
			must(t, talk(t.Context(), func(q *qmp) error {
				q.callOffMigration(t.Context())
				return nil
			}))
			until(func(j job) bool { return j == job{} })
		})
	}
}

// The disk has six tables, which are slow to read. The last is unreadable. A mirror that meets it while a write is under way ends QEMU.
func TestQEMUOutlivesAMirrorOfADiskWithAnUnreadableTable(t *testing.T) {
	needGuest(t)
	const size, tables, perTable = 1 << 40, 6, 512 << 20
	dir := t.TempDir()
	diskfiletest.Shell(t, dir, fmt.Sprint(diskTool, " create -q -f qcow2 disk ", size))
	for i := range tables {
		diskfiletest.Shell(t, dir, fmt.Sprintf("qemu-io -c 'write -q %d 64k' disk", i*perTable))
	}
	disk, err := os.ReadFile(filepath.Join(dir, "disk"))
	must(t, err)
	last := binary.BigEndian.Uint64(disk[binary.BigEndian.Uint64(disk[40:])+8*(tables-1):]) &^ (1 << 63)
	talk, until := bareQEMU(t, dir, fmt.Sprintf("file.driver=blkdebug,file.inject-error.0.event=l2_load,file.inject-error.0.sector=%d,"+
		"file.image.driver=throttle,file.image.throttle-group=slow,file.image.file.filename=disk", last/512), "-object", "throttle-group,id=slow,x-iops-read=40")

	err = talk.readTables(t.Context())
	if err == nil {
		must(t, talk(t.Context(), func(q *qmp) error {
			q.do("blockdev-add", object{"node-name": targetNode, "driver": "null-co", "size": size, "latency-ns": 2_000_000_000})
			q.startMirror(writeBlocking)
			return nil
		}))
		written := 0
		until(func(j job) bool {
			must(t, talk(t.Context(), func(q *qmp) error { startWrite(q, written); return nil }))
			written += 64 << 10
			return j.Status == "concluded"
		})
	}
	if !strings.Contains(fmt.Sprint(err), "tables") {
		t.Errorf("the move fails with %v", err)
	}
	must(t, talk(t.Context(), func(q *qmp) error {
		q.callOffMigration(t.Context())
		return nil
	}))
	until(func(j job) bool { return j == job{} })
}
