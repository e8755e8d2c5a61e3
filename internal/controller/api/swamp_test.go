package api_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/admission"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// swamped returns an API at which a tenant has swamped a host for a time, and has an allowance of so many edits left.
func swamped(t *testing.T, c *apitest.Cluster, name client.TenantID, lasts time.Duration, allowance int) *api.Server {
	tenant, _ := id.ParseTenant(string(name))
	writes := admission.Alone()
	go writes.Run(t.Context())
	writes.Hear(&scheduler.Backlog{Leader: id.Forever, Swampers: []scheduler.Swamper{{Tenant: tenant}}})
	time.AfterFunc(lasts, func() { writes.Hear(&scheduler.Backlog{Leader: id.Forever}) })
	synctest.Wait()
	oneEdit := scheduler.Request{Tenant: tenant, Impact: change.Impact{Grants: true, Ops: 1, Deliveries: 1}}
	saved := scheduler.Request{Tenant: tenant, Impact: change.Impact{Grants: true, Ops: 1024, Deliveries: 1024}}
	writes.Leave(must(writes.Enter(t.Context(), saved)), true, 1)
	for range 32 - allowance {
		writes.Leave(must(writes.Enter(t.Context(), oneEdit)), true, 1)
	}
	return api.New(c.Backend, api.Options{Writes: writes})
}

// atOnce reports whether a request succeeds with no wait at all.
func atOnce(server http.Handler, r *http.Request) bool {
	ctx, cancel := context.WithTimeout(r.Context(), time.Microsecond)
	defer cancel()
	w := httptest.NewRecorder()
	server.ServeHTTP(w, r.WithContext(ctx))
	return w.Code == http.StatusOK
}

func TestATenantThatSwampsAHostCanStillTakeAccessAway(t *testing.T) {
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	must(acme.Apply(t.Context(), "groups: {web: {rules: [ingress tcp/80 from web, ingress tcp/81 from web]}, db: {}}"))
	must(acme.CreateVM(t.Context(), client.VMSpec{Name: "a", Groups: []client.GroupID{"web", "db"}}))
	const grant = `{"edits": [{"add_member": {"group": "default", "vm": "a"}}]}`
	synctest.Test(t, func(t *testing.T) {
		for _, try := range []struct {
			what, method, path, body string
			passes                   bool
		}{
			{"a grant", http.MethodPost, "changes", grant, false},
			{"another group", http.MethodPatch, "vms/a", `{"groups": ["web", "default"]}`, false},
			{"another peer", http.MethodPut, "policy", `{"file": "groups: {web: {rules: [ingress tcp/80 from db]}, db: {}}"}`, false},
			{"a group fewer", http.MethodPatch, "vms/a", `{"groups": ["web"]}`, true},
			{"a rule fewer", http.MethodPut, "policy", `{"file": "groups: {web: {rules: [ingress tcp/80 from web]}, db: {}}"}`, true},
			{"a quarantine", http.MethodPost, "changes", `{"edits": [{"quarantine": {"vm": "a"}}]}`, true},
		} {
			r := httptest.NewRequestWithContext(t.Context(), try.method, "/v1/tenants/self/"+try.path+"?wait=committed", strings.NewReader(try.body))
			r.Header.Set("Authorization", "Bearer "+acme.Token.Secret)
			if atOnce(swamped(t, c, acme.ID, time.Hour, 0), r) != try.passes {
				t.Errorf("%s: that it passes is not %v", try.what, try.passes)
			}
		}
	})
}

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
	must(acme.CreateVM(t.Context(), client.VMSpec{Groups: []client.GroupID{"web", "default"}}))
	edit := func(op, group, ports string) string {
		return fmt.Sprintf(`{%q: {"group": %q, "rule": {"direction": "ingress", "protocol": "udp", "ports": %q, "peer_group": "web"}}}`, op, group, ports)
	}
	edits := func(all ...string) string { return `{"edits": [` + strings.Join(all, ", ") + "]}" }
	synctest.Test(t, func(t *testing.T) {
		for _, try := range []struct {
			what, request, body string
			allowance           int
			passes              bool
		}{
			{"a wider rule", "PUT policy", applying(file("ingress udp/9-20 from web")), 0, false},
			{"one within a rule that stays", "PUT policy", applying(file("ingress udp/10-20 from web", "ingress udp/11 from web")), 0, false},
			{"a narrower rule", "PUT policy", applying(file("ingress udp/11-20 from web")), 0, true},
			{"a narrower one, by edits", "POST changes", edits(edit("add_rule", "web", "12-20"), edit("remove_rule", "web", "11-20")), 0, true},
			{"one in another group", "POST changes", edits(edit("add_rule", "default", "13-20"), edit("remove_rule", "web", "12-20")), 0, false},
			{"two edits with room for one", "PUT policy", applying(file("ingress udp/30 from web")), 1, false},
			{"two edits with room for two", "PUT policy", applying(file("ingress udp/30 from web")), 2, true},
		} {
			method, path, _ := strings.Cut(try.request, " ")
			r := httptest.NewRequestWithContext(t.Context(), method, "/v1/tenants/self/"+path+"?wait=committed", strings.NewReader(try.body))
			r.Header.Set("Authorization", "Bearer "+acme.Token.Secret)
			if atOnce(swamped(t, c, acme.ID, time.Hour, try.allowance), r) != try.passes {
				t.Errorf("%s: that it passes is not %v", try.what, try.passes)
			}
		}
	})
}

// overManyGroups is a policy of twelve full groups. So many rules of each end at a port.
func overManyGroups(last, rules int) string {
	var b strings.Builder
	for g := range 12 {
		fmt.Fprintf(&b, "g%d: {rules: [", g)
		for i := range 200 {
			if i < rules {
				fmt.Fprintf(&b, "egress udp/1-%d to 11.0.0.%d/32, ", last, i)
			} else {
				fmt.Fprintf(&b, "egress tcp/%d to 11.0.0.0/8, ", i)
			}
		}
		b.WriteString("]}, ")
	}
	return "groups: {" + b.String() + "}"
}

// applyWithin returns the status of an apply whose client gives up after a minute, and how long that took.
func applyWithin(t *testing.T, server http.Handler, token, file string, inDoubt bool) (int, time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	r := httptest.NewRequestWithContext(ctx, http.MethodPut, "/v1/tenants/self/policy?wait=committed", strings.NewReader(applying(file)))
	r.Header.Set("Authorization", "Bearer "+token)
	if inDoubt {
		r.Header.Set("Idempotency-Key", rand.Text())
		r.Header.Set(client.InDoubtHeader, "true")
	}
	w, began := httptest.NewRecorder(), time.Now()
	server.ServeHTTP(w, r)
	return w.Code, time.Since(began)
}

func TestASmallApplyOverManyGroupsPaysOnceAndOnlyForWhatItAlters(t *testing.T) {
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	must(acme.CreateVM(t.Context(), client.VMSpec{}))
	must(acme.Apply(t.Context(), overManyGroups(100, 1)))
	synctest.Test(t, func(t *testing.T) {
		server := swamped(t, c, acme.ID, time.Hour, 2*12)
		for i, fits := range []bool{true, false} {
			if status, took := applyWithin(t, server, acme.Token.Secret, overManyGroups(101+i, 1), false); status != http.StatusOK || fits != (took == 0) {
				t.Errorf("apply %d got %d after %v", i, status, took)
			}
		}
	})
}

func TestOnlyLargeGrantsWaitForASwampedHost(t *testing.T) {
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	must(acme.CreateVM(t.Context(), client.VMSpec{}))
	must(acme.Apply(t.Context(), overManyGroups(100, 200)))
	synctest.Test(t, func(t *testing.T) {
		server := swamped(t, c, acme.ID, time.Hour, 0)
		for last := 99; last > 96; last-- {
			if status, took := applyWithin(t, server, acme.Token.Secret, overManyGroups(last, 200), false); status != http.StatusOK || took > 0 {
				t.Errorf("narrowing to %d got %d after %v", last, status, took)
			}
		}
		for i, try := range []struct {
			lasts, takes time.Duration
			inDoubt      bool
			status       int
		}{
			{time.Hour, 3 * timing.Turn, false, http.StatusTooManyRequests},
			{time.Hour, 3 * timing.Turn, true, http.StatusTooManyRequests},
			{timing.Beat, timing.Beat, false, http.StatusOK},
			{timing.Renew, timing.Renew, true, http.StatusOK},
		} {
			status, took := applyWithin(t, swamped(t, c, acme.ID, try.lasts, 0), acme.Token.Secret, overManyGroups(100+i, 200), try.inDoubt)
			if status != try.status || took != try.takes {
				t.Errorf("%+v: widening got %d after %v", try, status, took)
			}
		}
	})
}
