package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// controllers plays a handler for each endpoint, with no network, so that tests can run on a fake clock.
type controllers struct {
	test     context.Context
	handlers map[string]http.HandlerFunc
	mu       sync.Mutex
	requests []*http.Request // but for those that only ask whether it is ready
}

func (c *controllers) RoundTrip(r *http.Request) (*http.Response, error) {
	c.mu.Lock()
	if r.URL.Path != "/readyz" {
		c.requests = append(c.requests, r)
	}
	c.mu.Unlock()
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(c.test, cancel)()
	w, r := httptest.NewRecorder(), r.WithContext(ctx)
	c.handlers[r.Host](w, r)
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return w.Result(), nil
}

func connect(t *testing.T, cfg client.Config, handlers ...http.HandlerFunc) (*client.TenantClient, *controllers) {
	played := &controllers{test: t.Context(), handlers: map[string]http.HandlerFunc{}}
	for i, h := range handlers {
		cfg.Endpoints = append(cfg.Endpoints, fmt.Sprintf("c%d.test:7443", i))
		played.handlers[cfg.Endpoints[i]] = h
	}
	cfg.HTTPClient = &http.Client{Transport: played}
	c, err := client.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	return c.Tenant(client.Self), played
}

func answering(status int, body any) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "3")
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(body)
	}
}

// inTurn answers with each handler once, and then always with the last.
func inTurn(handlers ...http.HandlerFunc) http.HandlerFunc {
	var mu sync.Mutex
	return func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		h := handlers[0]
		if r.URL.Path != "/readyz" {
			handlers = handlers[min(1, len(handlers)-1):]
		}
		mu.Unlock()
		h(w, r)
	}
}

var (
	enforced   = answering(http.StatusOK, client.Change{Tenant: "t-1", Version: 7, Stage: client.Enforced})
	noQuorum   = answering(http.StatusServiceUnavailable, client.Error{Code: client.CodeUnavailable})
	overloaded = answering(http.StatusTooManyRequests, client.Error{Code: client.CodeOverloaded})
)

func paused(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

// A command makes few calls, and `palisade up` points to the first controller's console, which charts only its own writes.
func TestCallsBeginAtTheFirstEndpoint(t *testing.T) {
	tenant, played := connect(t, client.Config{}, enforced, enforced, enforced)
	for i, want := range []string{"c0.test:7443", "c1.test:7443", "c2.test:7443", "c0.test:7443"} {
		if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil || played.requests[i].Host != want {
			t.Errorf("call %d went to %s: %v", i, played.requests[i].Host, err)
		}
	}
}

func TestANewClientGetsItsDateWithoutASecondConnection(t *testing.T) {
	outdated := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.VersionHeader, "6")
		answering(http.StatusPreconditionRequired, client.Error{Code: client.CodeOutdated})(w, r)
	}
	tenant, played := connect(t, client.Config{}, inTurn(outdated, enforced), enforced)
	if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil || len(played.requests) != 2 {
		t.Fatalf("%v, after %d requests", err, len(played.requests))
	}
	if again := played.requests[1]; again.Host != played.requests[0].Host || again.Header.Get(client.VersionHeader) != "6" {
		t.Errorf("it was sent again to %s with %v", again.Host, again.Header)
	}
}

func TestAWriteFailsOverUnderOneKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, played := connect(t, client.Config{}, paused, noQuorum, enforced)
		if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil || len(played.requests) != 2 { // it finds out about the second meanwhile
			t.Fatalf("%v, after %d requests", err, len(played.requests))
		}
		for _, r := range played.requests {
			if key := r.Header.Get("Idempotency-Key"); key == "" || key != played.requests[0].Header.Get("Idempotency-Key") {
				t.Errorf("the attempt on %s has the key %q", r.Host, key)
			}
		}

		began := time.Now()
		for range 100 {
			if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil {
				t.Fatal(err)
			}
		}
		if time.Since(began) > 0 || len(played.requests) != 102 {
			t.Errorf("later calls took %v and %d requests", time.Since(began), len(played.requests)-2)
		}
	})
}

func TestAControllerThatRecoversIsUsedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, played := connect(t, client.Config{}, inTurn(noQuorum, enforced), enforced)
		for range 100 {
			if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil {
				t.Fatal(err)
			}
			time.Sleep(100 * time.Millisecond)
		}
		if last := played.requests[len(played.requests)-2:]; last[0].Host == last[1].Host {
			t.Errorf("only %s is used", last[0].Host)
		}
	})
}

func TestASilentControllerDelaysOnlyTheFirstCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, _ := connect(t, client.Config{}, paused, enforced)
		delayed := 0
		for range 100 {
			began := time.Now()
			if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil {
				t.Fatal(err)
			}
			if time.Since(began) > 0 {
				delayed++
			}
			time.Sleep(200 * time.Millisecond)
		}
		time.Sleep(3 * time.Second)
		if delayed != 1 {
			t.Errorf("%d calls were delayed", delayed)
		}
	})
}

func late(delay *atomic.Int64) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-time.After(time.Duration(delay.Load())):
		case <-r.Context().Done():
		}
		enforced(w, r)
	}
}

func TestASlowControllerIsLeftOutUntilItRecovers(t *testing.T) {
	for _, by := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var usual, delay atomic.Int64
			usual.Store(int64(5 * time.Millisecond))
			tenant, played := connect(t, client.Config{}, late(&usual), late(&delay), late(&usual))
			share := func(length time.Duration) (percent int) {
				var all sync.WaitGroup
				played.requests = nil
				for range length / (5 * time.Millisecond) {
					all.Go(func() {
						began := time.Now()
						if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil || time.Since(began) > 1100*time.Millisecond {
							t.Errorf("slower by %v: %v after %v", by, err, time.Since(began))
						}
					})
					time.Sleep(5 * time.Millisecond)
				}
				all.Wait()
				sent := len(played.requests)
				return 100 - 100*len(slices.DeleteFunc(played.requests, func(r *http.Request) bool { return r.Host == "c1.test:7443" }))/sent
			}
			delay.Store(int64(by))
			share(1500 * time.Millisecond)
			during := share(10 * time.Second)
			delay.Store(usual.Load())
			share(3 * time.Second)
			if after := share(time.Second); during > 0 || after < 30 {
				t.Errorf("slower by %v, it had %d%% of the calls, and then %d%%", by, during, after)
			}
		})
	}
}

// To send the write again would add to the load of a busy cluster, and leave it in doubt.
func TestAControllerThatAnswersOthersIsGivenLonger(t *testing.T) {
	for _, try := range []struct {
		takes    time.Duration
		attempts int
	}{{4 * time.Second, 1}, {time.Minute, 2}} {
		synctest.Test(t, func(t *testing.T) {
			var attempts atomic.Int32
			tenant, _ := connect(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("Idempotency-Key") == "slow" && attempts.Add(1) == 1 {
					select {
					case <-time.After(try.takes):
					case <-r.Context().Done():
					}
				}
				enforced(w, r)
			})
			var others sync.WaitGroup
			others.Go(func() {
				for range 200 {
					time.Sleep(100 * time.Millisecond)
					_, _ = tenant.DeleteVM(t.Context(), "b")
				}
			})
			if _, err := tenant.DeleteVM(t.Context(), "a", client.IdempotencyKey("slow")); err != nil || int(attempts.Load()) != try.attempts {
				t.Errorf("an answer that takes %v: %v, after %d attempts", try.takes, err, attempts.Load())
			}
			others.Wait()
		})
	}
}

func TestStatusOutlastsAControllersWaitForAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, played := connect(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
			select {
			case <-time.After(2600 * time.Millisecond): // with three round trips of 200 ms
				_, _ = io.WriteString(w, `{"tenants": 3}`)
			case <-r.Context().Done():
			}
		})
		c, err := client.New(client.Config{Endpoints: []string{"c0.test:7443"}, HTTPClient: &http.Client{Transport: played}, RetryFor: 5 * time.Second})
		if err != nil {
			t.Fatal(err)
		}
		if status, err := c.Status(t.Context()); err != nil || status.Tenants != 3 {
			t.Errorf("it got %v, %v", status, err)
		}
	})
}

func TestASilentControllerKeepsItsCallsInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		delay.Store(int64(time.Second))
		ready := func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodGet {
				overloaded(w, r)
			}
		}
		tenant, _ := connect(t, client.Config{NoRetryOverloaded: true}, ready, late(&delay))
		if _, err := tenant.DeleteVM(t.Context(), "a"); client.CodeOf(err) != client.CodeOverloaded {
			t.Fatalf("got %v, want the 429", err)
		}
		began := time.Now()
		if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil || time.Since(began) != time.Second {
			t.Errorf("%v after %v", err, time.Since(began))
		}
		time.Sleep(3 * time.Second)
	})
}

func TestAWholePolicyIsGivenLongerUnlessItsControllerIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		delay.Store(int64(20 * time.Second))
		tenant, played := connect(t, client.Config{}, late(&delay))
		_, exportErr := tenant.Export(t.Context())
		_, planErr := tenant.Plan(t.Context(), "")
		_, applyErr := tenant.Apply(t.Context(), "")
		if err := errors.Join(exportErr, planErr, applyErr); err != nil || len(played.requests) != 3 {
			t.Errorf("three calls made %d requests: %v", len(played.requests), err)
		}

		tenant, _ = connect(t, client.Config{}, paused, enforced)
		began := time.Now()
		if _, err := tenant.Apply(t.Context(), ""); err != nil || time.Since(began) > 2500*time.Millisecond {
			t.Errorf("past a silent controller: %v, after %v", err, time.Since(began))
		}
	})
}

func TestEveryControllerIsTriedBeforeACallFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, _ := connect(t, client.Config{RetryFor: 5 * time.Second}, paused, paused, paused, paused, enforced)
		if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil {
			t.Error(err)
		}
		// One that has no quorum is not ready either, and still answers for its status.
		tenant, _ = connect(t, client.Config{RetryFor: 5 * time.Second}, paused, paused, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/readyz" {
				noQuorum(w, r)
			} else {
				enforced(w, r)
			}
		})
		for range 4 {
			if _, err := tenant.Get(t.Context()); err != nil {
				t.Error(err)
			}
		}
		time.Sleep(time.Minute) // until the client's checks of the others end
	})
}

func TestAnOutageEndsInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, _ := connect(t, client.Config{RetryFor: 5 * time.Second}, noQuorum, paused)
		began := time.Now()
		_, err := tenant.DeleteVM(t.Context(), "a")
		if e, _ := errors.AsType[*client.Error](err); e == nil || e.Code != client.CodeUnavailable || !e.InDoubt || time.Since(began) > 8*time.Second {
			t.Errorf("%+v after %v", e, time.Since(began))
		}
	})
}

func TestAnOutagesBacklogWaitsQuietly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, outage = 2000, 30 * time.Second
		began := time.Now()
		back := func(w http.ResponseWriter, r *http.Request) {
			if time.Since(began) < outage {
				noQuorum(w, r)
			} else {
				enforced(w, r)
			}
		}
		tenant, played := connect(t, client.Config{RetryFor: time.Minute}, back, back, back)
		var all sync.WaitGroup
		for range calls {
			all.Go(func() {
				if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(outage / calls)
		}
		all.Wait()
		if len(played.requests) > 5*calls || time.Since(began) > outage+time.Second/2 {
			t.Errorf("%d requests, and the last answer after %v", len(played.requests), time.Since(began))
		}
	})
}

func TestAnOutagesBacklogGoesOnlyToTheControllerThatIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 2000
		began := time.Now()
		var futile atomic.Int32
		down := func(w http.ResponseWriter, r *http.Request) {
			futile.Add(1)
			noQuorum(w, r)
		}
		back := func(w http.ResponseWriter, r *http.Request) {
			if time.Since(began) < 3*time.Second {
				down(w, r)
			} else {
				enforced(w, r)
			}
		}
		tenant, _ := connect(t, client.Config{}, down, back, down)
		var all sync.WaitGroup
		for range calls {
			all.Go(func() {
				if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		all.Wait()
		if futile.Load() > calls/10 {
			t.Errorf("%d requests went to controllers that were down", futile.Load())
		}
	})
}

func TestACallAfterAnOutageWaitsForNoSlowOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var down atomic.Bool
		var held atomic.Int32
		tenant, _ := connect(t, client.Config{RetryFor: time.Millisecond}, func(w http.ResponseWriter, r *http.Request) {
			if down.Load() {
				noQuorum(w, r)
				return
			}
			if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "slow") {
				held.Add(1)
				time.Sleep(time.Second)
			}
			enforced(w, r)
		})
		down.Store(true)
		_, _ = tenant.DeleteVM(t.Context(), "a")
		down.Store(false)
		var all sync.WaitGroup
		defer all.Wait()
		for range 8 {
			all.Go(func() { _, _ = tenant.DeleteVM(t.Context(), "slow") })
		}
		synctest.Wait()
		if held.Load() != 8 {
			t.Fatalf("the controller holds %d calls", held.Load())
		}
		began := time.Now()
		if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil || time.Since(began) > 0 {
			t.Errorf("%v, after %v", err, time.Since(began))
		}
	})
}

func TestOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		patient, _ := connect(t, client.Config{}, inTurn(overloaded, enforced))
		if _, err := patient.DeleteVM(t.Context(), "a"); err != nil || time.Since(began) < 3*time.Second {
			t.Errorf("%v after %v, with a Retry-After of 3 s", err, time.Since(began))
		}
		hasty, played := connect(t, client.Config{NoRetryOverloaded: true}, inTurn(overloaded, noQuorum, overloaded, enforced))
		if _, err := hasty.DeleteVM(t.Context(), "a"); client.CodeOf(err) != client.CodeOverloaded {
			t.Errorf("got %v, want the 429", err)
		}
		// Here the first attempt may have committed, so a 429 would be a false "nothing happened".
		if _, err := hasty.DeleteVM(t.Context(), "a"); err != nil {
			t.Errorf("a write in doubt ended with %v", err)
		}
		for i, r := range played.requests {
			if said := r.Header.Get(client.InDoubtHeader) == "true"; said != (i > 1) {
				t.Errorf("request %d said that it was in doubt: %v", i, said)
			}
		}
	})
}

func TestARunawayCallerDoesNotMultiplyItsLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, played := connect(t, client.Config{}, overloaded)
		const calls = 20_000
		var all sync.WaitGroup
		for range calls {
			all.Go(func() {
				if _, err := tenant.DeleteVM(t.Context(), "a"); client.CodeOf(err) != client.CodeOverloaded {
					t.Errorf("got %v, want the 429", err)
				}
			})
			time.Sleep(time.Second / 2000)
		}
		all.Wait()
		if len(played.requests) > calls*5/4 {
			t.Errorf("%d calls made %d requests", calls, len(played.requests))
		}

		tenant, played = connect(t, client.Config{}, overloaded)
		if _, err := tenant.DeleteVM(t.Context(), "a", client.NoRetryOverloaded()); client.CodeOf(err) != client.CodeOverloaded || len(played.requests) != 1 {
			t.Errorf("told not to retry: %v, after %d requests", err, len(played.requests))
		}
	})
}

func TestALongWaitTakesFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		done := time.Now().Add(6500 * time.Millisecond)
		tenant, played := connect(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
			hold, _ := time.ParseDuration(r.URL.Query().Get("timeout"))
			time.Sleep(min(hold, time.Until(done)))
			if time.Now().Before(done) {
				answering(http.StatusGatewayTimeout, client.Error{Code: client.CodeWaitTimeout, Change: &client.Change{Version: 7, Stage: client.Committed}})(w, r)
			} else {
				enforced(w, r)
			}
		})
		if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil || len(played.requests) != 3 || time.Now().After(done) {
			t.Errorf("%v, after %d requests and %v late", err, len(played.requests), time.Since(done))
		}
	})
}

func TestOnlyAVerdictEndsDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for code, want := range map[client.Code]bool{client.CodeNotFound: false, client.CodeUnauthorized: true} {
			tenant, _ := connect(t, client.Config{}, inTurn(paused, answering(http.StatusBadRequest, client.Error{Code: code})))
			for _, key := range []string{"", "of an earlier call"} {
				_, err := tenant.DeleteVM(t.Context(), "a", client.IdempotencyKey(key))
				if e, _ := errors.AsType[*client.Error](err); e == nil || e.InDoubt != want {
					t.Errorf("with the key %q: %+v", key, e)
				}
			}
		}
	})
}

func TestAFullWindowIsRetriedUnderANewKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		full := answering(http.StatusTooManyRequests, client.Error{Code: client.CodeWindowFull})
		tenant, played := connect(t, client.Config{}, inTurn(full, enforced, full, enforced))
		_, err := tenant.DeleteVM(t.Context(), "a")
		if key := func(i int) string { return played.requests[i].Header.Get("Idempotency-Key") }; err != nil || key(0) == key(1) {
			t.Errorf("%v, under the key %s", err, key(0))
		}
		if _, err := tenant.DeleteVM(t.Context(), "a", client.IdempotencyKey("mine")); client.CodeOf(err) != client.CodeWindowFull {
			t.Errorf("under the caller's key: %v", err)
		}
	})
}

func TestAWaitOutlivesItsController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committed := &client.Change{Tenant: "t-1", Epoch: "e", Version: 7, Stage: client.Committed, Results: []client.EditResult{{VM: "vm-1"}},
			Progress: &client.Progress{Hosts: 40, Done: 37, Waiting: []client.Holder{{Name: "host-12", LosesLeaseInMS: 3100}}}}
		timedOut := answering(http.StatusGatewayTimeout, client.Error{Code: client.CodeWaitTimeout, Change: committed})
		tenant, played := connect(t, client.Config{}, inTurn(timedOut, paused), inTurn(timedOut, enforced))
		var lines []string
		done, err := tenant.CreateVM(t.Context(), client.VMSpec{}, client.OnProgress(func(c *client.Change) { lines = append(lines, c.Summary()) }))
		if err != nil || !done.Done() || done.Results[0].VM != "vm-1" || !slices.Contains(lines, "37 of 40 hosts; host-12 loses its lease in 3.1 s") {
			t.Errorf("%+v, %v, after %q", done, err, lines)
		}
		for _, r := range played.requests[1:] {
			if r.Method != http.MethodGet || r.URL.Path != "/v1/tenants/t-1/changes/7" || r.URL.Query().Get("epoch") != "e" {
				t.Errorf("after the commit came %s %s", r.Method, r.URL)
			}
		}
	})
}

func TestAWaitStaysWithTheControllerThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timedOut := answering(http.StatusGatewayTimeout, client.Error{Code: client.CodeWaitTimeout, Change: &client.Change{Version: 7, Stage: client.Committed}})
		tenant, played := connect(t, client.Config{}, inTurn(timedOut, timedOut, enforced), paused, paused)
		if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil || len(played.requests) != 3 {
			t.Errorf("%v, after %d requests", err, len(played.requests))
		}
	})
}

func TestListsFollowCursors(t *testing.T) {
	tenant, played := connect(t, client.Config{}, inTurn(
		answering(http.StatusOK, client.Page[client.VM]{Items: []client.VM{{Name: "a"}}, Next: "a&b"}),
		answering(http.StatusOK, client.Page[client.VM]{Items: []client.VM{{Name: "b"}}}),
	))
	vms, err := client.All(tenant.VMs(t.Context(), client.VMFilter{Label: "k=v"}))
	if query := played.requests[1].URL.Query(); err != nil || len(vms) != 2 || query.Get("cursor") != "a&b" || query.Get("label") != "k=v" {
		t.Errorf("%v, %v, by %v", vms, err, query)
	}
}

func TestANameCannotChangeTheRoute(t *testing.T) {
	tenant, played := connect(t, client.Config{}, enforced)
	for _, name := range []client.VMID{"", ".", "..", "../groups/x", "a?b"} {
		_, _ = tenant.VM(t.Context(), name)
		rest, ok := strings.CutPrefix(played.requests[len(played.requests)-1].URL.RequestURI(), "/v1/tenants/self/vms/")
		if !ok || strings.Trim(rest, ".") == "" || strings.ContainsAny(rest, "/?") {
			t.Errorf("%q became %q", name, rest)
		}
	}
}

func TestAnUntrustedControllerIsNotRetried(t *testing.T) {
	server := httptest.NewTLSServer(enforced)
	defer server.Close()
	c, err := client.New(client.Config{Endpoints: []string{server.URL}, RetryFor: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.Ready(ctx); client.CodeOf(err) != client.CodeUntrusted {
		t.Errorf("got %v", err)
	}
	if _, err := client.New(client.Config{Endpoints: []string{"http://c0.test"}}); err == nil {
		t.Error("a token could be sent in the clear")
	}
}

func TestAnEndpointWithNoPortMeansTheDefault(t *testing.T) {
	for endpoint, want := range map[string]string{
		"c.test": "c.test:7443", "https://c.test/": "c.test:7443", "[::1]": "[::1]:7443", "c.test:443": "c.test:443",
	} {
		played := &controllers{test: t.Context(), handlers: map[string]http.HandlerFunc{want: answering(http.StatusOK, client.Tenant{})}}
		c, err := client.New(client.Config{Endpoints: []string{endpoint}, HTTPClient: &http.Client{Transport: played}})
		if err == nil {
			_, err = c.Tenant(client.Self).Get(t.Context())
		}
		if err != nil || played.requests[0].Host != want {
			t.Errorf("%q did not reach %s: %v", endpoint, want, err)
		}
	}
}

// With syncs of 1.2 s, a write and its check take four of them.
func TestAControllerThatIsReadyIsGivenTimeForSlowDisks(t *testing.T) {
	slow := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" {
			select {
			case <-time.After(4800 * time.Millisecond):
			case <-r.Context().Done():
			}
		}
		enforced(w, r)
	}
	for _, handlers := range [][]http.HandlerFunc{{slow}, {slow, slow, slow}} {
		synctest.Test(t, func(t *testing.T) {
			tenant, played := connect(t, client.Config{}, handlers...)
			if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil || len(played.requests) != 1 {
				t.Errorf("with %d controllers: %v, after %d attempts", len(handlers), err, len(played.requests))
			}
		})
	}
}
