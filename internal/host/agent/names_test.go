package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

func TestTheResolverIsToldOfAnOutageAndOfItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := serve(t, userspace.NewCore(userspace.Config{Host: 1, Token: 1, Now: boottime.Now}), &fateDriver{fates: fates{}})
		for _, silent := range []bool{false, true, false} {
			key := wire.Key{1}
			if silent {
				key = wire.Key{2} // The controller can then read no request.
			}
			c.agent.do(func(time.Time) { c.channel = new(wire.Sender).Channel(1, key) })
			time.Sleep(timing.Renew + timing.WitnessSilence)
			if got := (nameClient{daemon: c.agent}).silent(); got != silent {
				t.Errorf("the controllers count as silent: %v, want %v", got, silent)
			}
		}
	})
}
