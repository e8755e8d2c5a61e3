package core

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
)

// unanswering is a world in which only a request for keys can get an answer.
type unanswering struct {
	Env
	sent int
	keys *KeyRequest
}

func (u *unanswering) Send(policy.Endpoint, []byte) { u.sent++ }
func (u *unanswering) AskForKeys(r *KeyRequest)     { u.keys = r }
func (*unanswering) Save(Saved)                     {}
func (*unanswering) Abandon(*KeyRequest)            {}

func TestABootingHostThatRunsLateAsksLessOften(t *testing.T) {
	const late, seconds = 250 * time.Millisecond, 60
	for _, waitsFor := range []string{"keys", "a reset"} {
		world, now := new(unanswering), time.Unix(1e9, 0)
		c, err := New(now, Config{
			Host: 1, Env: world, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler),
			Filter: userspace.NewCore(userspace.Config{Host: 1, Token: 1, Now: func() time.Time { return now }}),
		})
		if err != nil {
			t.Fatal(err)
		}
		c.SetControllers([]policy.Endpoint{{Addr: 1, Port: 1}})
		c.Tick(now)
		if waitsFor != "keys" {
			c.Keyed(world.keys, wire.EpochKeys{Epoch: 1}, nil)
			c.Tick(now)
		}
		for end := now.Add(seconds * time.Second); now.Before(end); c.Tick(now) {
			now = c.Due().Add(late)
		}
		if world.sent > seconds || world.sent < seconds/4 {
			t.Errorf("waiting for %s, it sent %d datagrams in %d s", waitsFor, world.sent, seconds)
		}
	}
}
