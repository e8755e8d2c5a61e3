package api_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// The played cluster answers reads without its log.
func TestAClusterThatCommitsNothingIsNeitherReadyNorHealthy(t *testing.T) {
	c := apitest.Start(t)
	must(0, c.Operator.Ready(t.Context()))
	must(0, c.Consensus().Close())
	if answer := send(t, c, "", "GET /readyz", ""); answer.err.Status != http.StatusServiceUnavailable {
		t.Errorf("/readyz says %s", answer.body)
	}
	if problems := must(c.Operator.Status(t.Context())).Problems; !strings.Contains(strings.Join(problems, "\n"), "no write has committed") {
		t.Errorf("the problems are %q", problems)
	}
}

func TestStatusNamesAHostThatCannotPull(t *testing.T) {
	c := apitest.Start(t)
	var h model.Host
	c.Peek(func(st *store.View) { h, _ = st.HostNamed("host-2") })
	must(c.Submit(t.Context(), &apply.Command{Note: &model.HostNote{Host: h.ID, CutOff: true}}))
	if p := must(c.Operator.Status(t.Context())).Problems; len(p) != 1 || !strings.Contains(p[0], "cannot pull") || !strings.HasSuffix(p[0], ": host-2") {
		t.Errorf("the problems are %q", p)
	}
}

func TestStatusNamesADeletedTenantByItsID(t *testing.T) {
	c, ctx := startCluster(t, 3), t.Context()
	must(c.Client.CreateTenant(ctx, client.TenantSpec{Name: "gone"}))
	gone := c.Client.Tenant("gone")
	must(gone.Change(ctx, []client.Edit{{CreateVM: &client.VMSpec{Name: "a"}}}))
	tenant := must(gone.Get(ctx)).ID
	for _, h := range c.Hosts {
		must(0, h.Stop())
	}
	must(gone.DeleteWithVMs(ctx, client.NoWait()))
	rollouts := must(c.Client.Status(ctx)).Rollouts
	if !slices.ContainsFunc(rollouts, func(r client.Rollout) bool { return r.Name == string(tenant) }) {
		t.Errorf("the rollouts are %+v", rollouts)
	}
}

// justCommitted is a cluster with one change, which has waited for a host for so long.
type justCommitted struct {
	api.Backend
	age time.Duration
}

func (b justCommitted) Fleet() rollout.Overview {
	o := b.Backend.Fleet()
	progress := rollout.Progress{Hosts: 1, Waiting: []rollout.Waiting{{Host: o.Hosts[0].Host}}}
	o.Pending, o.Rollouts = 1, []rollout.Rollout{{Tenant: id.Fleet, Version: 7, Age: b.age, Pending: 1, Progress: progress}}
	return o
}

// A busy cluster always has changes in flight, so only one that is overdue is a fault.
func TestStatusNamesAChangesHostAtOnceAndFailsOnceItIsOverdue(t *testing.T) {
	c := apitest.Start(t)
	for age, healthy := range map[time.Duration]bool{time.Millisecond: true, time.Second: false} {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/status", nil)
		r.Header.Set("Authorization", "Bearer "+c.Access.Token)
		w, status := httptest.NewRecorder(), client.Status{}
		api.New(justCommitted{c.Backend, age}, api.Options{History: c.History}).ServeHTTP(w, r)
		must(0, json.Unmarshal(w.Body.Bytes(), &status))
		if status.Healthy != healthy || len(status.Rollouts) != 1 || !strings.Contains(status.Rollouts[0].Progress.String(), "waiting for host-") {
			t.Errorf("after %v: %s", age, w.Body)
		}
	}
}

// heldChecks counts the checks of a cluster, and keeps them from ending until every caller is asking.
type heldChecks struct {
	api.Backend
	checks atomic.Int32
	asking sync.WaitGroup
}

func (b *heldChecks) Fleet() rollout.Overview {
	b.checks.Add(1)
	b.asking.Wait()
	return b.Backend.Fleet()
}

func TestCallersOfStatusShareTheirChecks(t *testing.T) {
	const crowd = 200
	c := apitest.Start(t)
	backend := &heldChecks{Backend: c.Backend}
	server := api.New(backend, api.Options{History: c.History})
	backend.asking.Add(crowd)
	var callers sync.WaitGroup
	for range crowd {
		callers.Go(func() {
			r, w := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/status", nil), httptest.NewRecorder()
			r.Header.Set("Authorization", "Bearer "+c.Access.Token)
			backend.asking.Done()
			server.ServeHTTP(w, r)
			if !strings.Contains(w.Body.String(), `"healthy":true`) {
				t.Errorf("status says %s", w.Body)
			}
		})
	}
	callers.Wait()
	if checks := backend.checks.Load(); checks > crowd/4 {
		t.Errorf("%d callers made %d checks", crowd, checks)
	}
}

func TestStatusFailsWhileAHostsEarlierLeaseIsWaitedOut(t *testing.T) {
	c := apitest.Start(t)
	var old rollout.Host
	c.Peek(func(st *store.View) {
		h, _ := st.HostNamed("host-2")
		old = *st.Ledger().Host(h.ID)
	})
	rollOut := func(command rollout.Command) []string {
		must(c.Submit(t.Context(), &apply.Command{Rollout: &command}))
		return must(c.Operator.Status(t.Context())).Problems
	}
	join := &rollout.Join{Host: old.ID, Token: 2, After: old.Latest, Tunnel: old.Tunnel, Lease: time.Second}
	if p := rollOut(rollout.Command{Join: join}); len(p) != 1 || !strings.HasSuffix(p[0], "waited out: host-2") {
		t.Errorf("after the new join, the problems are %q", p)
	}
	if p := rollOut(rollout.Command{Losses: []rollout.SessionRef{{Host: old.ID, Session: old.Latest}}}); len(p) != 0 {
		t.Errorf("once the old lease is lost, the problems are %q", p)
	}
}

func TestStatusNamesAControllerThatHasNotRecordedItself(t *testing.T) {
	c := apitest.Start(t)
	must(c.Submit(t.Context(), &apply.Command{RemoveController: &apply.RemoveController{Node: 1}}))
	if p := must(c.Operator.Status(t.Context())).Problems; len(p) != 1 || !strings.Contains(p[0], "record its addresses") {
		t.Errorf("the problems are %q", p)
	}
}
