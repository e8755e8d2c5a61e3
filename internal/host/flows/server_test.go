package flows

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestALoopOfQuestionsGetsATenthOfACore(t *testing.T) {
	for _, each := range []time.Duration{100 * time.Microsecond, 5 * time.Millisecond, 400 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			s, began := New(Config{}), time.Now()
			var spent time.Duration
			work := func() error {
				time.Sleep(each)
				spent += each + callCost
				return nil
			}
			for time.Since(began) < time.Minute {
				_ = s.inTurn(t.Context(), 1, work) // A refusal takes its second too.
			}
			if share := spent.Seconds() / time.Since(began).Seconds(); share < 0.09 || share > 0.115 {
				t.Errorf("questions of %v each took %.3f of a core", each, share)
			}
			asked := time.Now()
			if err := s.inTurn(t.Context(), 2, work); err != nil || time.Since(asked) != each {
				t.Errorf("another tenant's question took %v: %v", time.Since(asked), err)
			}
		})
	}
}

func TestASearchThatRanOutOfTimeDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{})
		_ = s.inTurn(t.Context(), id.Fleet, func() error {
			time.Sleep(vm.CallTimeout)
			return context.DeadlineExceeded
		})
		if _, err := s.Call(t.Context(), vm.Call{Port: new(vm.PortQuery)}); err != nil {
			t.Error(err)
		}
	})
}
