package controller

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestOnlyMostVotersAtOneVersionOutvoteAController(t *testing.T) {
	type said = map[consensus.NodeID][]sample
	for name, test := range map[string]struct {
		voters    consensus.NodeID
		said      said
		outvoted  id.Version
		differing []consensus.NodeID
	}{
		"all agree":                   {3, said{1: {{5, 1}}, 2: {{5, 1}}, 3: {{5, 1}}}, 0, nil},
		"it differs":                  {3, said{1: {{5, 9}}, 2: {{5, 1}, {6, 2}}, 3: {{5, 1}}}, 5, []consensus.NodeID{2, 3}},
		"it changes while idle":       {3, said{1: {{5, 1}, {5, 9}}, 2: {{5, 1}}, 3: {{5, 1}}}, 5, []consensus.NodeID{2, 3}},
		"another differs, twice":      {3, said{1: {{5, 1}}, 2: {{5, 9}, {5, 9}}}, 0, []consensus.NodeID{2}},
		"another has been mended":     {3, said{1: {{5, 1}, {6, 2}}, 2: {{5, 9}, {6, 2}}}, 0, nil},
		"others are at other version": {3, said{1: {{5, 1}}, 2: {{6, 2}}, 3: {{6, 2}}}, 0, nil},
		"all differ":                  {3, said{1: {{5, 1}}, 2: {{5, 2}}, 3: {{5, 3}}}, 0, []consensus.NodeID{2, 3}},
		"half, and one with no vote":  {2, said{1: {{5, 1}}, 2: {{5, 9}}, 3: {{5, 9}}}, 0, []consensus.NodeID{2, 3}},
	} {
		c, members := new(controller), []consensus.Member{{ID: 1}, {ID: 2}, {ID: 3}}
		for i, m := range members {
			members[i].Voter = m.ID <= test.voters
			for _, s := range test.said[m.ID] {
				c.hearSample(m.ID, s.encode(0))
			}
		}
		if v, differing := c.samples.outvoted(1, members), c.samples.differingFrom(1); v != test.outvoted || !slices.Equal(differing, test.differing) {
			t.Errorf("%s: it is outvoted at version %d, and differs from %v", name, v, differing)
		}
	}
}

func TestAVoterThatHasLoadedASnapshotOutvotesOnlyThoseThatItHasAgreedWith(t *testing.T) {
	voters := []consensus.Member{{ID: 1, Voter: true}, {ID: 2, Voter: true}, {ID: 3, Voter: true}}
	for loaded, want := range map[id.Version]id.Version{3: 7, 6: 0} {
		var s samples
		for _, m := range voters {
			s.add(m.ID, 3, sample{5, 1})
		}
		s.add(1, 3, sample{7, 2})
		s.add(2, 3, sample{7, 9})
		s.add(3, loaded, sample{7, 9})
		if got := s.outvoted(1, voters); got != want {
			t.Errorf("with a snapshot of version %d, it is outvoted at %d", loaded, got)
		}
	}
}

func TestAControllerThatHasHaltedNoLongerDiffers(t *testing.T) {
	c := new(controller)
	c.samples.add(1, 0, sample{5, 1})
	c.samples.add(2, 0, sample{5, 9})
	c.hearDoubt(2, []byte{doubtMark, 8: 5})
	if others := c.samples.differingFrom(1); len(others) > 0 {
		t.Errorf("it differs from %v", others)
	}
}
