package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// MachinesReport says what whole machines did during a phase, by their kernels' counters. On one machine, all its entries are the same.
type MachinesReport struct {
	Controllers MachineTime `json:"controllers"`
	Hosts       MachineTime `json:"hosts"`
	Driver      MachineTime `json:"driver"`
}

// MachineTime is the mean of some machines. The first five figures divide their cores' time, in percent.
type MachineTime struct {
	Computing float64 `json:"computing"`
	// Kernel is nearly all sending and receiving.
	Kernel float64 `json:"kernel"`
	// OnDisk is idle time during which a thread waited for a disk.
	OnDisk float64 `json:"on_disk"`
	// Stolen is what a virtual machine's neighbours took.
	Stolen float64 `json:"stolen"`
	Idle   float64 `json:"idle"`
	// LeastIdle is that of the busiest machine.
	LeastIdle float64 `json:"least_idle"`
	// DiskBusy is the percentage of the time in which a disk had requests under way.
	DiskBusy   float64 `json:"disk_busy"`
	SentMBPerS float64 `json:"sent_mb_per_s"`
}

type machineCounters struct{ controllers, hosts, driver []fleet.Counters }

func (r *run) machineCounters(ctx context.Context) (c machineCounters, err error) {
	own, err := fleet.OwnCounters()
	if c.driver = []fleet.Counters{own}; err != nil || r.Listener == nil {
		c.controllers, c.hosts = c.driver, c.driver
		return c, err
	}
	none := func(int) any { return fleet.None{} }
	if c.controllers, err = callAll[fleet.Counters](ctx, r.kept(), "Counters", none); err == nil {
		c.hosts, err = callAll[fleet.Counters](ctx, r.workers, "Counters", none)
	}
	return c, err
}

// followMachines takes a reading at the start, and at the end of each phase.
func (r *run) followMachines(ctx context.Context, report *Report) error {
	r.until(ctx, 0)
	last, err := r.machineCounters(ctx)
	var at time.Duration
	for i := 0; i < len(r.spec.Phases) && err == nil; i++ {
		at += workload.Seconds(r.spec.Phases[i].Seconds)
		r.until(ctx, at)
		var now machineCounters
		if now, err = r.machineCounters(ctx); err == nil {
			report.Phases[i].Machines, last = MachinesReport{
				machineTime(last.controllers, now.controllers), machineTime(last.hosts, now.hosts), machineTime(last.driver, now.driver),
			}, now
		}
	}
	return err
}

// machineTime compares two readings of the same machines.
func machineTime(before, after []fleet.Counters) (m MachineTime) {
	var idles []float64
	for i, now := range after {
		a, b, seconds := before[i].CPU, now.CPU, now.At.Sub(before[i].At).Seconds()
		user, kernel := b.User+b.Nice-a.User-a.Nice, b.System+b.IRQ+b.SoftIRQ-a.System-a.IRQ-a.SoftIRQ
		disk, stolen, idle := b.Iowait-a.Iowait, b.Steal-a.Steal, b.Idle-a.Idle
		all := user + kernel + disk + stolen + idle
		if all == 0 {
			continue
		}
		idles = append(idles, 100*idle/all)
		m.Computing, m.Kernel, m.OnDisk = m.Computing+100*user/all, m.Kernel+100*kernel/all, m.OnDisk+100*disk/all
		m.Stolen, m.Idle = m.Stolen+100*stolen/all, m.Idle+100*idle/all
		m.DiskBusy += 100 * (now.DiskBusy - before[i].DiskBusy).Seconds() / seconds
		m.SentMBPerS += float64(now.SentBytes-before[i].SentBytes) / 1e6 / seconds
	}
	if len(idles) == 0 {
		return m
	}
	for _, sum := range []*float64{&m.Computing, &m.Kernel, &m.OnDisk, &m.Stolen, &m.Idle, &m.DiskBusy, &m.SentMBPerS} {
		*sum = round(*sum / float64(len(idles)))
	}
	m.LeastIdle = round(slices.Min(idles))
	return m
}

func (r MachinesReport) write(w io.Writer) {
	if r.Controllers == r.Driver {
		r.Driver.write(w, "the machine")
		return
	}
	r.Controllers.write(w, "controllers' machines")
	r.Hosts.write(w, "hosts' machines")
	r.Driver.write(w, "the driver's machine")
}

func (m MachineTime) write(w io.Writer, name string) {
	fmt.Fprintf(w, "  %s: %.0f%% computing, %.0f%% in the kernel, %.0f%% on disk, %.0f%% stolen, %.0f%% idle (least %.0f%%); disk %.0f%% busy, %.0f MB/s sent\n",
		name, m.Computing, m.Kernel, m.OnDisk, m.Stolen, m.Idle, m.LeastIdle, m.DiskBusy, m.SentMBPerS)
}
