package reconcile

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestAGuestIsReceivedOnlyOnceItsTenantIsLoaded(t *testing.T) {
	s := newScene()
	blank(s)
	s.want.Specs, s.want.Unloaded = nil, []id.Tenant{1}
	s.want.Disks[0].State, s.want.Disks[0].Source = vm.DiskStaged, &vm.Source{Disk: 9, Guest: vm.Arrival{Addr: 1}}
	if actions := Decide(&s.want, s.seen, "").Actions; len(actions) != 0 {
		t.Errorf("without the tenant, the host does %v", actions)
	}
	s.want.Unloaded = nil
	if actions := Decide(&s.want, s.seen, "").Actions; len(actions) != 1 || actions[0].Task != Receive {
		t.Errorf("with the tenant, the host does %v", actions)
	}
}

func TestASourceThatRelaysPutsItsDisksDeletionOff(t *testing.T) {
	s, now := newScene(), time.Unix(1, 0)
	s.want.Specs, s.want.Disks[0].State, s.want.Disks[0].Departure.Linger = nil, vm.DiskDeleting, true
	var tracker Tracker
	for _, after := range []time.Duration{0, Linger - 1, Linger} {
		if begun := tracker.Next(now.Add(after), &s.want, s.seen).Begin; (len(begun) == 1) != (after == Linger) {
			t.Errorf("after %v the host begins %v", after, begun)
		}
	}
}
