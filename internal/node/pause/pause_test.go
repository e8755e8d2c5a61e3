package pause

import (
	"sync"
	"testing"
	"testing/synctest"
)

// With a timer for each, this crashes the race detector.
func TestManyPausesOfNoTimeEndAtOnceInABubble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all sync.WaitGroup
		for range 16 {
			all.Go(func() {
				for range 20_000 {
					if err := For(t.Context(), 0); err != nil {
						t.Error(err)
					}
				}
			})
		}
		all.Wait()
	})
}
