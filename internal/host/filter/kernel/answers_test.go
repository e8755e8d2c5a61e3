package kernel

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
)

// forgetfulNetwork has hosts that get a new agent before each snapshot.
type forgetfulNetwork struct{ *testNetwork }

func (n forgetfulNetwork) AddHost(host id.Host) filtertest.Host {
	return &forgetfulHost{n.addHost(host)}
}

type forgetfulHost struct{ *testHost }

func (h *forgetfulHost) Apply(u *policy.Update) error {
	if u.Reset && u.To > 1 {
		h.restart()
	}
	return h.testHost.Apply(u)
}

func TestAFlowByNameOutlivesItsAgent(t *testing.T) {
	t.Parallel()
	filtertest.OutliveAnAnswer(t, func(t *testing.T, outside filtertest.Deliver) filtertest.Network {
		return forgetfulNetwork{newTestNetwork(t, outside)}
	})
}

func TestAFilterWithNoMapsForAnswersIsTakenOver(t *testing.T) {
	s := newSite(t)
	client, server := s.connect(s.near, s.neighbour)
	token, dir := s.h1.instance.state.Token, s.h1.instance.dir
	for _, name := range addedMaps {
		must(t, os.Remove(filepath.Join(dir, name)))
	}
	s.h1.restart()
	if s.h1.instance.state.Token != token {
		t.Error("the filter has started afresh")
	}
	must(t, download(client, server))
}

func TestAVMsAnswersGoWithItsPort(t *testing.T) {
	s := newLoneSite(t)
	must(t, s.h1.Learn(1, flow.Resolution{Name: domain.NameOf("pypi.org"), Addrs: []policy.Addr{filtertest.Outside.Addr}}))
	s.h1.restart()
	if answers, _, err := s.h1.Answers(1); err != nil || len(answers) != 2 || answers[0].Name != "pypi.org" {
		t.Errorf("the next agent finds %v (%v)", answers, err)
	}
	must(t, s.h1.Unplug(1))
	if n := s.h1.instance.rooms.books.outerMap.InUse(); n != 0 {
		t.Errorf("the kernel still has %d tables", n)
	}
}
