package agent

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// granting is an agent's socket, behind which a replica grants every request.
type granting struct {
	promptController
	answers chan []byte
}

func (g *granting) Send(_ netip.AddrPort, datagram []byte) {
	var a wire.Ack
	if body, ok := g.channel.Open(datagram); ok && a.Parse(body) == nil && a.Request != nil {
		g.answers <- g.channel.Seal(nil, &wire.Grant{Request: a.Request.ID, Verdict: wire.Verdict{Session: 1}, Version: 1})
	}
}

func (g *granting) Serve(ctx context.Context, handle func(netip.AddrPort, []byte)) {
	for {
		select {
		case b := <-g.answers:
			handle(g.Addr(), b)
		case <-ctx.Done():
			return
		}
	}
}

// memoWith is what an agent leaves in the filter that had epoch, version and session 1.
func memoWith(keys wire.Keys) []byte { return wire.Marshal(map[int]any{1: 1, 2: 1, 3: keys, 4: 1}) }

func TestAnAgentRenewsFirstAndLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = time.Minute
		f, keys := userspace.NewCore(userspace.Config{Host: 1, Token: 1, Now: time.Now}), wire.Keys{Link: wire.Key{1}}
		left := memoWith(keys)
		if err := errors.Join(f.Apply(&policy.Update{Epoch: 1, To: 1, Reset: true}), f.Remember(left)); err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithTimeout(t.Context(), 2*slow)
		defer stop()
		began, ended := time.Now(), make(chan error, 1)
		go func() {
			ended <- Run(ctx, Config{
				Host: 1, Dir: t.TempDir(), Controllers: []string{"127.0.0.1:1"}, Filter: f, Now: time.Now, Log: slog.New(slog.DiscardHandler),
				Socket: &granting{promptController{channel: new(wire.Sender).Channel(1, keys.Link)}, make(chan []byte, 100)},
				Dial:   func(context.Context, string) (net.Conn, error) { return nil, errors.ErrUnsupported },
				OpenDriver: func() (driver.Driver, func(), error) {
					time.Sleep(slow)
					return &fateDriver{}, func() { time.Sleep(slow) }, nil
				},
			})
		}()
		for len(ended) == 0 {
			time.Sleep(timing.Retry)
			synctest.Wait()
			if f.LeaseLeft() < timing.Lease-2*timing.Renew && !t.Failed() {
				t.Errorf("after %v the host has %v of lease", time.Since(began), f.LeaseLeft())
			}
		}
		if err := <-ended; err != nil || time.Since(began) < 3*slow {
			t.Errorf("it ended after %v: %v", time.Since(began), err)
		}
	})
}

func TestAStoreThatHangsAsTheDriverOpensIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDaemon(t.Context(), Config{Kind: vm.Guests, OpenDriver: func() (driver.Driver, func(), error) {
			time.Sleep(time.Hour)
			return nil, nil, errors.ErrUnsupported
		}})
		var problem string
		d.reconciler.report = func(r reconcile.Report) { problem = r.Store.Problem }
		if err := d.runVMs(t.Context()); err == nil || problem != vm.StoreHangs {
			t.Errorf("its problem was %q, and it ended with %v", problem, err)
		}
	})
}
