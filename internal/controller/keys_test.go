package controller_test

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/controller"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

func TestTheLeaderAgesUndatedKeysByItsSteadyClock(t *testing.T) {
	t.Parallel()
	dir, at := t.TempDir(), node.AddressesAt(netip.AddrPortFrom(local.LoopbackBlock().Next(), node.APIPort))
	var operator access.Access
	apitest.Must(0, home.Found(func(a access.Access) error { operator = a; return nil },
		home.Founder{Dir: dir, ControllerSpec: home.ControllerSpec{Name: "c", Voter: true, Listen: at, Advertise: at}}))
	var skipped atomic.Int64
	cfg := controller.Config{
		Node: apitest.Must(home.OpenController(dir)), Log: slog.New(slog.DiscardHandler),
		Wall: func() time.Time { return time.Now().Add(time.Duration(skipped.Load())) },
		Now:  func() time.Time { return time.Now().Add(time.Duration(skipped.Load())) },
	}
	var running sync.WaitGroup
	t.Cleanup(func() { running.Wait(); cfg.Node.Close() })
	running.Go(func() { apitest.Must(0, controller.Run(t.Context(), cfg)) })
	c := apitest.Must(operator.Client()).WithRetryFor(time.Minute)
	apitest.Must(client.All(c.Controllers(t.Context())))

	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(operator.CA))
	request := apitest.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+at.API+"/v1/tokens", strings.NewReader(`{"role":"operator"}`)))
	request.Header = http.Header{"Authorization": {"Bearer " + operator.Token}, "Idempotency-Key": {"undated"}}
	answer, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}).RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	answer.Body.Close()

	// Nothing else is logged in a cluster with no hosts, so each new version is a tick.
	version := func() client.Version { return apitest.Must(c.Digest(t.Context(), 0)).Version }
	eventually(t, "the clock has its marks", func() bool { return len(apitest.Must(c.Clock(t.Context())).Machines) == 1 })
	before := version()
	skipped.Store(int64(model.TickEvery))
	eventually(t, "a tick is logged", func() bool { return version() > before })
}
