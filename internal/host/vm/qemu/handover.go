package qemu

import (
	"context"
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
//	memorySums  ---------------------------->   compares its own
//	         <-------------------------------   staleChunks
//	a freshChunk for each  ----------------->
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

// giveLane passes QEMU a socket, under a name, that leads to the other host's.
func (q *qmp) giveLane(name string, link *transfer.Link, lane transfer.Lane) {
	ours, theirs, err := socketPair()
	if err != nil {
		q.failed = err
		return
	}
	link.Join(lane, ours)
	q.give(name, theirs)
}

func socketPair() (a, b *os.File, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, nil, err
	}
	return os.NewFile(uintptr(pair[0]), "lane"), os.NewFile(uintptr(pair[1]), "lane"), nil
}
