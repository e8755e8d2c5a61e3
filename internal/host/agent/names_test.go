package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

func TestTheResolverIsToldOfAnOutageAndOfItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := serve(t, userspace.NewCore(userspace.Config{Host: 1, Token: 1, Now: boottime.Now}), &fateDriver{fates: fates{}})
		core := c.agent.core
		c.agent.do(func(now time.Time) {
			core.ask(now)
			if core.hearsNoController(now.Add(timing.Retry)) || !core.hearsNoController(now.Add(timing.WitnessSilence)) {
				t.Error("an unanswered request counts as an outage too soon, or never")
			}
		})
		synctest.Wait()
		c.agent.do(func(now time.Time) {
			if core.hearsNoController(now.Add(timing.WitnessSilence)) {
				t.Error("an answer does not end the outage")
			}
		})
	})
}
