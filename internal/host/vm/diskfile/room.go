package diskfile

import (
	"errors"
	"sync"
)

// ErrNoRoom says that a file would take room that is promised to disks.
var ErrNoRoom = errors.New("the host has no room to spare for the file")

// Room shares a store's spare room among the files that are being unpacked into it.
type Room struct {
	// Spare returns the free bytes that are promised to no disk.
	Spare func() int64
	// Reclaim, if set, deletes what the store can do without.
	Reclaim func()

	mu sync.Mutex
	// promised is what may be unwritten, and so not yet show in Spare.
	promised int64
}

// Share returns an Options.Reserve for one call of Ingest, and a function to call once that has returned.
func (r *Room) Share() (reserve func(int64) error, release func()) {
	var held int64 // Whoever asks again has written what it was granted before.
	reserve = func(n int64) error {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.promised, held = r.promised-held, 0
		fits := func() bool { return n == 0 || n <= r.Spare()-r.promised }
		if !fits() {
			if r.Reclaim != nil {
				r.Reclaim()
			}
			if !fits() {
				return ErrNoRoom
			}
		}
		r.promised, held = r.promised+n, n
		return nil
	}
	return reserve, func() { _ = reserve(0) }
}
