package api_test

import (
	"context"
	"encoding/json"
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
