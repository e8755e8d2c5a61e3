package fleet

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// Warmth is what stubs would hold if they had pulled all their tenants at one version.
type Warmth struct {
	Head    id.Version
	Tenants map[record.Host][]id.Tenant
}

// Warm puts some stubs' filters in that state, before their first agents start. An agent continues from
// its filter's head, as after a restart, so it asks for none of the snapshots that a stub would discard.
func (w *Worker) Warm(warmth Warmth, _ *None) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	group, ctx := errgroup.WithContext(w.ctx)
	group.SetLimit(enrolmentsAtOnce)
	for number, tenants := range warmth.Tenants {
		group.Go(func() error {
			h := w.hosts[number].(*packedHost)
			keys, err := fetchKeys(ctx, w.controllers[int(number)%len(w.controllers)], h.enrolled.TLS())
			if err != nil {
				return fmt.Errorf("get the keys of host-%d: %w", number, err)
			}
			h.boot.Load().path.(*stubPath).warm(keys, warmth.Head, tenants)
			return nil
		})
	}
	return group.Wait()
}

func fetchKeys(ctx context.Context, controller string, credentials *tls.Config) (keys wire.EpochKeys, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+controller+wire.KeysPath, bytes.NewReader(wire.Marshal(nil)))
	if err != nil {
		return keys, err
	}
	response, err := (&http.Transport{TLSClientConfig: credentials, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return keys, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return keys, err
	} else if response.StatusCode != http.StatusOK {
		return keys, fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(body))
	}
	err = wire.Unmarshal(body, &keys)
	return keys, err
}

// firstMemo is the least of an agent's memo from which it continues. With any less it pulls a reset, which Status.StubResets counts.
type firstMemo struct {
	Epoch id.Epoch  `cbor:"1,keyasint"`
	Keys  wire.Keys `cbor:"3,keyasint"`
}

func (s *stubPath) warm(keys wire.EpochKeys, head id.Version, tenants []id.Tenant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.Epoch, s.state.Head, s.state.Memo = keys.Epoch, head, wire.Marshal(firstMemo(keys))
	for _, t := range tenants {
		s.tenants[t] = true
	}
}
