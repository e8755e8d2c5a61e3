package api_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// enforcedLate dates the acknowledgement of some changes a minute after them, and returns a moment in between.
func enforcedLate(c *apitest.Cluster, changes func()) time.Time {
	c.Set(apitest.Faults{HostsSilent: true})
	changes()
	between := time.Now().Add(30 * time.Second)
	c.Set(apitest.Faults{ClockOffset: time.Minute})
	return between
}

func TestKnownAFloatingAddressesHoldersLackAVMThatStillSentFromIt(t *testing.T) {
	c, acme := probeCluster(t)
	floating, later := giveFloating(t, c.Operator, "a"), askingLater(t, c)
	at := enforcedLate(c, func() { must(acme.AttachAddress(t.Context(), floating, "b", client.NoWait())) })
	owners, _ := later(floating, at)
	known.Issue(t, len(owners.Gaps) == 0 && len(owners.Holders) == 1 && owners.Holders[0].VMName == "b")
}

// No host has rejoined, so any may serve an address that was taken after the backup.
func TestKnownNobodyIsSaidToHaveHadAnAddressDuringARestoresHold(t *testing.T) {
	c, _ := withVM(t)
	must(c.Operator.AddPool(t.Context(), client.PoolSpec{CIDR: "203.0.113.7/32", Floating: true}))
	later := askingLater(t, c)
	backup := state.BackupPoint{Taken: state.TimeOf(time.Now())}
	c.Peek(func(st *state.State) { backup.Version = st.Ledger().Version() })
	c.RestoreAt(backup)
	_, status := later("203.0.113.7", time.Now().Add(time.Hour))
	known.Issue(t, status == http.StatusNotFound)
}

// askingLater gives a way to ask who had an address at a time that follows the test's changes.
func askingLater(t *testing.T, c *apitest.Cluster) func(address string, at time.Time) (client.PortOwners, int) {
	operator := must(c.Operator.CreateToken(t.Context(), client.TokenSpec{Name: "desk", Role: client.RoleOperator}))
	return func(address string, at time.Time) (client.PortOwners, int) {
		path := fmt.Sprintf("/v1/addresses/%s/ports/0?within_seconds=1&at=%s", address, client.AtTime(at))
		return getFrom[client.PortOwners](t, hostsWithWholeLogs{c.Backend}, api.Options{History: c.History}, operator.Secret, path)
	}
}

func TestKnownExplainOfThePastCallsAPendingRevocationInForce(t *testing.T) {
	inForce := func(t *testing.T, changes func(*apitest.Cluster, *apitest.Tenant)) bool {
		c := apitest.Start(t)
		acme := openTenant(t, c, "acme")
		at := enforcedLate(c, func() { changes(c, acme) })
		e := must(acme.ExplainAt(t.Context(), client.AtTime(at), "a", outsider, "tcp/80"))
		if e.Allowed {
			t.Fatalf("got %+v", e)
		}
		return e.InForce
	}
	t.Run("a closed network", func(t *testing.T) {
		known.Issue(t, inForce(t, func(c *apitest.Cluster, _ *apitest.Tenant) {
			must(c.Operator.CloseNetwork(t.Context(), outsider+"/32", client.NoWait()))
		}))
	})
	t.Run("behind many changes", func(t *testing.T) {
		behind := func(tokens int) bool {
			return inForce(t, func(c *apitest.Cluster, acme *apitest.Tenant) {
				must(acme.AddBlocks(t.Context(), client.BlockList{Blocks: []client.Block{{CIDR: outsider}}}, client.NoWait()))
				for i := range tokens {
					must(c.Operator.CreateToken(t.Context(), client.TokenSpec{Name: fmt.Sprint("t", i), Role: client.RoleTenant, Tenant: "acme"}))
				}
			})
		}
		known.Issue(t, behind(100) && !behind(1))
	})
}

func TestKnownExplainOfThePastMissesABlockOfAMasqueradedCaller(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	masquerade(t, c)
	acme := openTenant(t, c, "acme")
	floating := giveFloating(t, c.Operator, "b")
	version := must(acme.AddBlocks(ctx, client.BlockList{Blocks: []client.Block{{CIDR: "192.0.2.0/24"}}})).Version
	if now := must(acme.Explain(ctx, "a", floating, "tcp/80")); now.Allowed {
		t.Fatalf("got %+v", now)
	}
	known.Issue(t, must(acme.ExplainAt(ctx, client.AtVersion(version), "a", floating, "tcp/80")).Allowed)
}

// masquerade gives each host a NAT address in 192.0.2.0/24.
func masquerade(t *testing.T, c *apitest.Cluster) {
	var joins []rollout.Join
	c.Peek(func(st *state.State) {
		for h := range st.Ledger().Hosts() {
			joins = append(joins, rollout.Join{Host: h.ID, After: h.Latest, Token: 1, Lease: time.Second, Tunnel: h.Tunnel, NAT: 0xc0000201 + policy.Addr(len(joins))})
		}
	})
	for _, join := range joins {
		must(c.Submit(t.Context(), &state.Command{Rollout: &rollout.Command{Join: &join}}))
	}
}
