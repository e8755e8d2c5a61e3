package controller

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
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
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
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

// soleVoter opens a log whose only member is number 1.
func soleVoter(t *testing.T, m consensus.Machine, checker consensus.Checker) *consensus.Node {
	dir, listener := t.TempDir(), apitest.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	log := apitest.Must(consensus.Open(consensus.Config{
		ID: 1, Cluster: "test", Dir: dir + "/log", MembersFile: dir + "/members", AppliedFile: dir + "/applied", Listener: listener, Machine: m, Checker: checker,
		Members: []consensus.Member{{ID: 1, Addr: listener.Addr().String(), Voter: true}}, ServerTLS: &tls.Config{}, ClientTLS: &tls.Config{},
	}))
	t.Cleanup(func() { log.Close() })
	return log
}

func awaitThat(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("never: ", what)
		}
	}
}

func TestAControllerThatDiffersAnswersNoClientBeforeItHalts(t *testing.T) {
	t.Parallel()
	c := &controller{Config: Config{Now: time.Now, Wall: time.Now}, replica: replica.New(time.Now(), replica.Config{Salt: 1, Checked: true})}
	m := &astray{machine: machine{c}, sound: replica.New(time.Now(), replica.Config{Salt: 3})}
	c.log = soleVoter(t, m, m)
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
	operator := apitest.Must(c.Submit(t.Context(), &state.Command{Genesis: &state.Genesis{Epoch: 1, OperatorToken: state.HashToken("secret"), Revision: revision.Current}})).Token
	start := (&state.Command{Rollout: &rollout.Command{Start: 1}}).Encode()
	apitest.Must(0, c.log.Propose(start))
	awaitThat(t, "it answers while it agrees", func() bool { return ask("/v1/tenants") == http.StatusOK })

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
	awaitThat(t, "it halts", func() bool { return c.log.Halted() != nil })
}

// checkedAlone has logged a genesis. Its samples count as controller 2's, so that the voter's are another's.
func checkedAlone(t *testing.T) *controller {
	c := &controller{Config: Config{Node: new(home.Controller), Now: time.Now, Wall: time.Now}, replica: replica.New(time.Now(), replica.Config{Salt: 1, Checked: true}), diverged: newSignal()}
	c.Node.ID = 2
	m := &astray{machine: machine{c}, sound: replica.New(time.Now(), replica.Config{Salt: 3})}
	c.log = soleVoter(t, m, m)
	apitest.Must(0, c.log.Read(t.Context()))
	apitest.Must(0, c.log.Propose((&state.Command{Genesis: &state.Genesis{Epoch: 1, OperatorToken: state.HashToken("secret"), Revision: revision.Current}}).Encode()))
	awaitThat(t, "it starts", func() bool { return c.replica.Agreed() != 0 })
	c.leadership.Store(new(leadership))
	return c
}

func TestAnIdleControllerWhoseRecordsDifferHalts(t *testing.T) {
	t.Parallel()
	c := checkedAlone(t)
	v := c.replica.Agreed()
	c.onMessage(1, sample{v, c.replica.State().Fingerprint() + 1}.encode(0))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c.compareStates(ctx)
	if d := c.replica.Diverged(); c.log.Halted() == nil || d == nil || d.Version <= v || len(c.diverged) == 0 {
		t.Errorf("the log's halt is %v, and the divergence %+v", c.log.Halted(), d)
	}
}

// haltsAlone has a lone controller take three samples, each after a command. Its token is altered just before the one given.
func haltsAlone(t *testing.T, alteredBefore int) bool {
	c := checkedAlone(t)
	for n := range 3 {
		token, v := c.replica.State().TokenWithHash(state.HashToken("secret")), c.replica.Agreed()
		apitest.Must(0, c.log.Propose((&state.Command{Actor: token.ID, CreateTenant: &state.CreateTenant{Name: fmt.Sprint("t", n)}}).Encode()))
		awaitThat(t, "it is checked", func() bool { return c.replica.Agreed() > v })
		if n == alteredBefore {
			token.Created++
		}
		if c.takeSample(t.Context(), c.replica.State()); c.log.Halted() != nil {
			return true
		}
	}
	return false
}

func TestALoneControllerHaltsOnlyIfItsMemoryChanges(t *testing.T) {
	if sound, altered := haltsAlone(t, -1), haltsAlone(t, 2); sound || !altered {
		t.Errorf("a sound one halts: %v; an altered one: %v", sound, altered)
	}
}

func TestALoneControllerSavesNoAlteredRecord(t *testing.T) {
	c := checkedAlone(t)
	c.history.Store = apitest.Must(history.Open(t.TempDir(), history.Retention{}, nil))
	defer c.history.Close()
	c.takeSample(t.Context(), c.replica.State())
	save := func() error { return machine{c}.Snapshot()(io.Discard) }
	apitest.Must(0, save())
	c.replica.State().TokenWithHash(state.HashToken("secret")).Created++
	if err := save(); err == nil || c.log.Halted() == nil {
		t.Errorf("the snapshot gives %v, and the halt is %v", err, c.log.Halted())
	}
}

func TestKnownALoneControllerMissesAChangeBeforeARecordsFirstSample(t *testing.T) {
	known.Issue(t, !haltsAlone(t, 0))
}

func TestAHaltedControllerKeepsNoUncheckedHistory(t *testing.T) {
	t.Chdir(t.TempDir()) // It stands for the controller's folder.
	c := &controller{Config: Config{Node: new(home.Controller), Log: slog.New(slog.DiscardHandler)}, replica: replica.New(time.Now(), replica.Config{Salt: 1, Checked: true}), diverged: make(signal)}
	c.history.Store = apitest.Must(history.Open(t.TempDir(), history.Retention{}, nil))
	defer c.history.Close()
	bystander := &astray{machine: machine{&controller{replica: replica.New(time.Now(), replica.Config{Salt: 3})}}}
	c.log = soleVoter(t, bystander, nil)
	apply := func(command *state.Command) replica.Applied {
		results := apitest.Must(c.replica.Apply(time.Now(), [][]byte{command.Encode()}))
		c.history.applied(c.replica, results)
		return results[0]
	}
	genesis := apply(&state.Command{Genesis: &state.Genesis{Epoch: 1, Revision: revision.Current}})
	c.replica.Expect(c.replica.Check())
	c.replica.Expect(replica.Check{Version: apply(&state.Command{Actor: genesis.Token, CreateTenant: &state.CreateTenant{Name: "wrong"}}).Version, Results: 1})

	ctx, cancel := context.WithCancel(t.Context())
	go func() { c.diverged <- struct{}{}; cancel() }()
	c.reportDivergence(ctx)
	c.history.Flush()
	view := apitest.Must(c.history.View(t.Context(), 0))
	defer view.Close()
	if last := apitest.Must(view.Last(t.Context(), history.Tenant(id.Fleet))); last == nil || last.Version != genesis.Version {
		t.Errorf("the last record is %+v", last)
	}
}
