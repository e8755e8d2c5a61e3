// Package drive gives tests an ext4 whose drive has a write cache, and can fail or lose its power at any write or flush.
// A test is skipped if it may not mount one.
package drive

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

const mediumBytes = 32 << 20

// A Fault is what a drive does from some write or flush on. It never loses what it has flushed, and its reads work.
type Fault string

// The faults.
const (
	Fails     Fault = "fails"
	FailsOnce Fault = "fails-once"
	Hangs     Fault = "hangs"
)

// Drive is one such file system.
type Drive struct {
	// Dir is where it is mounted.
	Dir string

	t testing.TB
	// home is Dir's parent, and also has the medium.
	home   string
	server *exec.Cmd
	orders io.WriteCloser
	said   chan string
}

// New mounts an empty file system, whose journal is committed only by a sync.
func New(t testing.TB) *Drive {
	if _, err := os.Stat("/dev/fuse"); err != nil {
		t.Skip("this test needs FUSE: ", err)
	}
	home := t.TempDir()
	disktest.MountShared(t, home, "losetup -f && mount -t tmpfs tmpfs $1")
	d := &Drive{Dir: filepath.Join(home, "volume"), t: t, home: home}
	d.shell(fmt.Sprintf("mkdir fuse volume; truncate -s %d medium; mkfs.ext4 -q -b 4096 -N 256 -E lazy_itable_init=0,lazy_journal_init=0 medium", mediumBytes))
	t.Cleanup(d.powerOff)
	d.powerOn()
	return d
}

func (d *Drive) shell(script string) {
	d.t.Helper()
	cmd := exec.Command("sh", "-ec", script) //nolint:noctx // It also runs once the test's context has ended.
	cmd.Dir = d.home
	if out, err := cmd.CombinedOutput(); err != nil {
		d.t.Fatalf("%s: %v: %s", script, err, out)
	}
}

func (d *Drive) powerOn() {
	server := &exec.Cmd{Path: "/proc/self/exe", Args: []string{serverProgram, "medium", "fuse"}, Dir: d.home, Stderr: os.Stderr}
	orders, _ := server.StdinPipe() // Start fails too.
	out, _ := server.StdoutPipe()
	if err := server.Start(); err != nil {
		d.t.Fatal(err)
	}
	said := make(chan string, 2)
	go func() {
		defer close(said)
		for lines := bufio.NewScanner(out); lines.Scan(); {
			said <- lines.Text()
		}
	}()
	d.server, d.orders, d.said = server, orders, said
	d.awaitReady()
	d.shell("mount -t ext4 -o loop,noatime,commit=3600,errors=remount-ro fuse/" + deviceFile + " volume")
}

func (d *Drive) awaitReady() {
	if line := <-d.said; line != saysReady {
		d.t.Fatalf("the drive's server says %q", line)
	}
}

// Cut loses the drive's cache. All that waits for the drive fails, and so does whatever needs it from now on.
func (d *Drive) Cut() {
	if d.server != nil {
		_ = d.server.Process.Kill() // It may have ended.
		_ = d.server.Wait()         // It was killed.
		d.server = nil
	}
}

func (d *Drive) powerOff() {
	d.Cut()
	d.shell("umount -lc volume fuse || true")
}

// Reboot cuts the power, and mounts what the drive had flushed.
func (d *Drive) Reboot() {
	d.powerOff()
	d.powerOn()
}

// strike has a fault begin with the nth write or flush from now, and calls do. If the drive hangs, it calls meanwhile and then cuts the power.
// It reports whether the fault has struck.
func (d *Drive) strike(fault Fault, n int, do, meanwhile func()) bool {
	order := func(fault Fault, n int) {
		if _, err := fmt.Fprintln(d.orders, fault, n); err != nil {
			d.t.Fatal(err)
		}
	}
	order(fault, n)
	d.awaitReady()
	done := make(chan struct{})
	go func() { defer close(done); do() }()
	select {
	case <-d.said:
		if fault == Hangs {
			meanwhile()
			d.Cut()
		}
		<-done
		return true
	case <-done:
		order("none", 0) // The answer comes after any word of a fault.
		return <-d.said == saysStruck
	}
}

// A Trial is one operation on a drive, which may fail.
type Trial struct {
	// Do is the operation. It runs in another goroutine, and must not end the test.
	Do func()
	// Meanwhile is called while the drive hangs, and must not wait for that.
	Meanwhile func()
	// Then follows Do, before the reboot. Check follows that.
	Then, Check func()
}

// AtEachWrite repeats a trial with each Fault at each of its writes and flushes, and then with none. Each begins with the drive as prepare has left it.
func (d *Drive) AtEachWrite(prepare func(), begin func(what string) Trial) {
	prepare()
	d.shell("sync -f volume")
	d.powerOff()
	d.shell("cp --sparse=always medium prepared")
	for _, fault := range []Fault{Fails, FailsOnce, Hangs} {
		for n, struck := 1, true; struck; n++ {
			d.shell("rm medium; cp --sparse=always prepared medium")
			d.powerOn()
			trial := begin(fmt.Sprintf("the drive %s at request %d", fault, n))
			if struck = d.strike(fault, n, trial.Do, trial.Meanwhile); !struck && n == 1 {
				d.t.Fatal("the operation writes nothing")
			}
			trial.Then()
			d.Reboot()
			trial.Check()
			d.powerOff()
		}
	}
	d.powerOn()
}
