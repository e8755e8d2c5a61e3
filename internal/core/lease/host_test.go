package lease

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

var start = time.Unix(1e9, 0)

func TestAHolderTriesOtherReplicasAndThenTheWitnesses(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	h, now := NewHolder(r), start
	last, gap := Attempt{}, timing.Retry
	for i := range 20 {
		if last = h.Ask(now); last.Replica != i || last.Witnesses != (i >= 2) || h.Due.Sub(now) < gap || h.Due.Sub(now) > timing.Renew {
			t.Fatalf("attempt %d is %+v, and the next is due in %v", i, last, h.Due.Sub(now))
		}
		now, gap = h.Due, h.Due.Sub(now)
	}
	if gap != timing.Renew {
		t.Errorf("a host that nobody answers goes on asking every %v", gap)
	}
	if _, own := NewHolder(r).Asked(last.ID); own {
		t.Error("another holder takes the request for its own")
	}
	asked, own := h.Asked(last.ID)
	if until := h.Granted(asked, asked); !own || !until.Equal(asked.Add(timing.Lease)) || h.Due.Sub(asked) > timing.Renew || h.Ask(h.Due).Replica != 0 {
		t.Errorf("asked at %v, leased until %v", asked, until)
	}
}

func TestVouchesDoNotEndTheSearchForAReplica(t *testing.T) {
	h, now := NewHolder(rand.New(rand.NewPCG(1, 1))), start
	for i := range 20 {
		a := h.Ask(now)
		if a.Replica != i {
			t.Fatalf("attempt %d is %+v", i, a)
		}
		if a.Witnesses {
			h.Vouched(now, 0, 1, now)
		}
		now = h.Due
	}
}

func TestALeaseRunsFromTheOldestRequestThatAMajorityVouchedFor(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for seats := 1; seats <= rollout.PanelSize; seats++ {
		h := NewHolder(r)
		vouched := make([]time.Time, seats)
		var until, want time.Time
		for i := range 500 {
			if r.IntN(30) == 0 {
				h.NewPanel()
				clear(vouched)
			}
			seat, asked := r.IntN(seats), start.Add(time.Duration(i-r.IntN(10))*time.Second)
			if end, ok := h.Vouched(asked, seat, seats, asked); ok {
				until = end
			}
			vouched[seat] = later(vouched[seat], asked)
			for _, from := range vouched {
				if behind := slices.DeleteFunc(slices.Clone(vouched), from.After); !from.IsZero() && 2*len(behind) > seats {
					want = later(want, from.Add(timing.Lease))
				}
			}
			if !until.Equal(want) {
				t.Fatalf("with vouches for %v the lease ends at %v, want %v", vouched, until, want)
			}
		}
	}
}

func entry(h id.Host, s id.Session) []wire.Entry {
	return []wire.Entry{{Route: policy.Route{Host: h}, Unfenced: s}}
}

func TestAWitnessVouchesOnlyAsTheLastResort(t *testing.T) {
	w, now := NewWitness(10, start), start
	waited := time.Duration(0)
	expect := func(why string, session id.Session, unserved, vouch bool) {
		t.Helper()
		if v := w.Asked(now, 1, askFor(session, now, waited), unserved); v != vouch {
			t.Errorf("%s: vouches %v", why, v)
		}
	}
	w.Inform(10, entry(1, 5))
	expect("before its own renewal", 5, true, false)
	w = NewWitness(10, start)
	w.Renewed(0)
	expect("without the roster", 5, true, false)
	w.Inform(10, entry(1, 5))
	expect("at first", 5, false, false)
	now, waited = now.Add(timing.WitnessSilence), timing.WitnessSilence
	expect("unanswered", 5, false, true)
	stray := askFor(5, now, waited)
	now, waited = now.Add(timing.Retry), 0
	expect("answered since", 5, false, false)
	for range 3 {
		if now = now.Add(timing.Renew); w.Asked(now, 1, stray, false) {
			t.Error("it vouches for a stray copy of a request")
		}
	}
	expect("itself unserved", 5, true, true)
	expect("an earlier session", 4, true, false)
	expect("a session newer than its head", 11, true, true)
	w.Update(12, entry(1, 0))
	expect("fenced", 11, true, false)
}

func TestAStrayRequestEarnsNoVouchOnceItsHostWantsNone(t *testing.T) {
	w, now := NewWitness(10, start), start
	w.Renewed(0)
	w.Inform(10, entry(1, 5))
	stray := askFor(5, now, 0)
	now = now.Add(replyTime)
	w.Asked(now, 1, askFor(0, now, replyTime), false)
	for _, wait := range []time.Duration{timing.Retry, 2 * appealGap} {
		if now = now.Add(wait); w.Asked(now, 1, stray, true) {
			t.Errorf("it vouches for a copy that comes %v later", wait)
		}
	}
	if !w.Asked(now, 1, askFor(5, now, 0), true) {
		t.Error("it does not vouch for a later request")
	}
	if stray.Request.Salt++; !w.Asked(now, 1, stray, true) {
		t.Error("it does not vouch for another holder, whose clock may be behind")
	}
}

func TestARosterDoesNotUndoALaterFence(t *testing.T) {
	w := NewWitness(10, start)
	w.Renewed(0)
	w.Update(11, entry(1, 0))
	w.Inform(10, entry(1, 5))
	if vouchesFor(w, 5) {
		t.Error("it vouches for a session whose fence it has acknowledged")
	}
}

// More sessions end than an acknowledgement can list.
func TestAWitnessNeverReportsAVouchAsOlderThanItIs(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	const hosts = 50
	w, now, head := NewWitness(1, start), start, id.Version(1)
	w.Inform(1, nil)
	w.Renewed(0)
	live, vouched := map[id.Host]id.Session{}, map[id.Session]time.Time{}
	for i := range 5000 {
		now = now.Add(time.Duration(r.IntN(4)) * time.Millisecond)
		host := id.Host(1 + r.IntN(hosts))
		if r.IntN(3) == 0 {
			head++
			live[host] = id.Session(head) * id.Session(r.IntN(2))
			w.Update(head, entry(host, live[host]))
		} else if w.Asked(now, host, askFor(live[host], now, 0), true) {
			vouched[live[host]] = now
		}
		if i%100 != 0 {
			continue
		}
		report := w.Vouches(now)
		ago := map[id.Session]time.Duration{}
		for session := range vouched {
			ago[session] = report.Others
		}
		for _, v := range report.Recent {
			ago[v.Session] = min(ago[v.Session], v.Ago)
		}
		for _, session := range live {
			delete(ago, session)
		}
		for session, said := range ago {
			if said > now.Sub(vouched[session]) || len(report.Recent) > mostListed {
				t.Fatalf("it vouched for %d %v ago, and says %v in a list of %d", session, now.Sub(vouched[session]), said, len(report.Recent))
			}
		}
	}
}

// The replica that it reaches first was cut off too, and sends no update.
func TestAHostThatIsRefusedAfterACutSoonTriesAnotherReplica(t *testing.T) {
	h, now := NewHolder(rand.New(rand.NewPCG(1, 1))), time.Unix(1e9, 0)
	var last Attempt
	for end := now.Add(3 * timing.Lease); h.Due.Before(end); {
		now = later(now, h.Due)
		last = h.Ask(now)
	}
	began, asks := now, 0
	for ; now.Sub(began) < timing.Lease; asks++ {
		h.Refused(now.Add(timing.Step), now, false)
		if asks < 2 && h.Due.Sub(now) > 2*timing.Retry {
			t.Errorf("after refusal %d it waits %v", asks, h.Due.Sub(now))
		}
		now = h.Due
		if next := h.Ask(now); next.Replica != last.Replica+asks+1 {
			t.Errorf("it asks replica %d after %d", next.Replica, last.Replica+asks)
		}
	}
	if asks > 12 {
		t.Errorf("it asks %d times in a lease, so refusals keep it from backing off", asks)
	}
}

func TestAHostAsksAgainSoonOnlyIfItsGrantsUpdateStaysAway(t *testing.T) {
	for name, story := range map[string]struct {
		before, after func(h *Holder, asked time.Time)
		soon          bool
	}{
		"it is lost":       {soon: true},
		"it comes first":   {before: (*Holder).Updated},
		"it follows":       {after: (*Holder).Updated},
		"it is not needed": {after: func(h *Holder, asked time.Time) { h.Granted(asked, asked) }},
	} {
		h, now := NewHolder(rand.New(rand.NewPCG(1, 1))), time.Unix(1e9, 0)
		h.Ask(now)
		h.Heard(now, now)
		h.Granted(now, now)
		now = h.Due
		if h.Ask(now); story.before != nil {
			story.before(h, now)
		}
		if h.Heard(now, now); story.after != nil {
			story.after(h, now)
		}
		if wait := h.Due.Sub(now); (wait <= timing.MaxRetry) != story.soon {
			t.Errorf("if %s, the host asks again after %v", name, wait)
		}
	}
}
