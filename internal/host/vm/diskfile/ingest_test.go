package diskfile

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const testSize = 3 << 20

var roomy = Options{MaxSize: 1 << 30, Reserve: func(int64) error { return nil }}

// made returns a folder with the file disk.raw, and the file out that a script has made of it.
func made(t *testing.T, script string) (dir string, out []byte) {
	diskfiletest.Needs(t, "xz", "zstd", "bzip2", "python3")
	t.Parallel()
	dir = t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "disk.raw"), diskfiletest.Raw(1, testSize), 0o600))
	diskfiletest.Shell(t, dir, `to() { qemu-img convert -f raw -O "$@"; }; `+script)
	out, err := os.ReadFile(filepath.Join(dir, "out"))
	must(t, err)
	return dir, out
}

// refusal returns why a stream was not taken, and checks that nothing of it is left.
func refusal(t *testing.T, from io.Reader, o Options) error {
	t.Helper()
	dir := t.TempDir()
	_, err := Ingest(t.Context(), from, filepath.Join(dir, "result"), o)
	if err == nil {
		t.Fatal("the file was taken")
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("%v, and left %v", err, left)
	}
	return err
}

var publishedForms = map[string]string{
	"raw":              "cp disk.raw out",
	"qcow2":            "to qcow2 disk.raw out",
	"compressed qcow2": "to qcow2 -c -o compression_type=zstd disk.raw out",
	"qcow2.xz":         "to qcow2 disk.raw q; xz -9 <q >out",
	"raw.gz":           "gzip <disk.raw >out",
	"raw.zst":          "zstd --long <disk.raw >out",
	"img.bz2":          "bzip2 <disk.raw >out",
	"sparse tar.xz":    "fallocate -d disk.raw; tar -cSJf out disk.raw",
	"zip":              "echo hello >README; python3 -m zipfile -c out README disk.raw",
	"ova":              "to vmdk -o subformat=streamOptimized disk.raw d.vmdk; echo '<Envelope/>' >d.ovf; tar -b1 -cf - d.ovf d.vmdk | head -c -1024 >out",
	"vmdk":             "to vmdk disk.raw out",
	"streamed vmdk":    "to vmdk -o subformat=streamOptimized disk.raw out",
	"vhd":              "to vpc -o force_size=on disk.raw out",
	"fixed vhd":        "to vpc -o subformat=fixed,force_size=on disk.raw out",
	"vhdx":             "to vhdx -o block_size=1M disk.raw out",
	"vdi":              "to vdi disk.raw out",
}

// A cut may go unnoticed only if it takes nothing of the disk.
func TestEachPublishedFormGivesTheSameBytesOrIsRefusedAsCut(t *testing.T) {
	for name, script := range publishedForms {
		t.Run(name, func(t *testing.T) {
			dir, file := made(t, script)
			keeping := roomy
			keeping.KeepQcow2 = name == "compressed qcow2"
			for _, cut := range []int{0, 1, 500, 512, 4096, 70_000, len(file) / 3 &^ 511, len(file) / 2, len(file) - 600} {
				disk, err := Ingest(t.Context(), bytes.NewReader(file[:len(file)-cut]), filepath.Join(dir, "result"), keeping)
				if _, refused := errors.AsType[RefusedError](err); cut > 0 && refused && strings.Contains(err.Error(), "cut short") {
					continue
				}
				if err != nil || disk.Size != testSize {
					t.Fatalf("without its last %d bytes it gave a disk of %d: %v", cut, disk.Size, err)
				}
				diskfiletest.Shell(t, dir, fmt.Sprintf(": without %d; qemu-img compare -f raw -F qcow2 disk.raw result; qemu-img check result", cut))
			}
		})
	}
}

func TestOtherFormsAreRefusedByName(t *testing.T) {
	for _, c := range []struct{ want, script string }{
		{"names another", "qemu-img create -q -f qcow2 -u -b $PWD/disk.raw -F raw out 3M"},
		{"names another", "qemu-img create -q -f qcow2 -u -b $PWD/disk.raw -F raw q 3M; gzip <q >out"},
		{"names another", "qemu-img create -q -f qcow2 -o data_file=$PWD/data out 3M"},
		{"names another", "to vmdk disk.raw parent; qemu-img create -q -f vmdk -b $PWD/parent -F vmdk out"},
		{"VMDK descriptor", "to vmdk -o subformat=monolithicFlat disk.raw out"},
		{"one extent", "to vmdk -o subformat=twoGbMaxExtentSparse disk.raw d.vmdk; mv d-s001.vmdk out"},
		{"partitions need", "truncate -s 2M disk.raw; to vdi disk.raw out"},
		{"encrypted", "qemu-img create -q --object secret,id=s,data=x -f qcow2 -o encrypt.format=aes,encrypt.key-secret=s out 3M"},
		{"old qcow format", "to qcow disk.raw out"},
		{"QED", "to qed disk.raw out"},
		{"7-Zip", `printf '7z\274\257\047\034' >out`},
		{"web page", "echo '<!DOCTYPE html>' >out"},
		{"ISO image", "truncate -s 32769 out; echo CD001 >>out"},
		{"empty", ": >out"},
		{"boot sector", "tail -c 1M disk.raw >out"},
		{"no disk in it", "echo >notes; tar -cf out notes"},
		{"no disk in it", "ln -s disk.raw link.raw; tar -cf out link.raw"},
		{"several disks", "cp disk.raw second.img; tar -cf out disk.raw second.img"},
		{"times over", "gzip <disk.raw | gzip | gzip | gzip | gzip >out"},
		{"gzip data cannot be unpacked", "tar -czf out disk.raw; printf oops | dd of=out bs=1 seek=$(($(stat -c%s out) - 8)) conv=notrunc"},
		{"holds a disk of 2GiB", "qemu-img create -q -f qcow2 out 2G"},
		{"holds a disk of 2GiB", "qemu-img create -q -f vdi out 2G"},
	} {
		t.Run(c.want, func(t *testing.T) {
			_, file := made(t, c.script)
			err := refusal(t, bytes.NewReader(file), roomy)
			if _, refused := errors.AsType[RefusedError](err); !refused || !strings.Contains(err.Error(), c.want) {
				t.Errorf("%s: got %v", c.script, err)
			}
		})
	}
}

func TestHeadersThatQEMUWouldFollowOrMisreadAreRefused(t *testing.T) {
	for script, edit := range map[string]func([]byte){
		"to vmdk disk.raw out": func(file []byte) { binary.LittleEndian.PutUint64(file[12:], 0) },
		"to vpc disk.raw out":  func(file []byte) { binary.BigEndian.PutUint32(file[len(file)-sectorBytes+60:], 4) },
	} {
		t.Run(script, func(t *testing.T) {
			_, file := made(t, script)
			edit(file)
			if err := refusal(t, bytes.NewReader(file), roomy); err.Error() != errNamesFile.Error() {
				t.Error(err)
			}
		})
	}
}

// Azure and VirtualBox round the geometry down, and QEMU 7.2 knows neither.
func TestAVHDHasTheSizeInItsFooterWhoeverMadeIt(t *testing.T) {
	for kind, creator := range map[string]string{"fixed": "wa\x00\x00", "dynamic": "vbox"} {
		t.Run(kind, func(t *testing.T) {
			dir, file := made(t, "to vpc -o force_size=on,subformat="+kind+" disk.raw out")
			for _, footer := range [][]byte{file[:sectorBytes], file[len(file)-sectorBytes:]} {
				if !vhdSignature.in(footer) {
					continue
				}
				const creatorAt, geometryAt, checksumAt, heads, sectors = 28, 56, 64, 4, 17
				copy(footer[creatorAt:], creator)
				copy(footer[geometryAt:], []byte{0, testSize / sectorBytes / heads / sectors, heads, sectors})
				clear(footer[checksumAt:][:4])
				var sum uint32
				for _, b := range footer {
					sum += uint32(b)
				}
				binary.BigEndian.PutUint32(footer[checksumAt:], ^sum)
			}
			_, err := Ingest(t.Context(), bytes.NewReader(file), filepath.Join(dir, "result"), roomy)
			must(t, err)
			diskfiletest.Shell(t, dir, "qemu-img compare -f raw -F qcow2 disk.raw result")
		})
	}
}

func TestABombEndsAtTheLimit(t *testing.T) {
	_, zeros := made(t, "head -c 8M /dev/zero | gzip >out")
	bomb := bytes.NewReader(bytes.Repeat(zeros, 1000))
	err := refusal(t, bomb, Options{MaxSize: 1 << 20, Reserve: roomy.Reserve})
	if _, tooLarge := errors.AsType[*TooLargeError](err); !tooLarge || bomb.Len() < 900*len(zeros) {
		t.Errorf("got %v, with %d bytes unread", err, bomb.Len())
	}
}

// Each of these meets only one of the two limits that a packed disk meets.
func TestWhatIsNotPackedOrNotStoredEndsAtTheLimitToo(t *testing.T) {
	for name, script := range map[string]string{
		"a plain file":              "truncate -s 64M out",
		"an archive's other member": "truncate -s 64M notes; tar -cf - notes disk.raw | gzip -1 >out",
	} {
		t.Run(name, func(t *testing.T) {
			_, file := made(t, script)
			rest := bytes.NewReader(file)
			err := refusal(t, rest, Options{MaxSize: testSize, Reserve: roomy.Reserve})
			if _, tooLarge := errors.AsType[*TooLargeError](err); !tooLarge || rest.Len() == 0 {
				t.Errorf("got %v, with %d bytes unread", err, rest.Len())
			}
		})
	}
}

func TestNothingIsWrittenWithoutRoom(t *testing.T) {
	_, file := made(t, "xz <disk.raw >out")
	dir, errFull := t.TempDir(), errors.New("full")
	for room := int64(0); ; room += 1 << 20 {
		var reserved int64
		_, err := Ingest(t.Context(), bytes.NewReader(file), filepath.Join(dir, "result"), Options{MaxSize: testSize, Reserve: func(n int64) error {
			if used := diskUsage(t, dir); used > reserved {
				t.Errorf("%d bytes are written, and %d reserved", used, reserved)
			}
			reserved += n
			if reserved > room {
				return errFull
			}
			return nil
		}})
		if err == nil && room > testSize {
			return
		} else if !errors.Is(err, errFull) || diskUsage(t, dir) > 0 {
			t.Fatalf("with room for %d it gave %v, and left %d", room, err, diskUsage(t, dir))
		}
	}
}

func diskUsage(t *testing.T, dir string) (bytes int64) {
	_, err := fmt.Sscan(diskfiletest.Shell(t, dir, "find . -type f -printf '%b\n' | awk '{n += $1} END {print n * 512}'"), &bytes)
	must(t, err)
	return bytes
}

// Even a whole disk may be followed by a verdict on it, such as a wrong checksum.
func TestAStreamThatFailsIsNotTaken(t *testing.T) {
	_, file := made(t, "cp disk.raw out")
	if err := refusal(t, io.MultiReader(bytes.NewReader(file), iotest.ErrReader(context.DeadlineExceeded)), roomy); !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}

func TestTheWorkerIsConfined(t *testing.T) {
	dir, file := made(t, "cp disk.raw out")
	var status string
	_, err := Ingest(t.Context(), bytes.NewReader(file), filepath.Join(dir, "result"), Options{MaxSize: testSize, Reserve: func(int64) error {
		if status == "" {
			status = diskfiletest.Shell(t, dir, `user=$(stat -c%u ingest-* | head -1); cd $(dirname $(grep -ls "^Uid:.$user" /proc/[0-9]*/status)); cat status; wc -l <net/dev`)
		}
		return nil
	}})
	must(t, err)
	const onlyLoopback = "\n3\n"
	for _, want := range []string{"Uid:\t18958", "CapEff:\t0000000000000000", "NoNewPrivs:\t1", "Seccomp:\t2", onlyLoopback} {
		if !strings.Contains(status, want) {
			t.Errorf("the worker lacks %q:\n%s", want, status)
		}
	}
}
