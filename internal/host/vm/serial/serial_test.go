package serial

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// playQEMU returns a folder with QEMU's ends of the port.
func playQEMU(t *testing.T) (dir string, input, log *os.File) {
	dir = t.TempDir()
	input, log = must(MakeInput(dir)), must(os.Create(filepath.Join(dir, LogFile)))
	t.Cleanup(func() { input.Close(); log.Close() })
	return dir, input, log
}

func TestAViewerThatFallsBehindIsToldSo(t *testing.T) {
	dir, _, log := playQEMU(t)
	must(log.WriteString("old login: "))
	port, buffer := must(Open(dir, 7)), make([]byte, vm.MaxConsole)
	defer port.Close()
	if got := must(port.Read(t.Context(), buffer)); string(got) != "login: " {
		t.Errorf("the replay is %q", got)
	}
	must(log.Write(append(bytes.Repeat([]byte("x"), 2*vm.MaxConsole), "end"...)))
	if got := must(port.Read(t.Context(), buffer)); !bytes.Contains(got, []byte("393219 bytes of output were skipped")) {
		t.Errorf("the viewer got %.80q", got)
	}
	if got := must(port.Read(t.Context(), buffer)); !bytes.HasSuffix(got, []byte("xend")) {
		t.Errorf("the viewer then got %d bytes that are not the last", len(got))
	}
}

func TestInputThatNoGuestTakesEndsWithItsSession(t *testing.T) {
	dir, input, _ := playQEMU(t)
	synctest.Test(t, func(t *testing.T) {
		port := must(Open(dir, 0))
		if err := port.Type(t.Context(), []byte("poweroff\n")); !errors.Is(err, ErrNotReading) {
			t.Errorf("typing gave %v", err)
		}
		must(0, port.Close())
	})
	if left := must(unix.IoctlGetInt(int(input.Fd()), unix.TIOCINQ)); left != 0 {
		t.Errorf("%d bytes still wait for the guest", left)
	}
}

func TestAPortThatCannotBeOpenedSaysWhy(t *testing.T) {
	dir := t.TempDir()
	if _, err := Open(dir, 0); !errors.Is(err, ErrNeverStarted) {
		t.Error(err)
	}
	must(0, os.WriteFile(filepath.Join(dir, LogFile), nil, 0o600))
	if _, err := Open(dir, 0); !errors.Is(err, ErrNoInput) {
		t.Error(err)
	}
}
