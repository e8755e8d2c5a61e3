package history

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Path is where a replica serves its history to the others. It is on the API's port, so that a long copy delays no vote.
const Path = "/internal/history"

const (
	rangeQuery = "after=%d&through=%d&since=%d"
	flushEvery = time.Second
	fillEvery  = 3 * time.Second
	fetchTime  = 2 * time.Minute
)

// Handler serves Path to those who know the secret.
func (s *Store) Handler(secret string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var after, through id.Version
		var since state.Time
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+secret)) != 1 {
			http.Error(w, "this is for the controllers alone", http.StatusUnauthorized)
		} else if _, err := fmt.Sscanf(r.URL.RawQuery, rangeQuery, &after, &through, &since); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else if s.Export(r.Context(), w, after, through, since, 1) != nil {
			panic(http.ErrAbortHandler) // so that the part is not taken for the whole
		}
	})
}

// Peer fetches from the Handler of the replica whose API is at host:port.
func Peer(client *http.Client, addr, secret string) Fetch {
	return func(ctx context.Context, after, through id.Version, since state.Time) (io.ReadCloser, error) {
		r, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+addr+Path+"?"+fmt.Sprintf(rangeQuery, after, through, since), nil)
		if err != nil {
			return nil, err
		}
		r.Header.Set("Authorization", "Bearer "+secret)
		answer, err := client.Do(r)
		if err != nil {
			return nil, err
		}
		if answer.StatusCode != http.StatusOK {
			return nil, errors.Join(fmt.Errorf("%s answered %s", addr, answer.Status), answer.Body.Close())
		}
		return answer.Body, nil
	}
}

// Write flushes and prunes until ctx ends.
func (s *Store) Write(ctx context.Context) {
	for pause.For(ctx, flushEvery) == nil {
		s.Flush()
		s.Prune(time.Now())
	}
}

// Repair fills gaps from the other replicas until ctx ends.
func (s *Store) Repair(ctx context.Context, peers func() []Fetch) {
	for pause.For(ctx, fillEvery) == nil {
		for _, fetch := range peers() {
			attempt, cancel := context.WithTimeout(ctx, fetchTime)
			if err := s.Fill(attempt, fetch, time.Now()); err != nil {
				s.log.Debug("cannot copy history from another controller", "error", err)
			}
			cancel()
		}
	}
}
