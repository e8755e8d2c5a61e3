package lease

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestASessionIsProposedOnceForEachRenewal(t *testing.T) {
	p, due := proposed{}, []rollout.SessionRef{{Host: 1}, {Host: 2}, {Host: 3}}
	for _, step := range []struct {
		when      string
		after     int
		due, want []rollout.SessionRef
	}{
		{"at first", 0, due, due[:2]},
		{"while they are on their way", 1, due, nil},
		{"once one is applied", 2, due[1:], due[2:]},
		{"once one seems lost", int(timing.Renew / timing.Beat), due[1:], due[1:2]},
	} {
		if got := p.next(start.Add(timing.Beat*time.Duration(step.after)), step.due, 2); !slices.Equal(got, step.want) {
			t.Errorf("%s, %v are proposed", step.when, got)
		}
	}
}

func TestAChangeDoesNotWaitForAZonesLossesToBeLogged(t *testing.T) {
	const hosts = 3 * lossesAtOnce
	w := newWorld(t, hosts)
	w.place(1, hosts)
	w.rule(1, policy.AddRule)
	w.run(timing.Retry)
	for h := id.Host(1); h <= hosts; h++ {
		w.silent[h] = !w.Seated(h)
	}
	w.run(timing.Fence)
	w.enforcedAfter(1, w.rule(1, policy.RemoveRule), timing.Renew, timing.Renew+2*timing.Retry)
	if len(w.Host(hosts).Sessions) == 0 {
		t.Error("the last loss was logged before the change was confirmed")
	}
	w.run(timing.Retry)
	if len(w.Host(hosts).Sessions) > 0 {
		t.Error("the last loss is never logged")
	}
}
