// Package diskfiletest makes and compares disk files for tests, with QEMU's own tools.
package diskfiletest

import (
	"encoding/binary"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

// Needs skips a test that cannot confine a process, or lacks qemu-img or one of the programs.
func Needs(t testing.TB, programs ...string) {
	t.Helper()
	namespacetest.Needs(t, append(programs, "qemu-img")...)
	if os.Geteuid() != 0 {
		t.Skip("only root can run a process as another user")
	}
}

// Shell runs a script in a folder, and returns its output.
func Shell(t testing.TB, dir, script string) string {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return string(out)
}

// Raw returns a disk with one partition that fills it. Its second quarter is zeros, and the rest compresses by half.
func Raw(seed uint64, size int) []byte {
	disk, random := make([]byte, size), rand.New(rand.NewPCG(seed, 0))
	for i := 512; i < size; i++ {
		if i < size/4 || i >= size/2 {
			disk[i] = byte(1 + random.IntN(16))
		}
	}
	const partition, linux = 446, 0x83
	disk[partition+4] = linux
	binary.LittleEndian.PutUint32(disk[partition+8:], 1)
	binary.LittleEndian.PutUint32(disk[partition+12:], uint32(size/512-1))
	copy(disk, "\xeb\xfe") // boot code that loops for ever
	disk[510], disk[511] = 0x55, 0xaa
	return disk
}
