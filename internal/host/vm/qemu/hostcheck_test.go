package qemu

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// checkHost returns what `agent check` says of an image, and the files that it leaves.
func checkHost(t *testing.T, image []byte, flags ...string) (said string, left []string, err error) {
	file, dir := filepath.Join(t.TempDir(), "an image"), t.TempDir()
	must(t, os.WriteFile(file, image, 0o600))
	out, err := exec.Command(programPath, append([]string{"agent", "check", file, "--dir", dir, "--memory", "192"}, flags...)...).CombinedOutput()
	left, _ = filepath.Glob(filepath.Join(dir, "*", "*"))
	return string(out), left, err
}

func TestAHostsCheckTakesAGuestThroughEveryStep(t *testing.T) {
	said, left, err := checkHost(t, guestImage(t))
	if err != nil || len(left) > 0 {
		t.Fatalf("%v, leaving %q:\n%s", err, left, said)
	}
	accelerator := "KVM was used"
	if WhyEmulated() != nil {
		accelerator = "KVM was not used, because"
	}
	for _, want := range []string{"ok  start", "ok  network", "ok  filter", "ok  disk", "ok  live move", "ok  power", accelerator} {
		if !strings.Contains(said, want) {
			t.Errorf("no %q in:\n%s", want, said)
		}
	}
}

func TestAHostsCheckNamesTheStepThatAnImageFails(t *testing.T) {
	guestImage(t)
	halts := append(bytes.Repeat([]byte{0xf4}, 446), make([]byte, 1<<20-446)...)
	copy(halts[510:], "\x55\xaa")
	for step, c := range map[string]struct {
		image    []byte
		patience string
	}{
		`"start" failed`:   {[]byte("<html>Not found</html>"), "10m"},
		`"network" failed`: {halts, "20s"},
	} {
		said, left, err := checkHost(t, c.image, "--timeout", c.patience)
		if err == nil || !strings.Contains(said, step) || len(left) == 0 {
			t.Errorf("want %s and its logs, got %v and %q:\n%s", step, err, left, said)
		}
		t.Log(said)
	}
}
