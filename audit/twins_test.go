package main

import "testing"

func TestTwinsAreJudged(t *testing.T) {
	counted := func(got twins) func(*record) { return func(r *record) { r.Twins = &got } }
	tryDoctorings(t, sample, doctorings{
		"each keeps its own": {counted(twins{AtSenders: 9}), nil},
		"one goes astray":    {counted(twins{AtSenders: 8, AtSilent: 1}), []string{theWall}},
		"none arrives":       {counted(twins{}), []string{theWall}},
	})
}
