package usage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestTheStateLearnsOfEachEpochThatHasWrittenUsage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.startAll()
		old := sheet{Period: Period{now() - day, now() - hour}, recorded: day - hour}
		must(0, w.nodes[2].keeper.write(old, nil, handover{Epoch: 99}, func(func(*row)) error { return nil }))
		time.Sleep(30 * time.Second)
		w.locked(func() { equal(t, "the former epochs", w.frozen.FormerEpochs(), []id.Epoch{99}) })
	})
}
