package diskfile

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"golang.org/x/sys/unix"
)

// Each worker runs as a user of its own. The range follows that of the guests' users.
const (
	firstUser = 0x71000000
	userCount = 1 << 24
)

var workersStarted atomic.Uint32

func nextUser() int { return firstUser + int(workersStarted.Add(1)%userCount) }

// confined prepares a worker: this program again, with no network, and no process that outlives it.
func confined(ctx context.Context, j job) *exec.Cmd {
	encoded, _ := json.Marshal(j) // it has only plain fields
	cmd := exec.CommandContext(ctx, "/proc/self/exe")
	// A worker that is built with the race detector would otherwise linger for a second.
	cmd.Args, cmd.Dir, cmd.Env = []string{workerName, string(encoded)}, "/", []string{"GOMAXPROCS=2", "GORACE=atexit_sleep_ms=0"}
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Setsid:     true,
		Cloneflags: unix.CLONE_NEWNET | unix.CLONE_NEWIPC | unix.CLONE_NEWPID,
	}
	return cmd
}

const (
	maxTasks  = 256
	leastNice = 19
)

// deniedCalls are the system calls that lead out of the confinement, or to the parts of the kernel that it is most often broken through.
var deniedCalls = []string{
	"socket", "connect", "ptrace", "process_vm_readv", "process_vm_writev", "mount", "unshare", "setns", "chroot", "pivot_root",
	"bpf", "perf_event_open", "userfaultfd", "io_uring_setup", "keyctl", "add_key", "request_key", "setpriority", "sched_setscheduler",
}

// restrict is the worker's first step. It holds for qemu-img too. The worker gives up root by itself, since only root may be able to run this program.
func restrict(j job) error {
	limit := func(resource int, n int64) error {
		return unix.Setrlimit(resource, &unix.Rlimit{Cur: uint64(n), Max: uint64(n)})
	}
	return errors.Join(
		unix.Setpriority(unix.PRIO_PGRP, 0, leastNice),
		limit(unix.RLIMIT_DATA, maxMemory), limit(unix.RLIMIT_NPROC, maxTasks), limit(unix.RLIMIT_CORE, 0), limit(unix.RLIMIT_FSIZE, MaxLength(j.MaxSize)),
		// The agent is shielded from the out-of-memory killer. A worker should be its first choice.
		os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0),
		syscall.Setgroups(nil), syscall.Setgid(j.User), syscall.Setuid(j.User),
		unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0), // A change of user clears this, so it comes after.
		seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Flag: seccomp.FilterFlagTSync, Policy: seccomp.Policy{
			DefaultAction: seccomp.ActionAllow,
			Syscalls:      []seccomp.SyscallGroup{{Action: seccomp.ActionErrno, Names: deniedCalls}},
		}}),
	)
}
