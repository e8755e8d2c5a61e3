package repository

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// patience is how long one attempt at an object may take, and for how long a passing fault is sat out.
const patience = 30 * time.Second

const briefPatience = patience / 6

// passingError is a backend's word that another attempt may succeed.
type passingError struct{ error }

func (p passingError) Unwrap() error { return p.error }

// request is the one way to the backend, and the one place where anything is tried again.
func (r *Repository) request(ctx context.Context, deed error, key string, attempt func() error) error {
	const firstPause, longestPause = 100 * time.Millisecond, 2 * time.Second
	var othersAnswered bool
	for began, failures := time.Now(), 0; ; failures++ {
		err := attempt()
		if errors.Is(err, errUnsigned) && r.retryFor == patience { // Work outlasts any outage of the controllers.
			began, othersAnswered = time.Now(), false
		}
		if !is[passingError](err) || time.Since(began) >= r.retryFor || othersAnswered {
			return fault(deed, key, err)
		}
		othersAnswered = r.hasty && time.Since(began) >= briefPatience && r.answers(ctx)
		wait := timing.Backoff(firstPause, failures, longestPause)
		if err := pause.For(ctx, wait/2+rand.N(wait/2)); err != nil {
			return fault(deed, key, err)
		}
	}
}

// Briefly returns the same repository for a caller who would sooner hear of a fault than sit it out.
func (r *Repository) Briefly() *Repository {
	brief := *r
	brief.retryFor /= 6
	return &brief
}

// hastily returns the same repository for a caller who can do without an object. It still sits out a fault that befalls every read.
func (r *Repository) hastily() *Repository {
	hasty := *r
	hasty.hasty = true
	return &hasty
}

// answers makes one attempt to read the mark.
func (r *Repository) answers(ctx context.Context) bool {
	if r.mark == "" {
		return false
	}
	_, err := r.Get(ctx, r.mark, make([]byte, len(markText)))
	return err == nil
}

// FailsAgain repeats the read that ended with an error. Once the repository is known to answer, that tells a lost object from an outage that is over.
func (r *Repository) FailsAgain(ctx context.Context, err error) bool {
	if read := as[*faultError](err); read != nil {
		_, err = r.get(ctx, read.key, r.newPacked())
		if errors.Is(err, errAbsent) { // The plain form of an object need not be there.
			return strings.HasSuffix(read.key, encryptedSuffix)
		}
	}
	return err != nil
}
