package client_test

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

func TestAnOutagesGrantsWaitForItsRevocationsButNotForLong(t *testing.T) {
	const each, outage = 200, 5 * time.Second
	for _, try := range []struct{ revoking, least, most time.Duration }{
		{700 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond},
		{20 * time.Second, time.Second, 3500 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			back := time.Now().Add(outage)
			var timely atomic.Int32
			controller := func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				switch since := time.Since(back); {
				case since < 0:
					noQuorum(w, r)
					return
				case bytes.Contains(body, []byte("delete_vm")):
					time.Sleep(try.revoking)
				case bytes.Contains(body, []byte("start_vm")) && since >= try.least && since <= try.most:
					timely.Add(1)
				}
				enforced(w, r)
			}
			tenant, _ := connect(t, client.Config{}, controller)
			var all sync.WaitGroup
			for range each {
				all.Go(func() {
					if _, err := tenant.Change(t.Context(), []client.Edit{{StartVM: "a"}}); err != nil {
						t.Error(err)
					}
				})
				all.Go(func() {
					_, _ = tenant.Change(t.Context(), []client.Edit{{DeleteVM: "b"}}) // it may time out
				})
				time.Sleep(outage / each / 2)
			}
			all.Wait()
			if timely.Load() < each*9/10 { // a few are scouts
				t.Errorf("revocations took %v, and %d of %d grants came after %v to %v", try.revoking, timely.Load(), each, try.least, try.most)
			}
		})
	}
}

func TestAnOutagesBacklogIsSpreadOverControllersThatReturnTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, outage = 900, 5 * time.Second
		var served [3]atomic.Int32
		var firstAnswer atomic.Pointer[time.Time]
		back := time.Now().Add(outage)
		controller := func(i int) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				if now := time.Now(); i == 0 && now.After(back) {
					firstAnswer.CompareAndSwap(nil, &now)
				}
				if first := firstAnswer.Load(); first == nil || time.Since(*first) < time.Duration(i)*100*time.Millisecond {
					noQuorum(w, r)
					return
				}
				served[i].Add(1)
				enforced(w, r)
			}
		}
		tenant, _ := connect(t, client.Config{}, controller(0), controller(1), controller(2))
		var all sync.WaitGroup
		for range calls {
			all.Go(func() {
				if _, err := tenant.Change(t.Context(), []client.Edit{{DeleteVM: "a"}}); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(outage / calls)
		}
		all.Wait()
		for i := range served {
			if n := served[i].Load(); n < calls/4 {
				t.Errorf("controller %d got %d of %d calls", i, n, calls)
			}
		}
	})
}
