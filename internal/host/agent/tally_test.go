package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

type settlesAt struct {
	Tally
	at time.Time
}

func (s settlesAt) Settled() bool { return !time.Now().Before(s.at) }

func TestOnlyADrainedHostsStopWaitsForItsBytesToBeBooked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			drained       bool
			booked, stops time.Duration
		}{{false, time.Hour, 0}, {true, 2 * time.Second, 2 * time.Second}, {true, time.Hour, settleTime}} {
			began := time.Now()
			d := &daemon{Config: Config{Tally: settlesAt{at: began.Add(c.booked)}}}
			d.drained.Store(c.drained)
			asked, ask := context.WithCancel(t.Context())
			ctx, stop := d.untilSettled(asked)
			ask()
			<-ctx.Done()
			stop()
			if took := time.Since(began); took != c.stops {
				t.Errorf("%+v: it stops after %v", c, took)
			}
		}
	})
}
