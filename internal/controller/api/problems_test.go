package api

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state"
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
		got := strings.Join(controllerProblems(st, consensus.Status{ID: 1}, []consensus.Peer{sound, c.peer}, true, c.commits), "\n")
		if !strings.Contains(got, c.want) || (got == "") != (c.want == "") || strings.Contains(got, controllerName(st, sound.ID)) {
			t.Errorf("with %+v, the problems are %q", c, got)
		}
	}
}
