package usage

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// The lead always passes to the controller that has started last.
func TestRestartingTheControllersInTurnLeavesNoGap(t *testing.T) {
	for name, c := range map[string]struct {
		orderly bool
		apart   time.Duration
		order   []int
	}{
		"the leader stops last":             {true, 700 * time.Millisecond, []int{1, 2, 0}},
		"the leader stops first":            {true, 3 * time.Second, []int{0, 1, 2}},
		"each is killed":                    {false, 2 * time.Second, []int{1, 2, 0, 1, 2}},
		"the leader dies as a voter starts": {false, 0, []int{2, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1)
				w.run("db")
				w.startAll()
				all := Period{now(), now() + 40}
				time.Sleep(10 * time.Second)
				w.run("brief")
				time.Sleep(2 * time.Second)
				w.change(change.Edit{DeleteVM: &model.VMRef{Name: "brief"}})
				for _, n := range c.order {
					if c.orderly {
						w.nodes[n].keeper.Finish(t.Context())
					}
					w.nodes[n].stop()
					if w.leader == n {
						w.locked(func() { w.leader, w.term = (n+2)%3, w.term+1 })
					}
					w.start(n)
					time.Sleep(c.apart)
				}
				time.Sleep(time.Minute)
				equal(t, "the hours", fmt.Sprint(w.hours(0, "db", all), w.hours(1, "brief", all)), "[80 0] [4 0]")
			})
		})
	}
}
