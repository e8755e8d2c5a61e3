package driver

import (
	"fmt"
	"os"
)

// Unshield exposes a VM's process to the out-of-memory killer. The agent is shielded from it, and VMs must not inherit that.
func Unshield(pid int) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("0"), 0) // fails only if it has ended
}
