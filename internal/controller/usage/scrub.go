package usage

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// scrubEvery gets through 13 months of daily sheets in under three weeks.
const scrubEvery = time.Hour

// scrubLoop reads the sheets in turn, so that a damaged one is replaced while the other controllers' copies are still sound.
// The order is random, or a controller that restarts often would never reach the last.
func (s *Store) scrubLoop(ctx context.Context) {
	var left []sheet
	for pause.For(ctx, scrubEvery) == nil {
		own, _ := s.list() // Copying reports a folder that cannot be listed.
		left = slices.DeleteFunc(left, func(one sheet) bool { return !slices.Contains(own, one) })
		if len(left) == 0 {
			left = tile(own)
			rand.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
		}
		if len(left) > 0 {
			_ = s.verify(left[0]) // It logs any damage.
			left = left[1:]
		}
	}
}

var errVerifying = errors.New("this controller is still reading all of its own, to be sure that none is damaged")

// verifyAll returns once every sheet has lately been read. The reading outlasts ctx, so that a later call finds it done.
func (s *Store) verifyAll(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return errVerifying
	case done := <-s.verifying.DoChan("", func() (any, error) { return nil, s.verifyStale() }):
		return done.Err
	}
}

func (s *Store) verifyStale() error {
	own, err := s.list()
	earlier, now := s.verified, time.Now()
	s.verified = map[sheet]time.Time{}
	for _, one := range tile(own) {
		if now.Sub(earlier[one]) < scrubEvery {
			s.verified[one] = earlier[one]
		} else if failed := s.verify(one); failed == nil {
			s.verified[one] = time.Now()
		} else {
			err = failed
		}
	}
	return err
}

// verify reads all of a sheet, and sets it aside if it is damaged.
func (s *Store) verify(one sheet) error {
	return s.reading([]sheet{one}, func(files []*file) error { return files[0].verify() })
}
