package core

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
)

// replaced is a network in which only the successor answers, and it knows none of the host's keys.
type replaced struct {
	unanswering
	successor policy.Endpoint
	answers   [][]byte
}

func (r *replaced) Send(to policy.Endpoint, b []byte) {
	if to != r.successor {
		return
	}
	answer := wire.KindUnknown
	if wire.KindOf(b) == wire.KindPing {
		answer = wire.KindPing
	}
	r.answers = append(r.answers, []byte{byte(answer)})
}

func TestAHostHeedsASummonsOnlyOnceItsControllersAreSilent(t *testing.T) {
	now := time.Unix(1e9, 0)
	kept := &laboured{lasting: lasting{memo: wire.Marshal(memo{Epoch: 1, Keys: wire.Keys{Link: wire.Key{1}}})}}
	if err := kept.set.Apply(&policy.Update{Epoch: 1, To: 10, Reset: true}); err != nil {
		t.Fatal(err)
	}
	for name, f := range map[string]filter.Filter{
		"with its keys": kept, "after a boot": userspace.NewCore(userspace.Config{Host: 1, Token: 1, Now: func() time.Time { return now }}),
	} {
		env := &replaced{successor: policy.Endpoint{Addr: 2, Port: 7444}}
		c, err := New(now, Config{Host: 1, Filter: f, Env: env, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		c.SetControllers([]policy.Endpoint{{Addr: 1, Port: 7444}})
		followsSummons := func() bool {
			c.Datagram(now, env.successor, []byte{byte(wire.KindSummons)})
			for end := now.Add(timing.Lease); now.Before(end); now = now.Add(timing.Retry) {
				if c.Tick(now); env.keys != nil && env.keys.From != env.successor {
					c.Keyed(env.keys, wire.EpochKeys{}, errSilent)
				}
				for ; len(env.answers) > 0; env.answers = env.answers[1:] {
					c.Datagram(now, env.successor, env.answers[0])
				}
			}
			return env.keys != nil && env.keys.From == env.successor
		}
		if followsSummons() {
			t.Errorf("%s: it has left its own controller before that could answer", name)
		}
		if !followsSummons() {
			t.Errorf("%s: it has asked %+v", name, env.keys)
		}
	}
}

// saver is an Env that keeps what was last saved.
type saver struct {
	Env
	saved Saved
}

func (s *saver) Save(saved Saved) { s.saved = saved }

func TestAHostSavesItsWitnessesBeforeTheEarlierOnes(t *testing.T) {
	self, first, second, env := policy.Endpoint{Port: 1}, policy.Endpoint{Port: 2}, policy.Endpoint{Port: 3}, new(saver)
	c := &Core{Config: Config{Addr: self, Env: env}}
	c.keepPeers([]wire.Seat{{Addr: first}})
	c.keepPeers([]wire.Seat{{Addr: self}, {Addr: second}})
	if !slices.Equal(env.saved.Peers, []policy.Endpoint{second, first}) {
		t.Errorf("it has saved %v", env.saved.Peers)
	}
}
