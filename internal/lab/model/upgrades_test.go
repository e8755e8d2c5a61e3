package model

import "testing"

func TestAnUpgradesHoldNeedsOnlyMostOfEachOldPanel(t *testing.T) {
	changing := []Mask{Of(0, 1, 2, 3, 4), Of(3, 4, 5)}
	holds(t, "no panel", Upgrades{})
	holds(t, "four seats", Upgrades{Panels: []Mask{Of(0, 1, 2, 3)}})
	holds(t, "a change of panel", Upgrades{Panels: changing})
	for _, flaw := range []UpgradeFlaw{HoldEndsWithoutWait, HoldOneSeatShort, HoldSkipsOldPanel, HoldCountsAnyJoin} {
		fails(t, flaw, Upgrades{Panels: changing, Flaw: flaw})
	}
}
