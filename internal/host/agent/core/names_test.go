package core

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestTheResolverIsToldOfAnOutageAndOfItsEnd(t *testing.T) {
	withOneVM(t, func(t *testing.T, now time.Time, c *Core) {
		c.ask(now)
		if c.HearsNoController(now.Add(timing.Retry)) || !c.HearsNoController(now.Add(timing.WitnessSilence)) {
			t.Error("an unanswered request counts as an outage too soon, or never")
		}
		c.Datagram(now, c.replica, c.link.Seal(nil, &wire.Grant{Request: c.holder.Ask(now).ID, Verdict: wire.Verdict{Session: 1}, Version: 1}))
		if c.HearsNoController(now.Add(timing.WitnessSilence)) {
			t.Error("an answer does not end the outage")
		}
	})
}
