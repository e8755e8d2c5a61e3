package diskfile

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
)

func TestAFlattenedDiskIsWhatQEMUReads(t *testing.T) {
	geometries := []string{"", "-o compat=0.10", "-o cluster_size=512", "-o cluster_size=2M", "-o extended_l2=on", "-o compression_type=zstd"}
	for seed := range 3 * len(geometries) {
		image, disk := geometries[seed%len(geometries)]+[]string{"", " -c", ""}[seed/len(geometries)], geometries[(seed+seed/len(geometries))%len(geometries)]
		t.Run(image+" under "+disk, func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			size := []int{testSize, testSize - 3*sectorBytes, 3<<30 + sectorBytes}[random.IntN(3)]
			var writes strings.Builder
			for range 40 {
				verb := []string{"write -q -P 7", "write -q -P 9", "write -q -z", "discard -q"}[random.IntN(4)]
				n := sectorBytes << random.IntN(10)
				within := []int{min(size, testSize), size}[random.IntN(2)]
				fmt.Fprintf(&writes, " -c '%s %d %d'", verb, random.IntN(within-n)&^(n-1), n)
			}
			// The disk is written with its image beneath, and then loses the name, as a guest's never has one.
			dir, _ := made(t, fmt.Sprintf(`to qcow2 %s disk.raw image; qemu-img create -q -f qcow2 %s -b image -F qcow2 chained %d
				qemu-io -t unsafe -d unmap %s chained; cp chained out; qemu-img rebase -u -b "" out`, image, disk, size, &writes))
			open := func(name string) *os.File {
				file, err := os.OpenFile(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE, 0o600)
				must(t, err)
				t.Cleanup(func() { file.Close() })
				return file
			}
			diskfiletest.Shell(t, dir, "ln chained on-raw")
			for same, below := range map[string]*os.File{"chained": open("image"), "on-raw": open("disk.raw"), "out": nil} {
				flat, err := Flatten(open("out"), below, 0)
				must(t, err)
				n, err := flat.WriteTo(open(same + ".flat"))
				if err != nil || n != flat.Length() {
					t.Fatalf("wrote %d of %d bytes: %v", n, flat.Length(), err)
				}
				diskfiletest.Shell(t, dir, fmt.Sprintf("qemu-img check %s.flat; qemu-img compare %[1]s %[1]s.flat", same))
			}
		})
	}
}

// An export that has begun can no longer say why it fails.
func TestAFileThatIsCutShortIsRefusedBeforeItIsFlattened(t *testing.T) {
	dir, _ := made(t, "qemu-img create -q -f qcow2 out 8M; qemu-io -c 'write -q -P 7 0 8M' out; truncate -s 4M out")
	disk, err := os.Open(filepath.Join(dir, "out"))
	must(t, err)
	defer disk.Close()
	if _, err := Flatten(disk, nil, 0); !errors.Is(err, ErrCutShort) {
		t.Errorf("got %v", err)
	}
}

// Past 2 GiB of data, a file needs a second block of refcounts.
func TestALargeDiskIsFlattened(t *testing.T) {
	dir, _ := made(t, "qemu-img create -q -f qcow2 -o preallocation=metadata large 2100M; : >out")
	disk, err := os.Open(filepath.Join(dir, "large"))
	must(t, err)
	defer disk.Close()
	flat, err := Flatten(disk, nil, 0)
	must(t, err)
	to, err := os.Create(filepath.Join(dir, "flat"))
	must(t, err)
	defer to.Close()
	w := newClusterWriter(to)
	flat.writeTables(w)
	must(t, w.out.Flush())
	must(t, to.Truncate(flat.Length()))
	if said := diskfiletest.Shell(t, dir, "qemu-img check flat"); flat.refcountBlocks != 2 || !strings.Contains(said, "100.00% allocated") {
		t.Errorf("with %d blocks of refcounts: %s", flat.refcountBlocks, said)
	}
}
