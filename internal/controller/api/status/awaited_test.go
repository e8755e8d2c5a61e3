package status

import (
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestAWitnessThatIsAwaitedAtItsOldAddressIsNotCalledAbsent(t *testing.T) {
	st := state.New()
	operator := st.Apply(&apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}}).Token
	host := st.Apply(&apply.Command{Actor: operator, EnrolHost: &apply.EnrolHost{Name: "moved", Capacity: model.DefaultSize()}}).Host
	st.Apply(&apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: host, Token: 1}}})
	problems := hostProblems(st.View, rollout.Overview{Hosts: []rollout.HostStatus{{Host: host, State: rollout.HostLeased, Awaited: true}}})
	says := func(text string) bool {
		return slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, text) })
	}
	if says("until these hosts have joined") || !says("declare them off, and start them again): moved") {
		t.Errorf("the problems are %q", problems)
	}
}
