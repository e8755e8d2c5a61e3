package rollout

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// paced is ten hosts, each of which acknowledges every change after a delay of its own.
type paced struct {
	*watched
	*Laggards
	// renewsPromptly says that the delays are only those of changes.
	renewsPromptly bool
}

const silent = time.Hour

func newPaced() *paced {
	w := newWatched()
	for h := id.Host(2); h <= 10; h++ {
		w.live.Next()
		w.live.AddHost(h, "")
		w.live.Apply(&Command{Join: &Join{Host: h, Token: 1, Lease: timing.Lease}})
		w.Applied(w.now, w.live.Freeze(), w.live.Events())
	}
	return &paced{watched: w, Laggards: NewLaggards(w.now, nil)}
}

// run returns the slow hosts at its end.
func (p *paced) run(length, betweenChanges time.Duration, delays map[id.Host]time.Duration) []SlowHost {
	for at := time.Duration(0); at < length; at += LaggardsEvery {
		p.now = p.now.Add(LaggardsEvery)
		if at%betweenChanges == 0 {
			p.charge(p.live.Members(id.Fleet), p.Version()+1)
			p.Add(p.now, p.Version()+1)
		}
		for h := range p.live.Hosts() {
			if delays[h.ID] != silent {
				p.Hear(p.now, h.slot, &wire.Ack{Token: 1, Head: p.VersionAt(p.now.Add(-delays[h.ID])), Leased: true})
				v := p.Latest(h.slot)
				v.Granted, v.RoundTrip = p.now, delays[h.ID]
				if p.renewsPromptly {
					v.RoundTrip = 0
				}
			}
		}
		p.Look(p.now, p.Tracker)
	}
	return p.Slow()
}

func TestAHostIsSlowAfterAMinuteAndUntilItKeepsUp(t *testing.T) {
	const delay = 400 * time.Millisecond
	late := map[id.Host]time.Duration{3: delay, 4: 100 * time.Millisecond, 5: silent}
	for _, between := range []time.Duration{LaggardsEvery, 950 * time.Millisecond, 10 * time.Second} {
		p := newPaced()
		if slow := p.run(50*time.Second, between, late); slow != nil {
			t.Errorf("with a change each %v, %v are slow too soon", between, slow)
		}
		slow := p.run(25*time.Second, between, late)
		if len(slow) != 1 || slow[0].Host != 3 || (slow[0].Delay-delay).Abs() > delay/4 {
			t.Fatalf("with a change each %v, the slow hosts are %v", between, slow)
		}
		p.Laggards = NewLaggards(p.now, slow)
		if slow := p.run(2*time.Second, between, late); len(slow) != 1 {
			t.Errorf("with a change each %v, a new leader finds %v", between, slow)
		}
		if slow := p.run(min(30*time.Second+10*between, 65*time.Second), between, nil); slow != nil {
			t.Errorf("with a change each %v, %v stay slow", between, slow)
		}
	}
}

func TestASlowHostThatNoChangeConcernsStaysClosedWhileItRenewsSlowly(t *testing.T) {
	p, late := newPaced(), map[id.Host]time.Duration{3: 400 * time.Millisecond}
	p.run(75*time.Second, time.Second, late)
	if slow := p.run(5*time.Minute, time.Hour, late); len(slow) != 1 {
		t.Fatalf("the slow hosts are %v", slow)
	}
	if slow := p.run(65*time.Second, time.Hour, nil); slow != nil {
		t.Errorf("%v stay slow once they are mended", slow)
	}
}

func TestKnownAHostThatIsSlowOnlyToApplyIsReopenedOnceItIsDrained(t *testing.T) {
	p, late := newPaced(), map[id.Host]time.Duration{3: 400 * time.Millisecond}
	p.renewsPromptly = true
	if slow := p.run(75*time.Second, time.Second, late); len(slow) != 1 {
		t.Fatalf("the slow hosts are %v", slow)
	}
	known.Issue(t, p.run(2*time.Minute, time.Hour, late) == nil)
}

func TestNoHostIsSlowForWhatManyShareOrWhatSeldomHappens(t *testing.T) {
	p := newPaced()
	if slow := p.run(3*time.Minute, time.Second, map[id.Host]time.Duration{1: 200 * time.Millisecond, 2: 200 * time.Millisecond, 3: 300 * time.Millisecond}); slow != nil {
		t.Errorf("while many are late, %v are slow", slow)
	}
	for range 30 {
		if slow := p.run(2*time.Second, LaggardsEvery, map[id.Host]time.Duration{1: time.Second}); slow != nil {
			t.Fatalf("%v are slow, though mostly prompt", slow)
		}
		p.run(8*time.Second, LaggardsEvery, nil)
	}
}
