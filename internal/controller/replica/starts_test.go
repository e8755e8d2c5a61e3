package replica

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func (s *sole) enrolOne() id.Host {
	return s.apply(&state.Command{Actor: s.operator(), EnrolHost: &state.EnrolHost{Name: "host", Capacity: state.Size{CPUs: 1, MemoryMiB: 1}}}).Host
}

func TestTheLeaderAloneSaysWhichMaintenancesOf040Last(t *testing.T) {
	s := newChecked(t, revision.Release040)
	host := s.enrolOne()
	cordoned := s.apply(&state.Command{Actor: s.operator(), CordonHost: &state.CordonHost{Host: host, Cordoned: true}})
	s.cfg.Recalled = state.Maintenances{At: cordoned.Version + 1, Hosts: []id.Host{host}}
	s.run(timing.Beat)
	if record, _ := s.state.Host(host); !record.Maintenance {
		t.Error("the upgrade has lost a maintenance that the leader was yet to replay")
	}
	follower := newChecked(t, revision.Release040)
	if out := follower.Step(func() time.Time { return s.now }, 2, 1); len(out.Propose) > 0 {
		t.Errorf("a follower proposes %+v", out.Propose)
	}
}
