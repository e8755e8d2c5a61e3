package share

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestGreedyHoldersLeaveRoom(t *testing.T) {
	b := NewBudget(9000)
	fill := func(who Holder) (n int) {
		for b.Take(who, 1) {
			n++
		}
		return n
	}
	if first, second := fill(Holder{1, 1}), fill(Holder{1, 2}); first != 3000 || second != 1000 {
		t.Errorf("two tokens of a tenant got %d and %d", first, second)
	}
	for token := range uint64(100) {
		fill(Holder{1, token})
	}
	if b.Used() > 4500 {
		t.Errorf("one tenant holds %d", b.Used())
	}
	for tenant := range id.Tenant(10) {
		fill(Holder{2 + tenant, 1})
	}
	if !b.Take(Holder{99, 1}, 20) {
		t.Error("a light tenant is refused")
	}
	for who, n := range b.tokens {
		b.Return(who, n)
	}
	if b.Used()+len(b.tenants)+len(b.tokens) != 0 {
		t.Errorf("%+v is left", b)
	}
}

func TestATurnWaitsBehindFewOfAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(4)
		work := func(ctx context.Context, who Holder) {
			if end := turns.Take(ctx, who, time.Hour); end != nil {
				time.Sleep(time.Millisecond)
				end()
			}
		}
		flood, stop := context.WithCancel(t.Context())
		var all sync.WaitGroup
		for i := range 3000 {
			all.Go(func() { work(flood, Holder{id.Tenant(i % 3), 1}) })
		}
		synctest.Wait()
		for _, who := range []Holder{{7, 1}, {1, 2}} {
			began := time.Now()
			work(t.Context(), who)
			if time.Since(began) > 8*time.Millisecond {
				t.Errorf("%v waited %v", who, time.Since(began))
			}
		}
		stop()
		all.Wait()
		if turns.free != 4 || len(turns.tenants)+turns.round.Len()+turns.Waiting() != 0 {
			t.Errorf("%+v is left", turns)
		}
	})
}

func TestATenantHasEveryTurnButTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, held := NewTurns(8), 0
		for turns.Take(t.Context(), Holder{1, uint64(held)}, time.Second) != nil {
			held++
		}
		began := time.Now()
		if end := turns.Take(t.Context(), Holder{2, 1}, time.Second); held != 7 || end == nil || time.Since(began) > 0 {
			t.Errorf("one tenant had %d turns, and another waited %v", held, time.Since(began))
		}
	})
}

func TestNoTurnIsLostOrDoubledByRequestsThatGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(3)
		var all sync.WaitGroup
		var working, served atomic.Int32
		for seed := range uint64(200) {
			all.Go(func() {
				rng := rand.New(rand.NewPCG(seed, 1))
				span := func(most int) time.Duration { return time.Duration(1+rng.IntN(most)) * time.Millisecond }
				for range 20 {
					ctx, cancel := context.WithTimeout(t.Context(), span(200))
					if end := turns.Take(ctx, Holder{id.Tenant(rng.IntN(6)), rng.Uint64N(3)}, span(100)); end != nil {
						if served.Add(1); working.Add(1) > 3 {
							t.Errorf("seed %d had a fourth turn", seed)
						}
						time.Sleep(span(2))
						working.Add(-1)
						end()
					}
					cancel()
				}
			})
		}
		all.Wait()
		if served.Load() < 1000 || served.Load() == 4000 || turns.free != 3 || len(turns.tenants)+turns.round.Len()+turns.Waiting() != 0 {
			t.Errorf("%d were served, and %+v is left", served.Load(), turns)
		}
	})
}

func TestTheDelayFollowsThePaceOfTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(4)
		var all sync.WaitGroup
		for n := range id.Tenant(2000) {
			all.Go(func() {
				defer turns.Take(t.Context(), Holder{n % 100, 1}, time.Second)()
				time.Sleep(time.Millisecond)
			})
		}
		time.Sleep(400 * time.Millisecond)
		delay, round := turns.Delays()
		began := time.Now()
		all.Wait()
		if took := time.Since(began); delay < took*9/10 || delay > took*11/10 || round < 22*time.Millisecond || round > 28*time.Millisecond {
			t.Errorf("the delay was to be %v, in rounds of %v, and was %v", delay, round, took)
		}
	})
}

func TestOnlyItsOwnTenantCostsARequestItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(2)
		for tenant := range id.Tenant(2) {
			time.AfterFunc(time.Minute, turns.Take(t.Context(), Holder{tenant, 1}, time.Second))
		}
		if turns.Take(t.Context(), Holder{1, 2}, time.Second) != nil {
			t.Error("a tenant had a second turn")
		}
		if turns.Take(t.Context(), Holder{7, 1}, time.Second) == nil {
			t.Error("a third tenant was refused its first")
		}
	})
}

func TestAWaitForOtherTenantsDoesNotCountAgainstTheNextRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := NewTurns(2)
		for tenant := range id.Tenant(2) {
			time.AfterFunc(time.Minute, turns.Take(t.Context(), Holder{tenant, 1}, time.Second))
		}
		var all sync.WaitGroup
		var served atomic.Int32
		for range 10 {
			all.Go(func() {
				if end := turns.Take(t.Context(), Holder{7, 1}, time.Second); end != nil {
					served.Add(1)
					time.Sleep(700 * time.Millisecond)
					end()
				}
			})
		}
		all.Wait()
		if served.Load() < 2 || served.Load() > 3 {
			t.Errorf("%d were served, where a second of the tenant's own work lets two or three in", served.Load())
		}
	})
}

func TestIdleStrangersMakeRoomAndTenantsStay(t *testing.T) {
	inner, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := Listen(inner, 8, 1)
	defer l.Close()
	var accepted []*Conn
	for i := range 40 {
		dialled, err := new(net.Dialer).DialContext(t.Context(), "tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer dialled.Close()
		conn, _ := l.Accept()
		defer conn.Close()
		accepted = append(accepted, conn.(*Conn))
		if i < 2 {
			accepted[i].Claim(Holder{Tenant: 1})
		}
	}
	var open []int
	for i, conn := range accepted {
		if _, err := io.WriteString(conn, "x"); err == nil {
			open = append(open, i)
		}
	}
	if !slices.Equal(open, []int{0, 1, 34, 35, 36, 37, 38, 39}) {
		t.Errorf("the connections %v are open", open)
	}
}
