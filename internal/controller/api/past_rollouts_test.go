package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// enforcedLate dates the acknowledgement of some changes an hour after them. It returns a moment in between, and one afterwards.
func enforcedLate(c *apitest.Cluster, changes func()) (pending, enforced time.Time) {
	c.Set(apitest.Faults{HostsSilent: true})
	changes()
	c.Set(apitest.Faults{ClockOffset: time.Hour})
	return time.Now().Add(30 * time.Minute), time.Now().Add(90 * time.Minute)
}

// askLater makes an operator's request at a time that follows all the test's changes.
func askLater[T any](t *testing.T, c *apitest.Cluster, operator, path string, args ...any) (T, int) {
	return getFrom[T](t, hostsWithWholeLogs{c.Backend}, api.Options{History: c.History}, operator, fmt.Sprintf(path, args...))
}

func newOperator(t *testing.T, c *apitest.Cluster) string {
	return must(c.Operator.CreateToken(t.Context(), client.TokenSpec{Name: "desk", Role: client.RoleOperator})).Secret
}

const holdersPath = "/v1/addresses/%s/ports/0?within_seconds=%d&at=%s"

func TestAVMHasAnAddressUntilItsLossIsEnforced(t *testing.T) {
	c, acme := probeCluster(t)
	floating, desk := giveFloating(t, c.Operator, "a"), newOperator(t, c)
	pending, enforced := enforcedLate(c, func() { must(acme.AttachAddress(t.Context(), floating, "b", client.NoWait())) })
	for at, want := range map[time.Time]string{pending: "ab", enforced: "b"} {
		owners, _ := askLater[client.PortOwners](t, c, desk, holdersPath, floating, 1, client.AtTime(at))
		var got strings.Builder
		for _, h := range owners.Holders {
			got.WriteString(h.VMName)
		}
		one, _ := askLater[client.AddressOwner](t, c, desk, "/v1/addresses/%s?at=%s", floating, client.AtTime(at))
		if got.String() != want || len(owners.Gaps) > 0 || one.VMName != "b" || strings.Contains(one.Doubt, "VM a ") != (want == "ab") {
			t.Errorf("got %+v and %+v, want %s", owners, one, want)
		}
	}
	whole, _ := askLater[client.PortOwners](t, c, desk, holdersPath, floating, 3600, client.AtTime(pending))
	if h := whole.Holders; len(h) < 2 || h[len(h)-2].VMName != "a" || !h[len(h)-2].Until.After(pending) || !h[len(h)-2].Until.Before(whole.Until) {
		t.Errorf("a period with the handover has %+v", whole)
	}
}

// Until the hosts have rejoined, any may serve an address that was taken after the backup.
func TestWhoHadAnAddressDuringARestoresHoldIsNotKnown(t *testing.T) {
	const address = "203.0.113.7"
	c, _ := withVM(t)
	must(c.Operator.AddPool(t.Context(), client.PoolSpec{CIDR: address + "/32", Floating: true}))
	desk := newOperator(t, c)
	check := func(at time.Time, query string, want int) {
		t.Helper()
		owners, status := askLater[client.PortOwners](t, c, desk, holdersPath, address, 1, client.AtTime(at))
		_, got := askLater[client.AddressOwner](t, c, desk, "/v1/addresses/%s%s", address, query)
		if doubted := status == http.StatusOK && len(owners.Gaps) > 0; doubted != (want == http.StatusGone) || got != want {
			t.Errorf("got %d, %+v and %d, want %d", status, owners, got, want)
		}
	}
	backup := model.BackupPoint{Taken: model.TimeOf(time.Now())}
	c.Peek(func(st *store.View) { backup.Version = st.Ledger().Version() })
	c.RestoreAt(backup)
	review := time.Now().Add(30 * time.Minute)
	c.Set(apitest.Faults{ClockOffset: time.Hour})
	check(review, "", http.StatusGone)
	c.Resume()
	check(review, "?at="+string(client.AtTime(review)), http.StatusGone)
	check(review.Add(time.Hour), "?at="+string(client.AtTime(review.Add(time.Hour))), http.StatusNotFound)
}

func TestExplainOfThePastNamesAPendingRevocation(t *testing.T) {
	for name, changes := range map[string]func(*apitest.Cluster, *apitest.Tenant){
		"a closed network": func(c *apitest.Cluster, _ *apitest.Tenant) {
			must(c.Operator.CloseNetwork(t.Context(), outsider+"/32", client.NoWait()))
		},
		"behind many changes": func(c *apitest.Cluster, acme *apitest.Tenant) {
			must(acme.AddBlocks(t.Context(), client.BlockList{Blocks: []client.Block{{CIDR: outsider}}}, client.NoWait()))
			for i := range 100 {
				must(c.Operator.CreateToken(t.Context(), client.TokenSpec{Name: fmt.Sprint("t", i), Role: client.RoleTenant, Tenant: "acme"}))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := apitest.Start(t)
			acme, desk := openTenant(t, c, "acme"), newOperator(t, c)
			pending, enforced := enforcedLate(c, func() { changes(c, acme) })
			for at, inForce := range map[time.Time]bool{pending: false, enforced: true} {
				e, status := askLater[client.Explanation](t, c, desk, "/v1/tenants/acme/explain?from=a&to=%s&traffic=tcp/80&at=%s", outsider, client.AtTime(at))
				if status != http.StatusOK || e.Allowed || e.InForce != inForce {
					t.Errorf("got %+v, want in force %v", e, inForce)
				}
			}
		})
	}
}

func TestExplainOfThePastSeesABlockOfAMasqueradedCaller(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	masqueradeFrom(t, c, 0xc0000201)
	acme := openTenant(t, c, "acme")
	floating := giveFloating(t, c.Operator, "b")
	version := must(acme.AddBlocks(ctx, client.BlockList{Blocks: []client.Block{{CIDR: "192.0.2.0/25"}}})).Version
	for i, since := range []func(){func() {}, func() { must(acme.DeleteVM(ctx, "a")) }, func() { masqueradeFrom(t, c, 0xc0000281) }} {
		since()
		blocked, before := must(acme.ExplainAt(ctx, client.AtVersion(version), "a", floating, "tcp/80")), must(acme.ExplainAt(ctx, client.AtVersion(version-1), "a", floating, "tcp/80"))
		if blocked.Allowed || len(blocked.Ingress.Blocks) != 1 || !before.Allowed || len(before.Obstacles) > 0 {
			t.Errorf("step %d: got %+v, and before the block %+v", i, blocked, before)
		}
	}
}

// masqueradeFrom gives each host a NAT address, from a first one on.
func masqueradeFrom(t *testing.T, c *apitest.Cluster, first policy.Addr) {
	var joins []rollout.Join
	c.Peek(func(st *store.View) {
		for h := range st.Ledger().Hosts() {
			joins = append(joins, rollout.Join{Host: h.ID, After: h.Latest, Token: 1, Lease: time.Second, Tunnel: h.Tunnel, NAT: first + policy.Addr(len(joins))})
		}
	})
	for _, join := range joins {
		must(c.Submit(t.Context(), &apply.Command{Rollout: &rollout.Command{Join: &join}}))
	}
}
