package bench

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// share is the part of this machine that one kind of process runs on.
type share struct {
	cores []int // nil for any
	procs int   // GOMAXPROCS of each
}

// layout shares this machine out among the parts of a run.
type layout struct {
	workers int
	// witnesses is how many hosts, the first, have one more worker, which is off the others' cores.
	witnesses                  int
	hosts, controllers, driver share
}

const (
	// hostsPerBusyCore keep a core busy for so long in a wide round that a controller would wait behind them.
	hostsPerBusyCore = 100
	// changesPerCore is as many a second as the controllers and the driver can take on one of their own.
	changesPerCore = 750
	// readsPerThread is as many a second as a thread of the driver can make and check, with time to spare.
	readsPerThread = 2500
)

// layOut keeps a large fleet off the controllers' cores, as machines of its own would, with a worker of one thread for
// each of its own. journal/measurements/host-apply.md compares other layouts.
func (r *run) layOut(packed, keepers int) (l layout) {
	all, fleet := fleet.AllowedCores(), &r.spec.Fleet
	hostCores := len(all) * 5 / 8
	apart := len(all) >= 16 && packed >= hostsPerBusyCore*hostCores && fleet.HostCores+fleet.ControllerCores == 0
	reads := 0
	for _, phase := range r.spec.Phases {
		reads = max(reads, int(phase.ReadsPerS))
		apart = apart && int(phase.ChangesPerS) <= changesPerCore*(len(all)-hostCores)
	}
	if r.loadsCold() && len(all) >= 16 && fleet.ControllerCores == 0 {
		hostCores, apart = min(cmp.Or(fleet.HostCores, len(all)*7/16), len(all)-1), true
	}
	defer func() { l.controllers.procs = cmp.Or(r.ControllerThreads, l.controllers.procs) }()
	switch {
	case r.HostsPerProcess > 0:
		l.workers = (packed + r.HostsPerProcess - 1) / r.HostsPerProcess
	case apart:
		l.workers = hostCores
	default:
		l.workers = min(max(2, len(all)/2), (packed+9)/10)
	}
	// A real witness is not short of CPU just because other hosts are. The first hosts are as well spread as a panel can be.
	if packed > crowded*l.workers && r.KernelHosts == 0 && fleet.Racks >= workload.PanelSeats && r.liveHosts()[workload.PanelSeats-1] < workload.PanelSeats {
		l.witnesses = workload.PanelSeats
	}
	// If each process took every core for its own, their idle threads would spin against each other's busy ones.
	if apart {
		rest := all[hostCores:]
		l.hosts = share{all[:hostCores], max(1, hostCores/l.workers)}
		l.controllers, l.driver = share{rest, max(4, len(rest)/keepers)}, share{rest, max(4, len(rest)/3, min(reads/readsPerThread, len(rest)/2))}
		return l
	}
	take := func(n int) (cores []int) {
		for range n {
			cores, all = append(cores, all[0]), append(all[1:], all[0])
		}
		return cores
	}
	l.hosts = share{take(fleet.HostCores), max(2, len(all)/max(l.workers, 1))}
	l.controllers = share{take(fleet.ControllerCores), max(2, len(all)*3/5/keepers)}
	return l
}

// worker is one's share. It has a core to itself if there is one for each: a round takes as long as its slowest worker.
func (l *layout) worker(i int) share {
	if l.hosts.procs == 1 && l.workers <= len(l.hosts.cores) {
		return share{l.hosts.cores[i : i+1], 1}
	}
	return l.hosts
}

// confine keeps a process that is yet to start, and its children, to the share.
func (s share) confine(p *local.Process) *local.Process {
	p.Env = append(p.Env, fmt.Sprint("GOMAXPROCS=", s.procs))
	if s.cores != nil {
		list := strings.ReplaceAll(strings.Trim(fmt.Sprint(s.cores), "[]"), " ", ",")
		p.Binary, p.Args = "taskset", append([]string{"--cpu-list", list, p.Binary}, p.Args...)
	}
	return p
}

// enter moves this process to the share, and returns the one that it left.
func (s share) enter() (left share) {
	if s.cores == nil {
		return share{}
	}
	left = share{fleet.AllowedCores(), runtime.GOMAXPROCS(s.procs)}
	var set unix.CPUSet
	for _, core := range s.cores {
		set.Set(core)
	}
	threads, _ := os.ReadDir("/proc/self/task") // a thread that is missed only shares the hosts' cores
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, &set)
	}
	return left
}
