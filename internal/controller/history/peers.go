package history

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Path is where a replica serves its history to the others. It is on the API's port, so that a long copy delays no vote.
const Path = "/internal/history"

const (
	rangeQuery    = "after=%d&through=%d&since=%d"
	standingQuery = "standing"
	// A new gap is sought at once, and then again and again, since another controller may come to have it.
	seekEvery = 100 * time.Millisecond
	fillEvery = 3 * time.Second
	fetchTime = 2 * time.Minute
)

// Standing says what is wrong with a replica's history.
type Standing string

// The standings.
const (
	Sound Standing = ""
	// Copying has a gap that the others may be able to fill.
	Copying Standing = "copying"
	// Stalled cannot write.
	Stalled Standing = "stalled"
)

// Standing waits for no disk.
func (s *Store) Standing() Standing {
	if s.queue.stalled() {
		return Stalled
	}
	if s.summary.Load().reached < s.queue.lastLoaded() || s.unsought() {
		return Copying
	}
	return Sound
}

// wanted returns the gaps that are worth filling.
func (s *Store) wanted() (gaps []Gap) {
	now := s.summary.Load()
	for _, g := range now.gaps {
		g.After = max(g.After, now.pruned)
		if !g.Old && g.After < g.Through {
			gaps = append(gaps, g)
		}
	}
	return gaps
}

// missing is wanted, and the thinned segments too if there is room for what they lack.
func (s *Store) missing() []Gap {
	gaps := s.wanted()
	if thinned := s.summary.Load().thinned; s.roomy() {
		for i := range thinned {
			gaps = append(gaps, s.gapOf(&thinned[i]))
		}
	}
	return gaps
}

func (s *Store) wasSought(g Gap) bool { return g.within(s.sought.Load()) }

func (g Gap) within(gaps *[]Gap) bool {
	return slices.ContainsFunc(*cmp.Or(gaps, new([]Gap)), func(was Gap) bool {
		return was.After <= g.After && g.Through <= was.Through && was.thinned == g.thinned && was.thinnings == g.thinnings
	})
}

// GaveUp reports whether a gap will stay: the retention made it, or the other controllers were found to lack it too.
func (s *Store) GaveUp(g Gap) bool {
	g.After = max(g.After, s.summary.Load().pruned)
	return g.Old || g.thinned || g.After >= g.Through || s.wasSought(g)
}

// Filling reports whether a gap may close soon. One that waits for a controller that does not answer is neither filling nor given up.
func (s *Store) Filling(g Gap) bool {
	g.After = max(g.After, s.summary.Load().pruned)
	return !s.GaveUp(g) && !g.within(s.tried.Load())
}

func (s *Store) unsought() bool {
	return slices.ContainsFunc(s.missing(), func(g Gap) bool { return !s.wasSought(g) })
}

// Handler serves Path to those who know the secret.
func (s *Store) Handler(secret string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var after, through id.Version
		var since model.Time
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+secret)) != 1 {
			http.Error(w, "this is for the controllers alone", http.StatusUnauthorized)
		} else if r.URL.RawQuery == standingQuery {
			_, _ = io.WriteString(w, string(s.Standing()))
		} else if _, err := fmt.Sscanf(r.URL.RawQuery, rangeQuery, &after, &through, &since); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else if s.Export(r.Context(), w, after, through, since, 1) != nil {
			panic(http.ErrAbortHandler) // so that the part is not taken for the whole
		}
	})
}

// Peer is the Handler of another replica, whose API is at host:port.
type Peer struct {
	Client       *http.Client
	Addr, Secret string
}

func (p Peer) get(ctx context.Context, query string) (io.ReadCloser, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+p.Addr+Path+"?"+query, nil)
	if err != nil {
		return nil, err
	}
	r.Header.Set("Authorization", "Bearer "+p.Secret)
	answer, err := p.Client.Do(r)
	if err != nil {
		return nil, err
	}
	if answer.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("%s answered %s", p.Addr, answer.Status), answer.Body.Close())
	}
	return answer.Body, nil
}

// Standing is the peer's.
func (p Peer) Standing(ctx context.Context) (Standing, error) {
	body, err := p.get(ctx, standingQuery)
	if err != nil {
		return Sound, err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	return Standing(text), err
}

// Fetch asks another replica to Export one segment.
type Fetch func(ctx context.Context, after, through id.Version, since model.Time) (io.ReadCloser, error)

// Fetch is the peer's.
func (p Peer) Fetch(ctx context.Context, after, through id.Version, since model.Time) (io.ReadCloser, error) {
	return p.get(ctx, fmt.Sprintf(rangeQuery, after, through, since))
}

// errNoRoom has a copy wait for the retention to choose what goes. The oldest may be all that a quiet tenant has.
var errNoRoom = errors.New("the history is full")

// Fill copies from another replica what it has of the gaps, newest first, as far back as the retention's period,
// and then of what was thinned, as far as there is room. One call runs at a time.
func (s *Store) Fill(ctx context.Context, fetch Fetch, now time.Time) error {
	since := model.TimeOf(now.Add(-s.keep.Period))
	if err := s.fillGaps(ctx, fetch, since); err != nil {
		return err
	}
	return s.eachFuller(ctx, fetch, since, func(ours, theirs *span, frames io.Reader) (bool, error) {
		err := s.copyBack(ours, theirs, frames)
		return s.room() >= 0, err
	})
}

func (s *Store) fillGaps(ctx context.Context, fetch Fetch, since model.Time) error {
	for below := id.Forever; ; {
		gaps := slices.DeleteFunc(s.wanted(), func(g Gap) bool { return g.Through > below })
		if len(gaps) == 0 {
			return nil
		}
		gap := gaps[len(gaps)-1]
		body, err := fetch(ctx, gap.After, gap.Through, since)
		if err != nil {
			return err
		}
		filled, err := s.Import(body, gap)
		if _ = body.Close(); err != nil {
			return err
		}
		if !filled {
			below = gap.After
		} else if s.room() < 0 {
			return errNoRoom
		}
	}
}

// ErrUnwritten says that a replica cannot tell what it lacks.
var ErrUnwritten = errors.New("it cannot write its own history")

// Lacks reports whether another replica has any history that this one has yet to copy. It first reads all of its own, to find any damage.
func (s *Store) Lacks(ctx context.Context, fetch Fetch, now time.Time) (lacks bool, _ error) {
	if err := s.awaitScrub(ctx); err != nil {
		return false, err
	}
	// What it has given up is a gap only once something later is written.
	v, err := s.View(ctx, s.queue.newest())
	if err != nil {
		return false, ErrUnwritten
	}
	v.Close()
	since := model.TimeOf(now.Add(-s.keep.Period))
	for _, gap := range s.wanted() {
		body, err := fetch(ctx, gap.After, gap.Through, since)
		if err != nil {
			return false, err
		}
		_, err = readPreface(body)
		if _ = body.Close(); !errors.Is(err, io.EOF) {
			return err == nil, err
		}
	}
	err = s.eachFuller(ctx, fetch, since, func(_, _ *span, _ io.Reader) (bool, error) { lacks = true; return false, nil })
	return lacks, err
}

// Repair fills gaps from the other replicas until ctx ends. It waits until peers knows them all.
func (s *Store) Repair(ctx context.Context, peers func() (others []Fetch, all bool), now func() time.Time) {
	var last time.Time
	for answered := true; pause.For(ctx, seekEvery) == nil; {
		if time.Since(last) < fillEvery && (!answered || !s.unsought()) {
			continue
		}
		gaps, wanted := s.missing(), s.wanted()
		others, all := peers()
		if !all {
			continue
		}
		answered = true
		for _, fetch := range others {
			attempt, cancel := context.WithTimeout(ctx, fetchTime)
			if err := s.Fill(attempt, fetch, now()); err != nil {
				answered = false
				s.log.Debug("cannot copy history from another controller", "error", err)
			}
			cancel()
		}
		last = time.Now()
		if slices.Equal(wanted, s.wanted()) {
			s.tried.Store(&wanted)
		}
		if answered && slices.Equal(gaps, s.missing()) {
			s.sought.Store(&gaps)
		}
	}
}
