package history

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// smallDisk mounts a file system that only this goroutine sees. Its thread ends with the test.
func smallDisk(t *testing.T, bytes int) (dir string) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skip("this test needs a mount namespace: ", err)
	}
	dir = t.TempDir()
	must(0, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	must(0, unix.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprint("size=", bytes)))
	t.Cleanup(func() { must(0, unix.Unmount(dir, unix.MNT_DETACH)) })
	return dir
}

func TestAFloodOnAFullDiskErasesNoQuietTenant(t *testing.T) {
	const size = 4 << 20
	quietKeeps := func(full bool) int {
		dir := smallDisk(t, size)
		s := open(t, filepath.Join(dir, "history"), 1<<18)
		apply(s, 0, 10)
		for v := id.Version(11); v <= 1000; v++ {
			if s.Add(v, []state.Record{{Version: v, At: recordAt(v).At, Tenant: 9, What: strings.Repeat("x", 500)}}); v%40 == 0 {
				s.Flush()
			}
		}
		if full {
			if err := os.WriteFile(filepath.Join(dir, "other"), make([]byte, size), 0o600); !diskFull(err) {
				t.Fatalf("filling the disk gave %v", err)
			}
		}
		s.Prune(began, 0)
		found, _, err := scan(s, Query{Keys: []Key{Tenant(1)}, Through: id.Forever})
		return must(len(found), err)
	}
	if full, roomy := quietKeeps(true), quietKeeps(false); full != roomy || full == 0 {
		t.Errorf("the quiet tenant keeps %d entries on a full disk, and %d on another", full, roomy)
	}
}
