package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/spacing"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// swamped is a cluster whose hosts take no more edits until a time.
type swamped struct {
	api.Backend
	until time.Time
}

func (b swamped) Admits(id.Tenant, int) bool { return !time.Now().Before(b.until) }

func TestATenantThatSwampsAHostCanStillTakeAccessAway(t *testing.T) {
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	must(acme.Apply(t.Context(), "groups: {web: {rules: [ingress tcp/80 from web, ingress tcp/81 from web]}, db: {}}"))
	must(acme.CreateVM(t.Context(), client.VMSpec{Name: "a", Groups: []client.GroupID{"web", "db"}}))
	const grant = `{"edits": [{"add_member": {"group": "default", "vm": "a"}}]}`
	synctest.Test(t, func(t *testing.T) {
		for _, try := range []struct {
			what, method, path, body string
			lasts                    time.Duration
			inDoubt                  bool
			status                   int
		}{
			{"a grant", http.MethodPost, "changes", grant, timing.Renew, false, http.StatusTooManyRequests},
			{"another group", http.MethodPatch, "vms/a", `{"groups": ["web", "default"]}`, time.Hour, false, http.StatusTooManyRequests},
			{"another peer", http.MethodPut, "policy", `{"file": "groups: {web: {rules: [ingress tcp/80 from db]}, db: {}}"}`, time.Hour, false, http.StatusTooManyRequests},
			{"a group fewer", http.MethodPatch, "vms/a", `{"groups": ["web"]}`, time.Hour, false, http.StatusOK},
			{"a rule fewer", http.MethodPut, "policy", `{"file": "groups: {web: {rules: [ingress tcp/80 from web]}, db: {}}"}`, time.Hour, false, http.StatusOK},
			{"a quarantine", http.MethodPost, "changes", `{"edits": [{"quarantine": {"vm": "a"}}]}`, time.Hour, false, http.StatusOK},
			{"a grant in doubt", http.MethodPost, "changes", grant, time.Hour, true, http.StatusTooManyRequests},
			{"that again, as the host catches up", http.MethodPost, "changes", grant, timing.Renew, true, http.StatusOK},
			{"a grant before news of that has come", http.MethodPost, "changes", grant, timing.Share, false, http.StatusOK},
		} {
			r := httptest.NewRequestWithContext(t.Context(), try.method, "/v1/tenants/self/"+try.path+"?wait=committed", strings.NewReader(try.body))
			r.Header.Set("Authorization", "Bearer "+acme.Token.Secret)
			if try.inDoubt {
				r.Header.Set("Idempotency-Key", "0123456789abcdef0123456789abcdef")
				r.Header.Set(client.InDoubtHeader, "true")
			}
			w := httptest.NewRecorder()
			if api.New(swamped{c.Backend, time.Now().Add(try.lasts)}, api.Options{}).ServeHTTP(w, r); w.Code != try.status {
				t.Errorf("%s got %d %s", try.what, w.Code, w.Body)
			}
		}
	})
}

// windowed is a cluster whose hosts take so many edits at once.
type windowed struct {
	api.Backend
	burst int
}

func (b windowed) Admits(_ id.Tenant, edits int) bool { return edits <= b.burst }

func TestATenantThatSwampsAHostCanNarrowARuleAndHasItsAllowance(t *testing.T) {
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	file := func(rules ...string) string {
		for port := range 100 {
			rules = append(rules, fmt.Sprintf("egress tcp/%d to 11.0.0.0/8", 1+port))
		}
		return "groups: {web: {rules: [" + strings.Join(rules, ", ") + "]}}"
	}
	must(acme.Apply(t.Context(), file("ingress udp/10-20 from web")))
	edit := func(op, group, ports string) string {
		return fmt.Sprintf(`{%q: {"group": %q, "rule": {"direction": "ingress", "protocol": "udp", "ports": %q, "peer_group": "web"}}}`, op, group, ports)
	}
	edits := func(all ...string) string { return `{"edits": [` + strings.Join(all, ", ") + "]}" }
	synctest.Test(t, func(t *testing.T) {
		for _, try := range []struct {
			what, request, body string
			burst, status       int
		}{
			{"a wider rule", "PUT policy", applying(file("ingress udp/9-20 from web")), 0, http.StatusTooManyRequests},
			{"one within a rule that stays", "PUT policy", applying(file("ingress udp/10-20 from web", "ingress udp/11 from web")), 0, http.StatusTooManyRequests},
			{"a narrower rule", "PUT policy", applying(file("ingress udp/11-20 from web")), 0, http.StatusOK},
			{"a narrower one, by edits", "POST changes", edits(edit("add_rule", "web", "12-20"), edit("remove_rule", "web", "11-20")), 0, http.StatusOK},
			{"one in another group", "POST changes", edits(edit("add_rule", "default", "13-20"), edit("remove_rule", "web", "12-20")), 0, http.StatusTooManyRequests},
			{"two edits with room for one", "PUT policy", applying(file("ingress udp/30 from web")), 1, http.StatusTooManyRequests},
			{"two edits with room for two", "PUT policy", applying(file("ingress udp/30 from web")), 2, http.StatusOK},
		} {
			method, path, _ := strings.Cut(try.request, " ")
			r := httptest.NewRequestWithContext(t.Context(), method, "/v1/tenants/self/"+path+"?wait=committed", strings.NewReader(try.body))
			r.Header.Set("Authorization", "Bearer "+acme.Token.Secret)
			w := httptest.NewRecorder()
			if api.New(windowed{c.Backend, try.burst}, api.Options{}).ServeHTTP(w, r); w.Code != try.status {
				t.Errorf("%s got %d %s", try.what, w.Code, w.Body)
			}
		}
	})
}

// allowance is a cluster whose hosts take so many edits in all.
type allowance struct {
	api.Backend
	left *int
}

func (b allowance) Admits(_ id.Tenant, edits int) bool {
	if edits > *b.left {
		return false
	}
	*b.left -= edits
	return true
}

func (allowance) AdmitsNarrowing(id.Tenant, int) bool { return false }

// overManyGroups is a large policy, of which twelve rules end at a port.
func overManyGroups(last int) string {
	var b strings.Builder
	for g := range 12 {
		fmt.Fprintf(&b, "g%d: {rules: [egress udp/1-%d to 11.0.0.0/8", g, last)
		for port := range 199 {
			fmt.Fprintf(&b, ", egress tcp/%d to 11.0.0.0/8", 1+port)
		}
		b.WriteString("]}, ")
	}
	return "groups: {" + b.String() + "}"
}

// applyWithin returns the status of an apply whose client gives up after a minute, and how long that took.
func applyWithin(t *testing.T, server http.Handler, token, file string) (int, time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	r := httptest.NewRequestWithContext(ctx, http.MethodPut, "/v1/tenants/self/policy?wait=committed", strings.NewReader(applying(file)))
	r.Header.Set("Authorization", "Bearer "+token)
	w, began := httptest.NewRecorder(), time.Now()
	server.ServeHTTP(w, r)
	return w.Code, time.Since(began)
}

func TestASmallApplyOverManyGroupsPaysOnceThoughItNarrows(t *testing.T) {
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	must(acme.Apply(t.Context(), overManyGroups(100)))
	synctest.Test(t, func(t *testing.T) {
		server := api.New(allowance{c.Backend, new(2 * 12)}, api.Options{})
		for i, want := range []bool{true, false} {
			if status, took := applyWithin(t, server, acme.Token.Secret, overManyGroups(99-i)); (status == http.StatusOK) != want || !want && took < time.Minute {
				t.Errorf("apply %d got %d after %v", i, status, took)
			}
		}
	})
}

// spent is a cluster whose hosts take no edits, and no more narrowing, until a time. Each large turn adds to that what is in store.
type spent struct {
	api.Backend
	until   time.Time
	inStore time.Duration
	turns   time.Duration // how long they were held
}

func (b *spent) Admits(id.Tenant, int) bool { return !time.Now().Before(b.until) }

func (*spent) AdmitsNarrowing(id.Tenant, int) bool { return false }

func (b *spent) LargeTurn(context.Context, spacing.Change, time.Duration) func() {
	began := time.Now()
	b.until, b.inStore = began.Add(b.inStore), 0
	return func() { b.turns += time.Since(began) }
}

func TestNarrowingBehindASwampedHostIsNeverRefused(t *testing.T) {
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	must(acme.Apply(t.Context(), overManyGroups(100)))
	synctest.Test(t, func(t *testing.T) {
		for _, try := range []struct {
			what           string
			last           int
			before, inLine time.Duration
			status         int
		}{
			{"narrowing, swamped as it comes", 99, timing.Recovery, 0, http.StatusOK},
			{"narrowing, swamped in the line", 98, 0, timing.Recovery, http.StatusOK},
			{"widening, swamped as it comes", 100, timing.Recovery, 0, http.StatusTooManyRequests},
			{"widening, swamped in the line", 100, 0, timing.Recovery, http.StatusTooManyRequests},
		} {
			b := &spent{Backend: c.Backend, until: time.Now().Add(try.before), inStore: try.inLine}
			status, took := applyWithin(t, api.New(b, api.Options{}), acme.Token.Secret, overManyGroups(try.last))
			if status != try.status || status == http.StatusOK && took < timing.Recovery || b.turns > 0 {
				t.Errorf("%s: %d after %v, of which it held the turn for %v", try.what, status, took, b.turns)
			}
		}
	})
}

// To let all narrowing in at once darkens that host for its other tenants.
func TestKnownASecondLargeNarrowingWaitsForASwampedHost(t *testing.T) {
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	must(acme.Apply(t.Context(), overManyGroups(100)))
	var took time.Duration
	synctest.Test(t, func(t *testing.T) {
		b := &spent{Backend: c.Backend, until: time.Now().Add(timing.Late)}
		_, took = applyWithin(t, api.New(b, api.Options{}), acme.Token.Secret, overManyGroups(99))
	})
	known.Issue(t, took > timing.Behind)
}

// It could answer sooner only by refusing a revocation, or by letting it in.
func TestKnownALargeNarrowingThatWaitsForAHostOutlastsItsTimeout(t *testing.T) {
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	must(acme.Apply(t.Context(), overManyGroups(100)))
	var took time.Duration
	synctest.Test(t, func(t *testing.T) {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/v1/tenants/self/policy?wait=committed&timeout=1s", strings.NewReader(applying(overManyGroups(99))))
		r.Header.Set("Authorization", "Bearer "+acme.Token.Secret)
		began := time.Now()
		api.New(&spent{Backend: c.Backend, until: began.Add(time.Minute)}, api.Options{}).ServeHTTP(httptest.NewRecorder(), r)
		took = time.Since(began)
	})
	known.Issue(t, took > time.Second+timing.Behind)
}
