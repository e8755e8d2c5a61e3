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

func TestOneFastClockOfTwoDeletesNoToken(t *testing.T) {
	t.Parallel()
	c, off := withClock(t, 2)
	valid := operatorToken(t, c, time.Hour)
	once := c.WithRetryFor(0)
	off.Store(int64(48 * time.Hour))
	eventually(t, "the token is refused", func() bool {
		_, err := once.WithToken(valid.Secret).WhoAmI(t.Context())
		return err != nil && strings.Contains(err.Error(), "clocks differ")
	})
	eventually(t, "the leader's time is fast too", func() bool { return time.Until(*operatorToken(t, c, time.Hour).Expires) > 24*time.Hour })
	if works(t, once, valid) {
		t.Error("the token works, though it may have expired")
	}
	off.Store(0)
	eventually(t, "the token works again", func() bool { return works(t, once, valid) })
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
