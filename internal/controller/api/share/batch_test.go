package share

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdSharesRunsThatBeganAfterItAsked(t *testing.T) {
	for took, mostRuns := range map[time.Duration]int32{10 * time.Millisecond: 26, 2 * time.Second: 6} {
		synctest.Test(t, func(t *testing.T) {
			var runs atomic.Int32
			b := Batch[time.Time]{Rest: 3, MaxGap: 200 * time.Millisecond, Work: func() time.Time {
				runs.Add(1)
				defer time.Sleep(took)
				return time.Now()
			}}
			var callers sync.WaitGroup
			for range 1000 {
				callers.Go(func() {
					asked := time.Now()
					if began, _ := b.Join().Wait(t.Context()); began.Before(asked) || began.Sub(asked) > b.MaxGap {
						t.Errorf("the run began %v after the call", began.Sub(asked))
					}
				})
				time.Sleep(time.Millisecond)
			}
			callers.Wait()
			if runs.Load() > mostRuns {
				t.Errorf("a second of calls made %d runs of %v, want at most %d", runs.Load(), took, mostRuns)
			}
		})
	}
}

func TestAKeptConnectionOutlastsAFloodFromItsOwnAddress(t *testing.T) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := Listen(plain, 2, 1)
	defer l.Close()
	var accepted []net.Conn
	for i := range 5 {
		dialled, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer dialled.Close()
		c, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		accepted = append(accepted, c)
		if i == 0 {
			c.(*Conn).Keep()
		}
	}
	for i, wantOpen := range []bool{true, false, false, true, true} {
		if _, err := accepted[i].Write([]byte{0}); (err == nil) != wantOpen {
			t.Errorf("connection %d: %v, want open = %v", i, err, wantOpen)
		}
	}
}

func TestAPanicInARunIsItsCallers(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("the caller got a result")
		}
	}()
	b := Batch[int]{Work: func() int { panic("a bug") }}
	_, _ = b.Join().Wait(t.Context())
}
