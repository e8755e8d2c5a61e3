package driver

import (
	"fmt"
	"os"
)

// Unshield exposes a VM's process to the out-of-memory killer. The agent is shielded from it, and VMs must not inherit that.
func Unshield(pid int) { adjustOOMScore(pid, "0") }

// Sacrifice makes a VM's process the first that the out-of-memory killer ends.
func Sacrifice(pid int) { adjustOOMScore(pid, "1000") }

func adjustOOMScore(pid int, by string) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte(by), 0) // fails only if it has ended
}
