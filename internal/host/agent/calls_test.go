package agent

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// slowReplicas answer nothing until they are released.
type slowReplicas struct {
	asked    atomic.Int32
	released chan struct{}
}

func (s *slowReplicas) RoundTrip(*http.Request) (*http.Response, error) {
	s.asked.Add(1)
	<-s.released
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
}

func TestASlowReplicaIsAskedForItsCallsOnceAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replicas := &slowReplicas{released: make(chan struct{})}
		d := &daemon{
			transfers: &stage{ctx: t.Context()}, client: &http.Client{Transport: replicas},
			openDriver: func() (none driver.Driver, _ error) { return none, nil },
		}
		expect := func(when string, want int32) {
			synctest.Wait()
			if got := replicas.asked.Load(); got != want {
				t.Errorf("%s there have been %d requests, want %d", when, got, want)
			}
		}
		for range 20 {
			d.Called(policy.Endpoint{Addr: 1})
			d.Called(policy.Endpoint{Addr: 2})
			synctest.Wait()
		}
		expect("while two replicas are slow", 2)
		close(replicas.released)
		expect("once each has been asked about what came meanwhile", 4)
		d.Called(policy.Endpoint{Addr: 1})
		expect("after a later call", 5)
	})
}
