package controller

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
)

// unlogged is a backend whose results count at once, while its log holds no check of them until it is given a command.
type unlogged struct {
	*apitest.Backend
	log *consensus.Node
}

func (u unlogged) Consensus() *consensus.Node { return u.log }

// checksAll is a machine whose every command brings the check of all results.
type checksAll struct{}

func (checksAll) Apply([][]byte)                  {}
func (checksAll) Snapshot() func(io.Writer) error { return nil }
func (checksAll) Restore(io.Reader) error         { return nil }
func (checksAll) Expect(uint64)                   {}
func (checksAll) Release(uint64)                  {}
func (checksAll) Checks() ([]consensus.Check, error) {
	return []consensus.Check{{At: 1 << 40, Sum: 1}}, nil
}

func TestOnlyAWriteWaitsForItsCheckToBeLogged(t *testing.T) {
	t.Parallel()
	for want, then := range map[int]func(*consensus.Node){
		http.StatusOK:                 func(log *consensus.Node) { apitest.Must(0, log.Propose([]byte{1})) },
		http.StatusServiceUnavailable: func(log *consensus.Node) { log.Halt(errors.New("its memory has failed")) },
	} {
		cluster, log := apitest.Start(t), soleVoter(t, checksAll{}, checksAll{})
		apitest.Must(0, log.Read(t.Context()))
		server := api.New(unlogged{cluster.Backend, log}, api.Options{History: cluster.History})
		ask := func(method, path, body string) int {
			r, w := httptest.NewRequestWithContext(t.Context(), method, path, strings.NewReader(body)), httptest.NewRecorder()
			r.Header.Set("Authorization", "Bearer "+cluster.Access.Token)
			server.ServeHTTP(w, r)
			return w.Code
		}
		answered := make(chan int, 1)
		go func() { answered <- ask(http.MethodPost, "/v1/tenants", `{"name":"acme"}`) }()
		awaitThat(t, "a read shows the tenant", func() bool { return ask(http.MethodGet, "/v1/tenants/acme", "") == http.StatusOK })
		select {
		case got := <-answered:
			t.Fatalf("the write gives %d before its check is logged", got)
		case <-time.After(100 * time.Millisecond):
		}
		then(log)
		if got := <-answered; got != want {
			t.Errorf("the write gives %d, want %d", got, want)
		}
	}
}
