package boottime

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"
)

// A suspend moves the boot clock and not the monotonic one. A time namespace does the same for one process.
func TestASuspendCounts(t *testing.T) {
	const child, asleep = "PALISADE_TEST_SUSPENDED", time.Hour
	if os.Getenv(child) != "" {
		fmt.Println(Now().UnixNano())
		return
	}
	suspend := []string{"--map-root-user", "--time", "--boottime", strconv.Itoa(int(asleep.Seconds()))}
	if out, err := exec.CommandContext(t.Context(), "unshare", append(suspend, "true")...).CombinedOutput(); err != nil {
		t.Skipf("needs a time namespace: %v: %s", err, out)
	}
	cmd := exec.CommandContext(t.Context(), "unshare", append(suspend, os.Args[0], "-test.run", t.Name())...)
	cmd.Env = append(os.Environ(), child+"=1")
	before := Now()
	out, err := cmd.Output()
	after := Now()
	var nanos int64
	if _, scanErr := fmt.Sscan(string(out), &nanos); err != nil || scanErr != nil {
		t.Fatalf("%v, %v: %s", err, scanErr, out)
	}
	if woke := time.Unix(0, nanos).Add(-asleep); woke.Before(before) || woke.After(after) {
		t.Errorf("a suspend of %v moved the clock by %v", asleep, woke.Add(asleep).Sub(before))
	}
}
