package kernel

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/filter"
)

func TestTheNextAgentReadsAPortThatEndedUnsaved(t *testing.T) {
	s := newSite(t)
	neighbours := func() (found filter.Reading) {
		s.h1.instance.rooms.outerMap.InUse() // which waits for the kernel to free what it may
		readings, err := s.h1.Readings()
		must(t, err)
		if i := slices.IndexFunc(readings, func(r filter.Reading) bool { return r.VM == siteVMs[1].ID }); i >= 0 {
			found = readings[i]
		}
		return found
	}
	if !s.reaches(s.near, s.neighbour) {
		t.Fatal("no packet passes")
	}
	want := neighbours()
	must(t, s.h1.Unplug(siteVMs[1].ID))
	neighbours()
	s.h1.restart()
	if want.Last = true; neighbours() != want || want.Port == 0 {
		t.Fatalf("the next agent reads %+v, want %+v", neighbours(), want)
	}
	s.h1.Saved(want.Port)
	if left := neighbours(); left.Port != 0 {
		t.Errorf("once it is saved, the kernel still has %+v", left)
	}
}
