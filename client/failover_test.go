package client_test

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// The leader falls silent under a steady load, whose slow changes have made comparisons rare. The others answer nothing until they have elected another.
func TestCallsLeaveASilentLeaderSoonAfterTheElection(t *testing.T) {
	const election, allowed = 320 * time.Millisecond, 700 * time.Millisecond
	for lostAt := 3 * time.Second; lostAt < 4*time.Second; lostAt += 110 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			lost := time.Now().Add(lostAt)
			follower := func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/v1/tenants/self/vms/slow" {
					time.Sleep(150 * time.Millisecond)
				}
				if !time.Now().Before(lost) {
					time.Sleep(time.Until(lost.Add(election)))
				}
				enforced(w, r)
			}
			leader := func(w http.ResponseWriter, r *http.Request) {
				if time.Now().Before(lost) {
					follower(w, r)
				} else {
					paused(w, r)
				}
			}
			tenant, _ := connect(t, client.Config{}, leader, follower, follower)
			var calls sync.WaitGroup
			for i := range 1000 {
				calls.Go(func() {
					began, name := time.Now(), client.VMID("quick")
					if i%20 == 0 && began.Before(lost) {
						name = "slow"
					}
					if _, err := tenant.DeleteVM(t.Context(), name); err != nil || time.Since(began) > allowed {
						t.Errorf("a call %v after a loss at %v took %v: %v", began.Sub(lost), lostAt, time.Since(began), err)
					}
				})
				time.Sleep(5 * time.Millisecond)
			}
			calls.Wait()
			time.Sleep(5 * time.Second) // for the last comparison
		})
	}
}
