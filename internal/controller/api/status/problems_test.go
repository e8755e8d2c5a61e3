package status

import (
	"context"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/api/trail"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/release"
)

func TestStatusNamesOnlyTheControllersAtFault(t *testing.T) {
	for _, c := range []struct {
		peer    consensus.Peer
		commits bool
		want    string
	}{
		{consensus.Peer{DiskStuck: true}, true, ""}, // it has applied what was asked of it
		{consensus.Peer{Behind: 1}, true, "behind the log"},
		{consensus.Peer{Behind: 1, DiskStuck: true}, true, "cannot write its log"},
		{consensus.Peer{DiskStuck: true}, false, "cannot write its log"},
	} {
		st, sound := state.New(), consensus.Peer{ID: 1, Reachable: true, Sure: true}
		c.peer.ID, c.peer.Reachable, c.peer.Sure = 2, true, true
		got := strings.Join(controllerProblems(st.View, consensus.Status{ID: 1}, []consensus.Peer{sound, c.peer}, true, c.commits), "\n")
		if !strings.Contains(got, c.want) || (got == "") != (c.want == "") || strings.Contains(got, view.ControllerName(st.View, sound.ID)) {
			t.Errorf("with %+v, the problems are %q", c, got)
		}
	}
}

func TestAHistoryThatCannotBeAskedIsAProblemOnlyOfAControllerThatCouldAnswer(t *testing.T) {
	silent := []trail.HistoryStanding{{Of: &model.Controller{Node: 2, Name: "c2"}, Err: context.DeadlineExceeded}}
	for its, problems := range map[string]int{release.Number: 1, "0.3.0": 0, "": 0} {
		if got := trail.HistoryProblems(silent, []consensus.Peer{{ID: 2, Reachable: its != "", Release: its}}); len(got) != problems {
			t.Errorf("with release %q: %q", its, got)
		}
	}
}

func TestOnlyADifferenceBetweenWorkingControllersIsNamed(t *testing.T) {
	st, rollCall := state.New(), []consensus.Peer{{ID: 1, Reachable: true}, {ID: 2, Reachable: true}, {ID: 3, Reachable: true, Halted: "it differs"}}
	if got := differenceProblems(st.View, 1, []consensus.NodeID{2, 3, 4}, rollCall); len(got) != 1 || !strings.Contains(got[0], view.ControllerName(st.View, 2)) {
		t.Errorf("the problems are %q", got)
	}
}
