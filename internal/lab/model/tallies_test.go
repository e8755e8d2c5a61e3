package model

import "testing"

func TestATallyCountsOnlyForTheFilterThatAcknowledged(t *testing.T) {
	holds(t, "three filters", Tallies{Joins: 3})
	for _, flaw := range []TallyFlaw{TallyHeardEarly, TallyForLatest, TallyOfFencedSession, TallyBesideOlder} {
		fails(t, flaw, Tallies{Joins: 3, Flaw: flaw})
	}
}
