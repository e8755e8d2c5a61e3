package qemu

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// smallDisk is a qcow2 file of rawImage's size. Its clusters are the header, the refcount table and block, L1, L2 and data.
func smallDisk(t *testing.T) string {
	const cluster = 512
	file := make([]byte, 6*cluster)
	_, err := binary.Encode(file, binary.BigEndian, qcow2Header{
		Magic: [4]byte([]byte(qcow2Magic)), Version: 2, ClusterBits: 9, Size: uint64(len(rawImage)),
		RefcountTableOffset: cluster, RefcountTableClusters: 1, L1Offset: 3 * cluster, L1Entries: 1,
	})
	must(t, err)
	for _, table := range []uint64{1, 3, 4} {
		binary.BigEndian.PutUint64(file[table*cluster:], (table+1)*cluster)
	}
	return string(file)
}

func needTools(t *testing.T) {
	if imagePath == "" {
		t.Skip("it needs QEMU's tools: run make test-qemu")
	}
	t.Parallel()
}

func TestEveryCutOfAQcow2FileIsSeen(t *testing.T) {
	needTools(t)
	raw, content := filepath.Join(t.TempDir(), "raw"), make([]byte, 1<<20+3*sectorBytes)
	random := rand.New(rand.NewPCG(1, 1))
	for i := range content {
		content[i] = byte(1 + random.IntN(16))
	}
	must(t, os.WriteFile(raw, content, 0o600))
	for _, options := range []string{"", "-c", "-o compat=0.10", "-o cluster_size=512", "-c -o cluster_size=4k", "-o extended_l2=on", "-o preallocation=metadata"} {
		path := filepath.Join(t.TempDir(), "image")
		must(t, exec.Command(diskTool, append(strings.Fields("convert -O qcow2 "+options), raw, path)...).Run())
		if err := checkQcow2(path); err != nil {
			t.Fatalf("%q: the whole file %v", options, err)
		}
		info, err := os.Stat(path)
		must(t, err)
		for n, lost := (info.Size()-1)/sectorBytes*sectorBytes, false; n >= 0; n -= sectorBytes {
			must(t, os.Truncate(path, n))
			err := checkQcow2(path)
			lost = lost || exec.Command(diskTool, "compare", raw, path).Run() != nil
			if lost && !errors.Is(err, errCutShort) {
				t.Fatalf("%q: %d of %d bytes gave %v", options, n, info.Size(), err)
			}
		}
	}
}

// qemu-io has QEMU's own driver.
func TestADiskWhoseWriterWasKilledIsWhole(t *testing.T) {
	needTools(t)
	path, random := filepath.Join(t.TempDir(), diskFile), rand.New(rand.NewPCG(1, 1))
	for round := range 60 {
		if round%4 == 0 {
			must(t, exec.Command(diskTool, "create", "-q", "-f", "qcow2", path, "8G").Run())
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
		eventually(t, func() (bool, any) { now, err := os.Stat(path); return err == nil && now.Size() > before.Size(), err })
		time.Sleep(time.Duration(random.IntN(20_000)) * time.Microsecond)
		_, _ = writer.Process.Kill(), writer.Wait()
		if err := checkQcow2(path); err != nil {
			t.Fatalf("in round %d the disk %v", round, err)
		}
	}
}
