package controller

import (
	"bytes"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// astray is a replica that misreads one name. Its log gets the checks of a sound one, as a follower's does, unless they are delayed.
type astray struct {
	machine
	sound   *replica.Replica
	delayed atomic.Bool
}

func (a *astray) Apply(commands [][]byte) {
	apitest.Must(a.sound.Apply(a.Now(), commands))
	for _, command := range commands {
		for _, r := range apitest.Must(a.replica.Apply(a.Now(), [][]byte{bytes.ReplaceAll(command, []byte("right"), []byte("wrong"))})) {
			a.submissions.resolve(&r)
		}
	}
}

func (a *astray) Check() (consensus.Check, error) {
	if _, err := a.machine.Check(); err != nil || a.delayed.Load() {
		return consensus.Check{}, err
	}
	first := a.sound.Check()
	return consensus.Check{At: uint64(first.Version), Sum: uint64(first.Results)}, nil
}

func TestAControllerThatDiffersAnswersNoClientBeforeItHalts(t *testing.T) {
	t.Parallel()
	dir, listener := t.TempDir(), apitest.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	c := &controller{Config: Config{Now: time.Now, Wall: time.Now}, replica: replica.New(time.Now(), replica.Config{Salt: 1, Checked: true})}
	m := &astray{machine: machine{c}, sound: replica.New(time.Now(), replica.Config{Salt: 3})}
	c.log = apitest.Must(consensus.Open(consensus.Config{
		ID: 1, Cluster: "test", Dir: dir + "/log", MembersFile: dir + "/members", AppliedFile: dir + "/applied", Listener: listener, Machine: m, Checker: m,
		Members: []consensus.Member{{ID: 1, Addr: listener.Addr().String(), Voter: true}}, ServerTLS: &tls.Config{}, ClientTLS: &tls.Config{},
	}))
	defer c.log.Close()
	server := api.New(c, api.Options{})
	ask := func(path string) int {
		r, w := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer secret")
		server.ServeHTTP(w, r)
		if strings.Contains(w.Body.String(), "wrong") {
			t.Errorf("%s gives %s", path, w.Body)
		}
		return w.Code
	}
	await := func(what string, holds func() bool) {
		for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("never: ", what)
			}
		}
	}
	operator := apitest.Must(c.Submit(t.Context(), &state.Command{Genesis: &state.Genesis{Epoch: 1, OperatorToken: state.HashToken("secret"), Revision: revision.Current}})).Token
	start := (&state.Command{Rollout: &rollout.Command{Start: 1}}).Encode()
	apitest.Must(0, c.log.Propose(start))
	await("it answers while it agrees", func() bool { return ask("/v1/tenants") == http.StatusOK })

	m.delayed.Store(true)
	apitest.Must(c.Submit(t.Context(), &state.Command{Actor: operator, CreateTenant: &state.CreateTenant{Name: "right"}}))
	for path, want := range map[string]int{"/v1/tenants": http.StatusServiceUnavailable, "/v1/tenants/right": http.StatusServiceUnavailable, "/healthz": http.StatusNoContent} {
		began := time.Now()
		if got := ask(path); got != want {
			t.Errorf("%s gives %d, want %d", path, got, want)
		} else if took := time.Since(began); got == http.StatusServiceUnavailable && took < 4*time.Second {
			t.Errorf("%s is refused after %v, which two slow commits can take", path, took)
		}
	}
	m.delayed.Store(false)
	apitest.Must(0, c.log.Propose(start))
	await("it halts", func() bool { return c.log.Halted() != nil })
}
