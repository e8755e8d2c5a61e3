package lease

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func (w *world) seatedRacks() (zones string, racks int) {
	seen := map[rollout.RackID]bool{}
	for _, h := range w.witnesses() {
		zones += w.Host(h).Zone
		seen[w.Host(h).RackID()] = true
	}
	return zones, len(seen)
}

func TestThePanelSpreadsOverZonesThatAreEnrolledInTurn(t *testing.T) {
	for _, racksInZone := range []int{2, 6} {
		w, next := newWorld(t, 0), id.Host(0)
		for i, want := range []string{"aaaaa", "aaabb", "aabbc"} {
			for n := range 6 {
				next++
				w.do(func() {
					w.AddHost(next, fmt.Sprint("rack-", n%racksInZone))
					w.SetZone(next, "abc"[i:i+1])
				})
				w.join(next, id.Token(next))
			}
			w.run(10 * time.Second)
			if zones, _ := w.seatedRacks(); zones != want {
				t.Fatalf("the witnesses are in the zones %s, and not %s", zones, want)
			}
		}
		settled := w.Panel().ID
		w.run(10 * time.Second)
		if _, racks := w.seatedRacks(); racks != rollout.PanelSize || w.Panel().ID != settled {
			t.Errorf("the witnesses are in %d racks, and panel %d has become %d", racks, settled, w.Panel().ID)
		}
	}
}

func TestThePanelSpreadsWhenItsHostsAreGivenZones(t *testing.T) {
	w := newWorld(t, 12)
	w.run(10 * time.Second)
	for i, zone := range "aaaaaaaaaabc" {
		w.do(func() { w.SetZone(id.Host(i+1), string(zone)) })
	}
	w.run(10 * time.Second)
	if got := w.witnesses(); len(got) != rollout.PanelSize || !slices.Equal(got[3:], []id.Host{11, 12}) {
		t.Errorf("witnesses %v", got)
	}
}
