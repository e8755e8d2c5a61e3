package replica

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestASlowLinkIsSentFewUpdatesHoweverOftenItIsWoken(t *testing.T) {
	s := rackedIn(t, Config{}, 1, 8)
	s.apply(&apply.Command{Actor: s.operator(), AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 24}}})
	l, sent := s.lanes[0], map[time.Duration]bool{}
	l.Turn(s.now, new(Outbox))
	slot, _ := l.slots.Of(s.up[0])
	l.rounds.links[slot].noteLink(l.rounds.clock(s.now), true)
	for range time.Second / timing.Beat {
		s.now = s.now.Add(timing.Beat)
		l.rounds.enqueuePrompt(slot)
		l.Turn(s.now, new(Outbox))
		sent[l.rounds.links[slot].sentAt] = true
	}
	if len(sent) < 2 || len(sent) > 6 {
		t.Errorf("it was sent %d updates in a second", len(sent))
	}
}
