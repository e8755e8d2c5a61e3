package agent

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
)

// This replica grants every request, and never takes a lease back.
func TestAnAgentEndsItsLeaseOnlyIfItsHostStops(t *testing.T) {
	for _, hostStops := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, keys := userspace.NewCore(userspace.Config{Host: 1, Token: 1, Now: time.Now}), wire.Keys{Link: wire.Key{1}}
			kept := memoWith(keys)
			if err := errors.Join(f.Apply(&policy.Update{Epoch: 1, To: 1, Reset: true}), f.Remember(kept)); err != nil {
				t.Fatal(err)
			}
			stopAt := time.Now().Add(time.Minute)
			ctx, stop := context.WithDeadline(t.Context(), stopAt)
			defer stop()
			err := Run(ctx, Config{
				Host: 1, Dir: t.TempDir(), Controllers: []string{"127.0.0.1:1"}, Filter: f, Now: time.Now, Log: slog.New(slog.DiscardHandler),
				Socket:     &granting{promptController{channel: new(wire.Sender).Channel(1, keys.Link)}, make(chan []byte, 100)},
				Dial:       func(context.Context, string) (net.Conn, error) { return nil, errors.ErrUnsupported },
				OpenDriver: opened(&fateDriver{}), HostStops: func() bool { return hostStops },
			})
			if err != nil || time.Since(stopAt) > timing.Lease || (f.LeaseLeft() == 0) != hostStops {
				t.Errorf("the host stops: %v. The agent took %v to end, with %v of lease: %v", hostStops, time.Since(stopAt), f.LeaseLeft(), err)
			}
		})
	}
}

func TestAGateHoldsNoLeaseThatWasGivenBack(t *testing.T) {
	f := userspace.NewCore(userspace.Config{Host: 1, Token: 1, Now: time.Now})
	gate := &leaseGate{Filter: f, shut: true}
	err := errors.Join(gate.Extend(time.Now().Add(time.Hour)), gate.EndLease(), gate.open())
	if err != nil || f.LeaseLeft() != 0 {
		t.Errorf("the filter has %v of lease: %v", f.LeaseLeft(), err)
	}
}
