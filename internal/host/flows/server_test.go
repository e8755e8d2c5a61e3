package flows

import (
	"testing"
	"testing/synctest"
	"time"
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
