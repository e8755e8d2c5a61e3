package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// call serves one request with no network.
func call(ctx context.Context, server http.Handler, w http.ResponseWriter, token, request string) {
	method, path, _ := strings.Cut(request, " ")
	r := httptest.NewRequestWithContext(ctx, method, path, nil)
	r.Header.Set("Authorization", "Bearer "+token)
	r.ProtoMajor = 2
	server.ServeHTTP(w, r)
}

func statusOf(ctx context.Context, server http.Handler, token, request string) int {
	w := httptest.NewRecorder()
	call(ctx, server, w, token, request)
	return w.Code
}

// It is not parallel, since it counts the whole process's allocations.
func TestDecodingTakesMemoryNearTheBodysSize(t *testing.T) {
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	for field, body := range map[string]string{
		"edits":                     `{"edits":` + listOf("{}", 1_390_000) + `}`,
		"edits[0].create_vm.groups": `{"edits":[{"create_vm":{"groups":` + listOf(`""`, 1_390_000) + `}}]}`,
		"":                          `{"edits":` + listOf(`{"create_group":{"rules":`+listOf("{}", 1000)+`}}`, 1300) + `}`,
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		got := send(t, c, acme.Token.Secret, "POST /v1/tenants/self/changes", body)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; got.err.Code != client.CodeInvalid || got.err.Field != field || used > 4*uint64(len(body)) {
			t.Errorf("a body of %d bytes took %d, and got %s", len(body), used, got.body)
		}
	}
}

// deaf is a client that takes no answer. Like the HTTP server, it buffers a small one.
type deaf struct {
	*httptest.ResponseRecorder
	deadline time.Time
	stuck    *atomic.Int64
}

func (d *deaf) SetWriteDeadline(t time.Time) error { d.deadline = t; return nil }

func (d *deaf) Write(p []byte) (int, error) {
	if len(p) < 4096 {
		return len(p), nil
	}
	d.stuck.Add(int64(len(p)))
	defer d.stuck.Add(-int64(len(p)))
	if d.deadline.IsZero() {
		select {}
	}
	time.Sleep(time.Until(d.deadline))
	return 0, os.ErrDeadlineExceeded
}

func TestUnreadAnswersAreBoundedAndEnd(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	loud, quiet := c.NewTenant("loud"), c.NewTenant("quiet")
	labels := map[string]string{}
	for i := range 32 {
		labels[fmt.Sprint("k", i)] = strings.Repeat("v", 255)
	}
	for range 100 {
		must(loud.CreateVM(t.Context(), client.VMSpec{Labels: labels}))
	}
	sibling := must(loud.Client.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleTenant}))
	synctest.Test(t, func(t *testing.T) {
		server := api.New(c.Backend, api.Options{})
		var all sync.WaitGroup
		var stuck atomic.Int64
		for range 200 {
			all.Go(func() {
				call(t.Context(), server, &deaf{ResponseRecorder: httptest.NewRecorder(), stuck: &stuck}, loud.Token.Secret, "GET /v1/tenants/self/vms")
			})
		}
		synctest.Wait()
		if held := stuck.Load(); held == 0 || held > 80<<20 {
			t.Errorf("%d bytes of answers are held", held)
		}
		for _, token := range []string{quiet.Token.Secret, sibling.Secret} {
			if got := statusOf(t.Context(), server, token, "GET /v1/tenants/self/vms"); got != http.StatusOK {
				t.Errorf("another token got %d", got)
			}
		}
		if got := statusOf(t.Context(), server, loud.Token.Secret, "GET /v1/tenants/self/vms"); got != http.StatusTooManyRequests {
			t.Errorf("one more page got %d", got)
		}
		all.Wait()
		if got := statusOf(t.Context(), server, loud.Token.Secret, "GET /v1/tenants/self/vms"); got != http.StatusOK {
			t.Errorf("after the deadline, a page got %d", got)
		}
	})
}

// stalled is a cluster whose hosts answer no call and enforce nothing.
type stalled struct {
	api.Backend
	calls, reads atomic.Int32
	readTime     time.Duration
}

func (b *stalled) CallHost(ctx context.Context, _ id.Host, _ vm.Call) (vm.Answer, error) {
	b.calls.Add(1)
	<-ctx.Done()
	return vm.Answer{}, ctx.Err()
}

func (b *stalled) AwaitEnforced(ctx context.Context, _ id.Tenant, _ id.Version) error {
	b.calls.Add(1)
	<-ctx.Done()
	return ctx.Err()
}

func (b *stalled) Read(ctx context.Context, f func(*store.View)) error {
	b.reads.Add(1)
	time.Sleep(b.readTime)
	return b.Backend.Read(ctx, f)
}

func TestARunawayLeavesRoomForOthers(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	loud, quiet := c.NewTenant("loud"), c.NewTenant("quiet")
	for _, tenant := range []*apitest.Tenant{loud, quiet} {
		must(c.Operator.Tenant(tenant.ID).CreateVM(t.Context(), client.VMSpec{Name: "a", Host: "host-1"}))
	}
	sibling := must(loud.Client.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleTenant}))
	for _, try := range []struct {
		path       string
		sent, most int32
	}{{"/vms/a/console-log", 100, 16}, {"/changes/1", 16_000, 14_000}} {
		synctest.Test(t, func(t *testing.T) {
			hosts := &stalled{Backend: c.Backend}
			server := api.New(hosts, api.Options{})
			var all sync.WaitGroup
			get := func(token, tenant string) {
				all.Go(func() { statusOf(t.Context(), server, token, "GET /v1/tenants/"+tenant+try.path) })
			}
			for range try.sent {
				get(loud.Token.Secret, "loud")
			}
			synctest.Wait()
			held := hosts.calls.Load()
			get(quiet.Token.Secret, "quiet")
			get(sibling.Secret, "loud")
			get(c.Access.Token, "loud")
			synctest.Wait()
			if held == 0 || held > try.most || hosts.calls.Load() != held+3 {
				t.Errorf("%s: the runaway holds %d, and %d of 3 others were let in", try.path, held, hosts.calls.Load()-held)
			}
			all.Wait()
		})
	}
}

func TestUnknownTokensWaitForTheLogWithinABound(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	synctest.Test(t, func(t *testing.T) {
		slow := &stalled{Backend: c.Backend, readTime: time.Second}
		server := api.New(slow, api.Options{})
		var all sync.WaitGroup
		for range 16_000 {
			all.Go(func() { statusOf(t.Context(), server, "pal_guess", "GET /v1/whoami") })
		}
		synctest.Wait()
		if slow.reads.Load() > 14_000 {
			t.Errorf("%d are waiting", slow.reads.Load())
		}
		if got := statusOf(t.Context(), server, c.Access.Token, "GET /v1/whoami"); got != http.StatusOK {
			t.Errorf("the operator got %d", got)
		}
		all.Wait()
	})
}

// slowViews is a cluster whose state takes long to look at.
type slowViews struct{ api.Backend }

func (b slowViews) Peek(f func(*store.View)) {
	time.Sleep(100 * time.Millisecond)
	b.Backend.Peek(f)
}

func TestAWaitForACommittedChangeIsNotRefusedWithOtherReads(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	tenant := c.NewTenant("busy")
	synctest.Test(t, func(t *testing.T) {
		server := api.New(slowViews{c.Backend}, api.Options{})
		var all sync.WaitGroup
		var readsRefused, waitsFailed atomic.Int32
		for range 1500 {
			all.Go(func() {
				if statusOf(t.Context(), server, tenant.Token.Secret, "GET /v1/tenants/self/groups/default") == http.StatusTooManyRequests {
					readsRefused.Add(1)
				}
			})
			all.Go(func() {
				if statusOf(t.Context(), server, tenant.Token.Secret, "GET /v1/tenants/self/changes/1") != http.StatusOK {
					waitsFailed.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		all.Wait()
		if readsRefused.Load() == 0 || waitsFailed.Load() > 0 {
			t.Errorf("%d reads were refused, and %d waits failed", readsRefused.Load(), waitsFailed.Load())
		}
	})
}
