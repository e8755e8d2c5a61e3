package diskfile

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
)

func TestEveryCutOfAQcow2FileIsSeen(t *testing.T) {
	diskfiletest.Needs(t, "qemu-img", "qemu-io")
	t.Parallel()
	raw, content := filepath.Join(t.TempDir(), "raw"), make([]byte, 1<<20+3*sectorBytes)
	random := rand.New(rand.NewPCG(1, 1))
	for i := range content {
		content[i] = byte(1 + random.IntN(16))
	}
	must(t, os.WriteFile(raw, content, 0o600))
	for _, options := range []string{"", "-c", "-o compat=0.10", "-o cluster_size=512", "-c -o cluster_size=4k", "-o extended_l2=on", "-o preallocation=metadata"} {
		path := filepath.Join(t.TempDir(), "image")
		must(t, exec.Command("qemu-img", append(strings.Fields("convert -O qcow2 "+options), raw, path)...).Run())
		if _, err := Check(path); err != nil {
			t.Fatalf("%q: the whole file %v", options, err)
		}
		info, err := os.Stat(path)
		must(t, err)
		for n, lost := (info.Size()-1)/sectorBytes*sectorBytes, false; n >= 0; n -= sectorBytes {
			must(t, os.Truncate(path, n))
			_, err := Check(path)
			lost = lost || exec.Command("qemu-img", "compare", raw, path).Run() != nil
			if lost && !errors.Is(err, ErrCutShort) {
				t.Fatalf("%q: %d of %d bytes gave %v", options, n, info.Size(), err)
			}
		}
	}
}

// qemu-io has QEMU's own driver.
func TestADiskWhoseWriterWasKilledIsWhole(t *testing.T) {
	diskfiletest.Needs(t, "qemu-img", "qemu-io")
	t.Parallel()
	path, random := filepath.Join(t.TempDir(), "disk.qcow2"), rand.New(rand.NewPCG(1, 1))
	for round := range 60 {
		if round%4 == 0 {
			must(t, exec.Command("qemu-img", "create", "-q", "-f", "qcow2", path, "8G").Run())
		}
		var script bytes.Buffer
		for range 2000 {
			verb := []string{"aio_write -q", "aio_write -q", "aio_write -q", "aio_write -q -z", "write -q -f", "discard -q"}[random.IntN(6)]
			fmt.Fprintln(&script, verb, random.Int64N(16)<<29+random.Int64N(4096)<<12, 512<<random.IntN(10))
		}
		before, err := os.Stat(path)
		must(t, err)
		writer := exec.Command("qemu-io", "-t", "writeback", "-d", "unmap", path)
		writer.Stdin = &script
		must(t, writer.Start())
		for now := before; now.Size() <= before.Size(); time.Sleep(time.Millisecond) {
			now, err = os.Stat(path)
			must(t, err)
		}
		time.Sleep(time.Duration(random.IntN(20_000)) * time.Microsecond)
		_, _ = writer.Process.Kill(), writer.Wait()
		if _, err := Check(path); err != nil {
			t.Fatalf("in round %d the disk %v", round, err)
		}
	}
}
