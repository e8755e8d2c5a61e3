package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestAControllerStaysUntilItsHistoryIsCopied(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	newcomer := must(history.Open(t.TempDir(), history.Retention{}, nil))
	defer newcomer.Close()
	peers := map[string]history.Peer{}
	for i, h := range []*history.Store{c.History, newcomer} {
		server := httptest.NewTLSServer(h.Handler("secret"))
		defer server.Close()
		addr := server.Listener.Addr().String()
		peers[addr] = history.Peer{Client: server.Client(), Addr: addr, Secret: "secret"}
		record := &model.Controller{Node: uint64(70 + i), Name: []string{"old", "new"}[i], APIAddr: addr, HostsAddr: addr, PeerAddr: addr}
		if refused := must(c.Submit(ctx, &apply.Command{PutController: record})).Err; refused != nil {
			t.Fatal(refused)
		}
	}
	c.Peek(func(st *store.View) { newcomer.Loaded(st.Ledger().Version()) })
	newcomer.Flush()
	server := api.New(c.Backend, api.Options{History: newcomer, HistoryAt: func(addr string) history.Peer { return peers[addr] }})
	ask := func(method, path string) *httptest.ResponseRecorder {
		return serveAsOperator(t, c, server, method, path)
	}
	copying := func() bool {
		var status client.Status
		must(0, json.Unmarshal(ask(http.MethodGet, "/v1/status").Body.Bytes(), &status))
		return strings.Contains(strings.Join(status.Problems, "\n"), "controller new has yet to copy")
	}
	if got := ask(http.MethodDelete, "/v1/controllers/old"); got.Code != http.StatusServiceUnavailable || !copying() {
		t.Fatalf("before the copy, status names it: %v; the removal gives %d %s", copying(), got.Code, got.Body)
	}
	for _, peer := range peers {
		must(0, newcomer.Fill(ctx, peer.Fetch, c.Time()))
	}
	if still, got := copying(), ask(http.MethodDelete, "/v1/controllers/old"); got.Code != http.StatusNoContent || still {
		t.Errorf("after the copy, status names it: %v; the removal gives %d %s", still, got.Code, got.Body)
	}
}

func TestAControllerThatRunsStaysUntilItHasSaidWhatHistoryItHas(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	newcomer := must(history.Open(t.TempDir(), history.Retention{}, nil))
	defer newcomer.Close()
	closed := httptest.NewTLSServer(nil)
	closed.Close()
	addr := closed.Listener.Addr().String()
	for name, node := range map[string]uint64{"running": uint64(c.Backend.Consensus().Status().ID), "dead": 70} {
		record := &model.Controller{Node: node, Name: name, APIAddr: addr, HostsAddr: addr, PeerAddr: addr}
		if refused := must(c.Submit(ctx, &apply.Command{PutController: record})).Err; refused != nil {
			t.Fatal(refused)
		}
	}
	c.Peek(func(st *store.View) { newcomer.Loaded(st.Ledger().Version()) })
	newcomer.Flush()
	server := api.New(c.Backend, api.Options{History: newcomer, HistoryAt: func(addr string) history.Peer { return history.Peer{Client: closed.Client(), Addr: addr} }})
	if got := serveAsOperator(t, c, server, http.MethodDelete, "/v1/controllers/running"); !strings.Contains(got.Body.String(), "may have history") {
		t.Errorf("the one that runs: %d %s", got.Code, got.Body)
	}
	if got := serveAsOperator(t, c, server, http.MethodDelete, "/v1/controllers/dead"); got.Code != http.StatusNoContent {
		t.Errorf("the dead one: %d %s", got.Code, got.Body)
	}
}

// askOthers makes one round of the repair, which a controller makes as soon as it has a gap.
func askOthers(t *testing.T, h *history.Store, others ...history.Fetch) {
	h.Flush()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	h.Repair(ctx, func() ([]history.Fetch, bool) { cancel(); return others, true }, time.Now)
}

func TestAControllerThatHasYetToCopyItsHistorySendsReadersToAnother(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme, gone := c.NewTenant("acme"), c.NewTenant("gone")
	made := must(acme.CreateVM(ctx, client.VMSpec{Name: "old"}))
	at, address := string(client.AtTime(tick())), made.Results[0].Address
	must(acme.DeleteVM(ctx, "old"))
	must(c.Operator.Tenant(gone.ID).Delete(ctx))

	const elsewhere = http.StatusServiceUnavailable
	reads := []struct {
		path string
		// unheard is its status while another controller is silent, and lost that once none is found to have the history.
		unheard, lost int
	}{
		{fmt.Sprint("/v1/tenants/acme/events?after=", made.Version-1), elsewhere, http.StatusGone},
		{fmt.Sprint("/v1/tenants/acme/events?vm=old&after=", made.Version-1), http.StatusNotFound, http.StatusNotFound},
		{fmt.Sprint("/v1/tenants/", gone.ID, "/events?after=", made.Version), http.StatusNotFound, http.StatusNotFound},
		{"/v1/tenants/acme/audit", http.StatusOK, http.StatusOK},
		{"/v1/tenants/acme/audit?vm=old", http.StatusNotFound, http.StatusNotFound},
		{fmt.Sprint("/v1/tenants/acme/explain?from=old&to=192.0.2.1&traffic=tcp/1&at=", made.Version), elsewhere, http.StatusGone},
		{"/v1/addresses/" + address + "?at=" + at, elsewhere, http.StatusGone},
		{"/v1/addresses/" + address + "/ports/80?at=" + at, elsewhere, http.StatusGone},
	}
	wiped := func() (*history.Store, func(path string, want int)) {
		h := must(history.Open(t.TempDir(), history.Retention{}, nil))
		t.Cleanup(func() { _ = h.Close() })
		c.Peek(func(st *store.View) { h.Loaded(st.Ledger().Version()) })
		h.Flush()
		server := api.New(c.Backend, api.Options{History: h})
		return h, func(path string, want int) {
			t.Helper()
			got := firstAnswer(t, c, server, path)
			for giveUp := time.Now().Add(time.Minute); strings.Contains(got.Body.String(), "could not read its history in time") && time.Now().Before(giveUp); { // as a client does
				got = firstAnswer(t, c, server, path)
			}
			if got.Code != want || want == elsewhere && !strings.Contains(got.Body.String(), "may yet copy it") {
				t.Errorf("%s gives %d %s, and not %d", path, got.Code, got.Body, want)
			}
		}
	}
	h, expect := wiped()
	for _, read := range reads {
		expect(read.path, elsewhere)
	}
	askOthers(t, h, func(context.Context, id.Version, id.Version, model.Time) (io.ReadCloser, error) {
		return nil, net.ErrClosed
	})
	for _, read := range reads {
		expect(read.path, read.unheard)
	}
	askOthers(t, h)
	for _, read := range reads {
		expect(read.path, read.lost)
	}

	h, expect = wiped()
	c.History.Flush()
	askOthers(t, h, func(_ context.Context, after, through id.Version, since model.Time) (io.ReadCloser, error) {
		var segment bytes.Buffer
		return io.NopCloser(&segment), c.History.Export(ctx, &segment, after, through, since, 1)
	})
	for _, read := range reads {
		expect(read.path, http.StatusOK)
	}
}

// firstAnswer ends a stream at its first line.
func firstAnswer(t *testing.T, c *apitest.Cluster, server http.Handler, path string) *httptest.ResponseRecorder {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	r, w := httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+c.Access.Token)
	server.ServeHTTP(&stalledWriter{ResponseRecorder: w, wrote: func([]byte) { cancel() }}, r)
	return w
}

func serveAsOperator(t *testing.T, c *apitest.Cluster, server http.Handler, method, path string) *httptest.ResponseRecorder {
	r, w := httptest.NewRequestWithContext(t.Context(), method, path, nil), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+c.Access.Token)
	server.ServeHTTP(w, r)
	return w
}

// slowCheckup holds the status up for as long as a roll call waits for a paused controller.
type slowCheckup struct {
	*apitest.Backend
	over atomic.Bool
}

func (b *slowCheckup) AwaitFleet(context.Context, time.Duration) error {
	time.Sleep(consensus.LagAllowed)
	b.over.Store(true)
	return nil
}

func TestStatusAnswersInTimeAfterASlowRollCall(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	closed := must(new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0"))
	defer closed.Close()
	slow := &slowCheckup{Backend: c.Backend}
	far := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if slow.over.Load() {
			<-r.Context().Done()
			panic(http.ErrAbortHandler) // to return would answer, and a client that is still closing could take that
		}
	}))
	defer far.Close()
	addr := far.Listener.Addr().String()
	for name, at := range map[string]string{"far": addr, "closed": closed.Addr().String()} {
		record := &model.Controller{Node: uint64(80 + len(name)), Name: name, APIAddr: at, HostsAddr: at, PeerAddr: at}
		if refused := must(c.Submit(ctx, &apply.Command{PutController: record})).Err; refused != nil {
			t.Fatal(refused)
		}
	}
	server := api.New(slow, api.Options{History: c.History, HistoryAt: func(addr string) history.Peer { return history.Peer{Client: far.Client(), Addr: addr} }})
	began := time.Now()
	got := serveAsOperator(t, c, server, http.MethodGet, "/v1/status").Body.String()
	if took := time.Since(began); took >= 2*consensus.LagAllowed {
		t.Errorf("it took %v", took)
	}
	if !strings.Contains(got, "controller far did not say in time") || strings.Contains(got, "controller closed did not say in time") {
		t.Errorf("it says %s", got)
	}
}
