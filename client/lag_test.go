package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

func TestCallsLeaveTheControllersThatLagMostUntilTheyHaveCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lags [5]atomic.Value
		var calls [len(lags)]atomic.Int32
		var handlers []http.HandlerFunc
		for i := range lags {
			handlers = append(handlers, func(w http.ResponseWriter, r *http.Request) {
				if lag, _ := lags[i].Load().(string); lag != "" {
					w.Header().Set(client.LagHeader, lag)
				}
				if r.URL.Path != "/readyz" {
					calls[i].Add(1)
				}
				enforced(w, r)
			})
		}
		tenant, _ := connect(t, client.Config{}, handlers...)
		for _, spell := range []struct {
			lags   [len(lags)]string
			shares [len(lags)]int32
		}{
			{[...]string{"", "80", "", "", "x"}, [...]int32{15, 0, 15, 15, 15}},
			{[...]string{"", "80", "300", "60", "200"}, [...]int32{20, 20, 0, 20, 0}},
			{[...]string{"", "", "", "", ""}, [...]int32{12, 12, 12, 12, 12}},
		} {
			for i := range lags {
				lags[i].Store(spell.lags[i])
			}
			var shares [len(lags)]int32
			for range 2 { // the first round only tells the client
				for range 60 {
					if _, err := tenant.DeleteVM(t.Context(), "a"); err != nil {
						t.Fatal(err)
					}
					time.Sleep(10 * time.Millisecond)
				}
				for i := range calls {
					shares[i] = calls[i].Swap(0)
				}
			}
			if shares != spell.shares {
				t.Errorf("with lags of %q the controllers got %v calls", spell.lags, shares)
			}
		}
	})
}
