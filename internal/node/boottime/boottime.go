// Package boottime reads the clock that leases rest on.
package boottime

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now is time.Unix(0, CLOCK_BOOTTIME). That clock never steps, and counts the time that
// the machine spends suspended. Go's monotonic clock stops then, so a host that woke would
// still hold its old lease. Readings compare only within one boot of one machine.
func Now() time.Time {
	var ts unix.Timespec
	// unix.ClockGettime tells the scheduler of the call, which wakes its monitor thread in a process that was idle.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		panic(errno) // every kernel that Go runs on has this clock
	}
	return time.Unix(ts.Unix())
}

// Boot names this boot of this machine.
func Boot() (string, error) {
	text, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(text), err
}
