package model

import "testing"

func TestAHostThatIsBehindPassesOnlyItsOtherTenantsBarriers(t *testing.T) {
	holds(t, "three versions", Ahead{Versions: 3})
	for _, flaw := range []AheadFlaw{AheadOfBehind, AheadOfShed, AheadMerged} {
		fails(t, flaw, Ahead{Versions: 3, Flaw: flaw})
	}
}
