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
			if all.Wait(); timely.Load() < each*9/10 { // a few are scouts
				t.Errorf("revocations took %v, and %d of %d grants came after %v to %v", try.revoking, timely.Load(), each, try.least, try.most)
			}
		})
	}
}
