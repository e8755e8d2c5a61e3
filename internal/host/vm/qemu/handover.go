package qemu

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/host/transfer"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// The agents of a live move send each other these messages, in this order. leave.go has the source's side, and arrive.go the target's.
//
//	source                                      target
//	outline  ------------------------------->   starts a QEMU like the source's
//	         <-------------------------------   ready
//	mirrors the disk, then sends the memory
//	flowNews ------------------------------->
//	the guest stands still
//	flowNews, the last  -------------------->   takes the flows
//	ends the mirror, then sends the last memory   syncs the disk
//	only for an emulated guest:
//	  memorySums  -------------------------->   compares its own
//	         <-------------------------------   staleChunks
//	  a freshChunk for each  --------------->
//	         <-------------------------------   synced
//	stores that it has given its copy up
//	givenUp  ------------------------------->   lets the guest go on
type (
	outline struct {
		Hardware  hardware
		DiskBytes int64
		// Image is the checksum of the disk's base, and Seed the very bytes of the guest's NoCloud disk.
		Image string
		Seed  []byte
		// These are its record's.
		Boot               uint32
		Started, IgnoredAt time.Time
	}
	ready   struct{ Ready bool }
	synced  struct{ Synced bool }
	givenUp struct{ GivenUp bool }
)

const (
	// stallLimit is how long a QEMU may get nowhere in a live move.
	stallLimit = 10 * time.Second
	// keepUpEvery is how often flows are sent ahead, and the target's disk is synced, so that little is left for the pause.
	keepUpEvery = time.Second
)

// flowNews is how the guest's flow records have changed. The Last is read while the source stands by.
type flowNews struct {
	flow.News
	Last bool
}

// keepUp calls work every keepUpEvery, until stop is called. That waits for the last call to end.
func keepUp(ctx context.Context, work func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var working sync.WaitGroup
	working.Go(func() {
		for work(); pause.For(ctx, keepUpEvery) == nil; {
			work()
		}
	})
	return func() {
		cancel()
		working.Wait()
	}
}

func (q *qmp) enable(capabilities ...string) {
	var list []object
	for _, name := range capabilities {
		list = append(list, object{"capability": name, "state": true})
	}
	q.do("migrate-set-capabilities", object{"capabilities": list})
}

// migration is QEMU's account of the memory that it sends or takes.
type migration struct {
	Status   string
	Error    string `json:"error-desc"`
	Throttle int    `json:"cpu-throttle-percentage"`
	RAM      struct {
		Transferred, Remaining, Total int64
		Passes                        int `json:"dirty-sync-count"`
	}
}

func (q *qmp) migration() (m migration, err error) {
	err = q.run("query-migrate", object{}, &m)
	if err == nil && (m.Status == "failed" || m.Status == "cancelled") {
		err = fmt.Errorf("QEMU could not copy its memory: %s", cmp.Or(m.Error, m.Status))
	}
	return m, err
}

func (q *qmp) hasMigrated() (bool, error) {
	m, err := q.migration()
	return m.Status == "completed", err
}

// giveLane passes QEMU a socket, under a name, that leads to the other host's.
func (q *qmp) giveLane(name string, link *transfer.Link, lane transfer.Lane) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		q.failed = err
		return
	}
	link.Join(lane, os.NewFile(uintptr(pair[0]), name))
	q.give(name, os.NewFile(uintptr(pair[1]), name))
}
