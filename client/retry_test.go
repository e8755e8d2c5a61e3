package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

func dated(version string, h http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.VersionHeader, version)
		h(w, r)
	}
}

func TestAWriteInDoubtIsNotGivenANewerDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outdated := answering(http.StatusPreconditionRequired, client.Error{Code: client.CodeOutdated})
		tenant, played := connect(t, client.Config{}, inTurn(
			noQuorum, dated("5", outdated), dated("6", noQuorum), dated("900", outdated), // a call whose key is forgotten
			dated("901", outdated), enforced))
		_, err := tenant.DeleteVM(t.Context(), "a")
		if e, _ := errors.AsType[*client.Error](err); e == nil || !e.InDoubt {
			t.Errorf("got %v", err)
		}
		time.Sleep(time.Hour)
		_, err = tenant.DeleteVM(t.Context(), "b")
		var dates []string
		for _, r := range played.requests {
			dates = append(dates, r.Header.Get(client.VersionHeader))
		}
		if err != nil || !slices.Equal(dates, []string{"0", "0", "5", "5", "0", "901"}) {
			t.Errorf("%v, with the dates %q", err, dates)
		}
	})
}

func TestACallersDateIsKept(t *testing.T) {
	tenant, played := connect(t, client.Config{}, inTurn(dated("900", answering(http.StatusPreconditionRequired, client.Error{Code: client.CodeOutdated})), enforced))
	_, err := tenant.DeleteVM(t.Context(), "a", client.IdempotencyKey("key"), client.SentAfter(5))
	if e, _ := errors.AsType[*client.Error](err); e == nil || !e.InDoubt || len(played.requests) != 1 || played.requests[0].Header.Get(client.VersionHeader) != "5" {
		t.Errorf("%v, after %d requests", err, len(played.requests))
	}
}

func TestARedirectIsNotFollowed(t *testing.T) {
	tenant, played := connect(t, client.Config{}, inTurn(http.RedirectHandler("/elsewhere", http.StatusFound).ServeHTTP, enforced))
	if _, err := tenant.DeleteVM(t.Context(), "a"); err == nil || len(played.requests) != 1 {
		t.Errorf("%v, after %d requests", err, len(played.requests))
	}
}

func TestAWriteThatTheTransportRepeatedIsInDoubt(t *testing.T) {
	var server *httptest.Server
	server = httptest.NewTLSServer(inTurn(enforced, func(http.ResponseWriter, *http.Request) {
		_ = server.Listener.Close()
		panic(http.ErrAbortHandler)
	}))
	defer server.Close()
	c, err := client.New(client.Config{Endpoints: []string{server.URL}, HTTPClient: server.Client(), RetryFor: time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Tenant(client.Self).DeleteVM(t.Context(), "a"); err != nil {
		t.Fatal(err)
	}
	_, err = c.Tenant(client.Self).DeleteVM(t.Context(), "b")
	if e, _ := errors.AsType[*client.Error](err); e == nil || !e.InDoubt {
		t.Errorf("got %+v", e)
	}
}

func TestARefusalOfTheTransportsRepeatLeavesAWriteInDoubt(t *testing.T) {
	revoked := answering(http.StatusUnauthorized, client.Error{Code: client.CodeUnauthorized})
	tenant, _ := connect(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
		for range 2 {
			httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{})
		}
		revoked(w, r)
	})
	_, err := tenant.DeleteVM(t.Context(), "a")
	if e, _ := errors.AsType[*client.Error](err); e == nil || e.Code != client.CodeUnauthorized || !e.InDoubt {
		t.Errorf("got %+v", e)
	}
}

func TestAnImportThatEndsInAnInternalErrorIsInDoubt(t *testing.T) {
	for code, want := range map[client.Code]bool{client.CodeInternal: true, client.CodeInvalid: false} {
		tenant, _ := connect(t, client.Config{}, inTurn(answering(http.StatusOK, nil), answering(http.StatusInternalServerError, client.Error{Code: code})))
		_, err := tenant.ImportDisk(t.Context(), "a", client.DiskImport{File: strings.NewReader("disk")})
		if e, _ := errors.AsType[*client.Error](err); e == nil || e.Code != code || e.InDoubt != want {
			t.Errorf("got %+v", e)
		}
	}
}

func TestALargeChangeIsGivenTimeToUpload(t *testing.T) {
	for size, bytesPerSecond := range map[int]time.Duration{3 << 20: 250_000, 700_000: 32_000} {
		synctest.Test(t, func(t *testing.T) {
			tenant, _ := connect(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
				select {
				case <-time.After(time.Duration(r.ContentLength) * time.Second / bytesPerSecond):
					enforced(w, r)
				case <-r.Context().Done():
				}
			})
			if _, err := tenant.CreateVM(t.Context(), client.VMSpec{UserData: strings.Repeat("x", size)}); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAWriteThatLearnsItsDateLateIsSentOnceMore(t *testing.T) {
	outdated := dated("5", answering(http.StatusPreconditionRequired, client.Error{Code: client.CodeOutdated}))
	late := func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(50 * time.Millisecond)
		outdated(w, r)
	}
	for succeeds, second := range map[bool]http.HandlerFunc{true: enforced, false: outdated} {
		synctest.Test(t, func(t *testing.T) {
			tenant, played := connect(t, client.Config{RetryFor: time.Millisecond}, inTurn(late, second, enforced))
			if _, err := tenant.DeleteVM(t.Context(), "a"); (err == nil) != succeeds || len(played.requests) != 2 {
				t.Errorf("%v, after %d requests", err, len(played.requests))
			}
		})
	}
}

func TestAControllerWithNoQuorumGivesNoDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cutOff := dated("5", answering(http.StatusServiceUnavailable, client.Error{Code: client.CodeUnavailable}))
		outdated := dated("9", answering(http.StatusPreconditionRequired, client.Error{Code: client.CodeOutdated}))
		tenant, _ := connect(t, client.Config{}, inTurn(cutOff, cutOff, outdated, enforced))
		if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil {
			t.Error(err)
		}
	})
}

func TestAReplayedDeletionOfATenantIsNotTakenAtItsWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pending := answering(http.StatusGatewayTimeout, client.Error{Code: client.CodeWaitTimeout, Change: &client.Change{Version: 7, Stage: client.Committed}})
		tenant, played := connect(t, client.Config{}, inTurn(noQuorum, enforced, pending, enforced))
		change, err := tenant.Delete(t.Context())
		if last := played.requests[len(played.requests)-1]; err != nil || !change.Done() || len(played.requests) != 4 || last.URL.Path != "/v1/changes/7" {
			t.Errorf("%v, after %d requests, the last for %s", err, len(played.requests), last.URL)
		}
	})
}

func TestAPlanOrAProbeIsNeverInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tenant, _ := connect(t, client.Config{}, noQuorum)
		_, planned := tenant.Plan(t.Context(), "groups: {}")
		_, probed := tenant.Probe(t.Context(), client.ProbeRequest{})
		for _, err := range []error{planned, probed} {
			if e, _ := errors.AsType[*client.Error](err); e == nil || e.InDoubt {
				t.Errorf("got %#v", err)
			}
		}
	})
}

func TestAWaitForVMsIsHeldLongEvenWithProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pending := &client.Change{Version: 7, Stage: client.Enforced, PendingVMs: []client.VMID{"vm-1"}}
		stopping := answering(http.StatusGatewayTimeout, client.Error{Code: client.CodeWaitTimeout, Change: pending})
		tenant, played := connect(t, client.Config{}, inTurn(stopping, stopping, enforced))
		if _, err := tenant.Change(t.Context(), []client.Edit{{StopVM: "a"}}, client.OnProgress(func(*client.Change) {})); err != nil {
			t.Fatal(err)
		}
		for i, want := range []string{"200ms", "2s", "4s"} {
			if got := played.requests[i].URL.Query().Get("timeout"); got != want {
				t.Errorf("request %d was held for %s, want %s", i, got, want)
			}
		}
	})
}

func TestADeadEndpointDoesNotHideAnothersReason(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusing := answering(http.StatusServiceUnavailable, client.Error{Code: client.CodeUnavailable, Message: "no majority"})
		for _, other := range []http.HandlerFunc{paused, answering(http.StatusBadGateway, nil), noQuorum} {
			tenant, _ := connect(t, client.Config{RetryFor: time.Nanosecond}, refusing, other)
			if _, err := tenant.Get(t.Context()); err == nil || !strings.Contains(err.Error(), "no majority; ") {
				t.Error(err)
			}
		}
		time.Sleep(time.Minute) // until the client's checks of them end
	})
}
