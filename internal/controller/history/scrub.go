package history

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"
)

// ErrScrubbing says that a replica has yet to read all its files. It goes on doing so.
var ErrScrubbing = errors.New("it is still checking its own history")

// scrubKeeps is how long a finished scrub waits for its caller to ask again.
const scrubKeeps = 5 * time.Minute

// scrubber reads every file, which makes gaps of those that are damaged. That may outlast many requests.
type scrubber struct {
	mu   sync.Mutex
	last *scrub
}

type scrub struct {
	done  chan struct{}
	ended time.Time // under the scrubber's mu
	err   error
}

// awaitScrub joins the scrub that no caller has yet seen the end of, or starts one.
func (s *Store) awaitScrub(ctx context.Context) error {
	b := &s.scrubber
	b.mu.Lock()
	if b.last == nil || !b.last.ended.IsZero() && time.Since(b.last.ended) > scrubKeeps {
		b.last = &scrub{done: make(chan struct{})}
		go s.scrub(b.last)
	}
	pass := b.last
	b.mu.Unlock()
	select {
	case <-ctx.Done():
		return ErrScrubbing
	case <-pass.done:
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.last == pass {
		b.last = nil
	}
	return pass.err
}

func (s *Store) scrub(pass *scrub) {
	pass.err = s.readAll()
	s.scrubber.mu.Lock()
	defer s.scrubber.mu.Unlock()
	pass.ended = time.Now()
	close(pass.done)
}

func (s *Store) readAll() error {
	ctx, cancel := context.WithTimeout(context.Background(), exportWait)
	defer cancel()
	v, err := s.View(ctx, 0)
	if err != nil {
		return err
	}
	defer v.Close()
	for i := range v.spans {
		if s.stopped.Load() {
			return ErrScrubbing
		}
		segment := &v.spans[i]
		err := v.withFile(i, func(file *os.File) error {
			if !v.isOpen(i) {
				if _, err := readSpan(file.Name()); damaged(err) {
					return errIndex
				}
			}
			return checkFrames(segment.frames(file), segment.Frames)
		})
		// One that has changed is now a gap, or was checked as it was rewritten.
		if err != nil && !errors.Is(err, ErrChanged) {
			return err
		}
	}
	return nil
}
