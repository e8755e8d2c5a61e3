// Package boottime reads the clock that leases rest on.
package boottime

import (
	"time"

	"golang.org/x/sys/unix"
)

// Now is time.Unix(0, CLOCK_BOOTTIME). That clock never steps, and counts the time that
// the machine spends suspended. Go's monotonic clock stops then, so a host that woke would
// still hold its old lease. Readings compare only within one boot of one machine.
func Now() time.Time {
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &ts); err != nil {
		panic(err) // every kernel that Go runs on has this clock
	}
	return time.Unix(ts.Unix())
}
