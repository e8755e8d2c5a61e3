package controller_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/controller"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

// found makes the folders of so many voters.
func found(t *testing.T, n int) ([]home.Founder, access.Access) {
	var founders []home.Founder
	for i, addr := 0, local.LoopbackBlock().Next(); i < n; i, addr = i+1, addr.Next() {
		at := node.AddressesAt(netip.AddrPortFrom(addr, node.APIPort))
		founders = append(founders, home.Founder{Dir: t.TempDir(), ControllerSpec: home.ControllerSpec{Name: fmt.Sprint("c", i), Voter: true, Listen: at, Advertise: at}})
	}
	var operator access.Access
	apitest.Must(0, home.Found(func(a access.Access) error { operator = a; return nil }, founders...))
	return founders, operator
}

// withClock runs so many controllers, and returns a client of the first alone, and what its wall clock is off by.
func withClock(t *testing.T, n int) (*client.Client, *atomic.Int64) {
	founders, operator := found(t, n)
	var off atomic.Int64
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i, f := range founders {
		cfg := controller.Config{Node: apitest.Must(home.OpenController(f.Dir)), Log: slog.New(slog.DiscardHandler)}
		if i == 0 {
			cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(off.Load())) }
		}
		running.Go(func() {
			defer cfg.Node.Close()
			if err := controller.Run(t.Context(), cfg); err != nil {
				t.Error(err)
			}
		})
	}
	operator.Endpoints = operator.Endpoints[:1]
	return apitest.Must(operator.Client()).WithRetryFor(time.Minute), &off
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for ; !holds(); time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("never: %s", what)
		}
	}
}

func operatorToken(t *testing.T, c *client.Client, life time.Duration) *client.Token {
	return apitest.Must(c.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleOperator, TTLSeconds: int(life.Seconds())}))
}

func works(t *testing.T, c *client.Client, token *client.Token) bool {
	_, err := c.WithToken(token.Secret).WhoAmI(t.Context())
	return err == nil
}

func TestTwoControllersOutvoteAThirdsClock(t *testing.T) {
	t.Parallel()
	c, off := withClock(t, 3)
	valid := operatorToken(t, c, time.Hour)
	for _, wrong := range []time.Duration{48 * time.Hour, -48 * time.Hour} {
		off.Store(int64(wrong))
		eventually(t, "a token gets its true life", func() bool {
			return (time.Until(*operatorToken(t, c, time.Hour).Expires)-time.Hour).Abs() < 10*time.Minute && works(t, c, valid)
		})
	}
}

// awaitWallClock returns once the leader has heard that the first controller's clock is so far from the date.
func awaitWallClock(t *testing.T, c *client.Client, ahead time.Duration) {
	eventually(t, "the clock is heard", func() bool {
		return slices.ContainsFunc(apitest.Must(c.Clock(t.Context())).Machines, func(m client.MachineClock) bool {
			return m.Name == "c0" && (time.Duration(m.AheadSeconds)*time.Second-ahead).Abs() < time.Minute
		})
	})
}

func TestOneFastClockOfTwoChangesNoToken(t *testing.T) {
	t.Parallel()
	c, off := withClock(t, 2)
	valid := operatorToken(t, c, time.Hour)
	off.Store(int64(48 * time.Hour))
	awaitWallClock(t, c, 48*time.Hour)
	if life := time.Until(*operatorToken(t, c, time.Hour).Expires); (life-time.Hour).Abs() > 10*time.Minute || !works(t, c, valid) {
		t.Errorf("a new token lasts for %v, and the old one works: %v", life, works(t, c, valid))
	}
}

// The cluster is founded under a clock that is wrong, so its own stays far from the date.
func TestTheAPIGivesAndTakesOnlyDates(t *testing.T) {
	t.Parallel()
	founders, operator := found(t, 1)
	runAhead(t, founders[0], operator, -1000*time.Hour, 0, func(c *client.Client) {
		apitest.Must(c.CreateTenant(t.Context(), client.TenantSpec{Name: "acme"}))
	})
	runAhead(t, founders[0], operator, 0, 0, func(c *client.Client) {
		ctx, acme := t.Context(), c.Tenant("acme")
		eventually(t, "the date is mended", func() bool { return time.Since(apitest.Must(c.Clock(ctx)).Date) < time.Hour })
		until := time.Now().Add(time.Minute).Truncate(time.Millisecond)
		apitest.Must(acme.AddRule(ctx, "default", client.Rule{Direction: client.Ingress, Protocol: "tcp", Ports: "22", CIDR: "192.0.2.1", Term: client.Term{Expires: until}}))
		apitest.Must(acme.AddBlocks(ctx, client.BlockList{Blocks: []client.Block{{CIDR: "192.0.2.2", Term: client.Term{Expires: until}}}}))
		block := apitest.Must(client.All(acme.Blocks(ctx, client.BlockFilter{})))[0]
		endsThen := func(r client.Rule) bool { return r.Expires.Equal(until) }
		if !block.Expires.Equal(until) || !slices.ContainsFunc(apitest.Must(acme.Group(ctx, "default")).Rules, endsThen) {
			t.Errorf("the block ends at %v and not at %v, or else the rule does", block.Expires, until)
		}
		entries := apitest.Must(client.All(acme.Audit(ctx, client.AuditQuery{Since: time.Now().Add(-time.Hour), Until: time.Now().Add(time.Hour)})))
		if len(entries) != 3 {
			t.Fatalf("the last hour's trail is %+v", entries)
		}
		for what, date := range map[string]time.Time{
			"the tenant": apitest.Must(client.All(c.Tenants(ctx)))[0].Created, "the block": block.Since, "the first entry": entries[0].At,
			"the last entry": entries[2].At, "a token's end": *operatorToken(t, c, time.Minute).Expires,
		} {
			if time.Since(date).Abs() > 10*time.Minute {
				t.Errorf("%s is dated %v", what, date)
			}
		}
	})
}

func TestALoneClockNeitherDeletesNorRevivesAToken(t *testing.T) {
	t.Parallel()
	c, off := withClock(t, 1)
	valid, brief := operatorToken(t, c, time.Hour), operatorToken(t, c, 2*time.Second)
	off.Store(int64(48 * time.Hour))
	alsoBrief := operatorToken(t, c, 2*time.Second)
	eventually(t, "the brief tokens are deleted", func() bool {
		return !slices.ContainsFunc(apitest.Must(client.All(c.Tokens(t.Context()))), func(t client.Token) bool { return t.ID == brief.ID || t.ID == alsoBrief.ID })
	})
	off.Store(int64(-time.Hour))
	if !works(t, c, valid) || works(t, c, brief) {
		t.Errorf("the valid token works: %v; the expired one: %v", works(t, c, valid), works(t, c, brief))
	}
}

func TestALeapOfTheClockEndsNoRest(t *testing.T) {
	t.Parallel()
	const address = "203.0.113.7"
	c, off := withClock(t, 1)
	off.Store(int64(-2 * time.Hour))
	apitest.Must(c.AddPool(t.Context(), client.PoolSpec{CIDR: address + "/32", Floating: true}))
	for _, name := range []string{"acme", "other"} {
		apitest.Must(c.CreateTenant(t.Context(), client.TenantSpec{Name: name}))
	}
	eventually(t, "the first tenant takes the address", func() bool {
		_, err := c.Tenant("acme").TakeAddress(t.Context(), client.FloatingSpec{})
		return err == nil
	})
	apitest.Must(c.Tenant("acme").ReleaseAddress(t.Context(), address))
	off.Store(0)
	if _, err := c.Tenant("other").TakeAddress(t.Context(), client.FloatingSpec{}); err == nil || !strings.Contains(err.Error(), "resting") {
		t.Errorf("another tenant's take gave %v", err)
	}
}
