package api_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/lab/lean"
)

// laborious takes time over each read of a VM, within its turn.
type laborious struct {
	api.Backend
	takes time.Duration
}

func (b *laborious) Sightings() func(rollout.SessionRef) rollout.Sighting {
	time.Sleep(b.takes)
	return b.Backend.Sightings()
}

// pipes is a listener whose connections work under synctest.
type pipes struct {
	net.Listener
	dialled chan net.Conn
}

func (l pipes) Accept() (net.Conn, error) {
	if conn, open := <-l.dialled; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipes) Close() error { close(l.dialled); return nil }

func (l pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	l.dialled <- far
	return near, nil
}

// screenings counts the refusals that no route has seen, which are those with no version.
type screenings struct {
	http.RoundTripper
	count *atomic.Int32
}

func (s screenings) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := s.RoundTripper.RoundTrip(r)
	if err == nil && answer.StatusCode == http.StatusTooManyRequests && answer.Header.Get(client.VersionHeader) == "" && answer.Header.Get(client.PaceHeader) != "" {
		s.count.Add(1)
	}
	return answer, err
}

func countTurns(t *testing.T, turns *share.Turns) (n int) {
	for ; ; n++ {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		end := turns.Take(ctx, share.Holder{Tenant: id.Tenant(n)}, time.Second)
		if cancel(); end == nil {
			return n
		}
		defer end()
	}
}

func TestAFloodThatQueuesForTurnsIsServedAtFullRateAndTheRestIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	const best, calm, flood = 1000, time.Second, 3 * time.Second
	c := apitest.Start(t)
	var tokens []string
	for i := range 41 {
		tenant := c.NewTenant(fmt.Sprint("t", i))
		must(tenant.CreateVM(t.Context(), client.VMSpec{Name: "a"}))
		tokens = append(tokens, tenant.Token.Secret)
	}
	for _, deaf := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			backend, listener := &laborious{Backend: c.Backend}, pipes{dialled: make(chan net.Conn)}
			routes := api.New(backend, api.Options{})
			routes.Reads.LetPass(0) // Here a read takes no processor, so only turns can stand for those.
			backend.takes = time.Duration(countTurns(t, routes.Reads)) * time.Second / best
			server := frame.NewServer(routes, &tls.Config{Certificates: c.HTTP.TLS.Certificates, SessionTicketsDisabled: true})
			go server.ServeTLS(listener, "", "") //nolint:errcheck // it ends when it is closed
			var served, screened atomic.Int32
			shared := must(client.New(client.Config{Endpoints: []string{"127.0.0.1:1"}, NoRetryOverloaded: true, IgnoreHolds: deaf, NewTransport: func() http.RoundTripper {
				return screenings{&lean.Transport{TLS: trusting(c.Access.CA, "127.0.0.1:1"), Dial: listener.dial, Silence: time.Minute}, &screened}
			}}))
			var all sync.WaitGroup
			rng, began := rand.New(rand.NewPCG(1, 2)), time.Now()
			for n := 0; time.Since(began) < calm+flood; n++ {
				tenant, sent, gap := 1+rng.IntN(1+rng.IntN(40)), time.Since(began), 2*time.Second/best
				if sent > calm {
					gap = time.Second / best / 4
				}
				if n%1000 == 0 {
					tenant = 0
				}
				all.Go(func() {
					err := shared.WithToken(tokens[tenant]).Get(t.Context(), "/v1/tenants/self/vms/a", nil)
					took := time.Since(began) - sent
					if err == nil && sent > calm && sent+took < calm+flood {
						served.Add(1)
					}
					if err != nil && (client.CodeOf(err) != client.CodeOverloaded || tenant == 0 || sent < calm || took > 100*time.Millisecond) || took > time.Second && sent > 2*calm {
						t.Errorf("deaf %v: tenant %d's read at %v took %v: %v", deaf, tenant, sent, took, err)
					}
				})
				time.Sleep(gap)
			}
			all.Wait()
			if share := float64(served.Load()) / best / flood.Seconds(); share < 0.9 || screened.Load() == 0 {
				t.Errorf("deaf %v: it served %.2f of its best, and screened out %d", deaf, share, screened.Load())
			}
			_ = server.Close()
			time.Sleep(time.Hour)
		})
	}
}
