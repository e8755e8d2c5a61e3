package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestHostsAddressesKeepNoHostFromJoining(t *testing.T) {
	const boots = 2 * bootsPerReaddress
	s, now := state.New(), time.Unix(1e9, 0)
	operator := s.Apply(&state.Command{Genesis: &state.Genesis{Epoch: 1, Revision: revision.Current}}).Token
	var p proposals
	var h *rollout.Host
	for i := range 2 * boots {
		name := fmt.Sprint("host-", i)
		h = s.Ledger().Host(s.Apply(&state.Command{Actor: operator, EnrolHost: &state.EnrolHost{Name: name, Key: state.HashToken(name), Capacity: state.Size{CPUs: 1, MemoryMiB: 1024}}}).Host)
		s.Apply(&state.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h.ID, Token: 1, Lease: timing.Lease}}})
		p.consider(now, s, &request{host: h.ID, token: 1, Request: &wire.Request{Session: h.Latest, Others: policy.Others{1}}}, boots)
	}
	if got := len(p.take()); got != 2 {
		t.Errorf("%d notes were proposed, want 2", got)
	}
	if p.consider(now, s, &request{host: h.ID, token: 2, Request: &wire.Request{Join: &wire.Join{After: h.Latest}}}, boots); len(p.take()) != 1 {
		t.Error("a host that has booted cannot join")
	}
}
