package replica

import (
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func (s *sole) enrolOne() id.Host {
	return s.apply(&state.Command{Actor: s.operator(), EnrolHost: &state.EnrolHost{Name: "host", Capacity: state.Size{CPUs: 1, MemoryMiB: 1}}}).Host
}
