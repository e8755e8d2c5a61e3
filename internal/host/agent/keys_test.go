package agent

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestAHostThatHasKeysAnswersACallOnceItsControllersAreSilent(t *testing.T) {
	now, env := time.Unix(1e9, 0), new(unanswering)
	kept := &laboured{lasting: lasting{memo: wire.Marshal(memo{Epoch: 1, Keys: wire.Keys{Link: wire.Key{1}}})}}
	if err := kept.set.Apply(&policy.Update{Epoch: 1, To: 10, Reset: true}); err != nil {
		t.Fatal(err)
	}
	c, err := NewCore(now, CoreConfig{Host: 1, Filter: kept, Env: env, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	gone, caller := policy.Endpoint{Addr: 1, Port: 7444}, policy.Endpoint{Addr: 2, Port: 7444}
	c.SetControllers([]policy.Endpoint{gone})
	call := func() {
		c.Datagram(now, caller, []byte{byte(wire.KindPing)})
		for end := now.Add(timing.Lease); now.Before(end); now = now.Add(timing.Retry) {
			c.Tick(now)
		}
	}
	if call(); env.keys != nil {
		t.Fatalf("it has asked %v before its own controller could answer", env.keys.From)
	}
	for range 3 {
		call()
	}
	if env.keys == nil || env.keys.From != caller {
		t.Errorf("it has asked %+v", env.keys)
	}
}
