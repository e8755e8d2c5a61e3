package fleet

import (
	"errors"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// Counters are what the kernel has counted of a whole machine since its boot.
type Counters struct {
	At  record.Time
	CPU procfs.CPUStat
	// SentBytes left by the network device that has sent most, and DiskBusy is the busiest disk's time with requests under way.
	SentBytes uint64
	DiskBusy  time.Duration
}

// OwnCounters reads this machine's.
func OwnCounters() (Counters, error) {
	proc, procErr := procfs.NewDefaultFS()
	block, blockErr := blockdevice.NewDefaultFS()
	if err := errors.Join(procErr, blockErr); err != nil {
		return Counters{}, err
	}
	stat, statErr := proc.Stat()
	devices, devicesErr := proc.NetDev()
	disks, disksErr := block.ProcDiskstats()
	c := Counters{At: Now(), CPU: stat.CPUTotal}
	for _, device := range devices {
		c.SentBytes = max(c.SentBytes, device.TxBytes)
	}
	for _, disk := range disks {
		c.DiskBusy = max(c.DiskBusy, time.Duration(disk.IOsTotalTicks)*time.Millisecond)
	}
	return c, errors.Join(statErr, devicesErr, disksErr)
}

// Counters reads those of the part's machine.
func (*Common) Counters(_ None, c *Counters) (err error) {
	*c, err = OwnCounters()
	return err
}
