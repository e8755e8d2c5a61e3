package model

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

var large = flag.Bool("large", false, "also check the large sizes")

func holds[S comparable](t *testing.T, name string, m Model[S]) {
	t.Run(name, func(t *testing.T) {
		if strings.HasPrefix(name, "large") && !*large {
			t.Skip("needs -large")
		}
		r := Explore(m)
		t.Logf("%d states, depth %d", r.States, r.Depth)
		if r.Broken != "" {
			t.Fatal(describe(r))
		}
	})
}

func fails[S comparable, F ~string](t *testing.T, flaw F, m Model[S]) {
	t.Run(string(flaw), func(t *testing.T) {
		r := Explore(m)
		if r.Broken == "" {
			t.Fatalf("not caught in %d states", r.States)
		}
		t.Log(describe(r))
	})
}

func describe(r Result) string {
	text := fmt.Sprintf("%s (%d steps, %d states searched)", r.Broken, len(r.Trace), r.States)
	for _, step := range r.Trace {
		text += "\n" + step.String()
	}
	return text
}

var (
	oneRollback = Voters{Voters: 3, Terms: 2, Entries: 2, Restarts: 1, Copies: true}
	fiveWiped   = Voters{Voters: 5, Entries: 2, Restarts: 4, Deposed: true}
)

func TestRestartedVoterRule(t *testing.T) {
	holds(t, "one rollback", oneRollback)
	holds(t, "power cut of all", Voters{Voters: 3, Terms: 2, Entries: 1, Restarts: 3})
	holds(t, "large: three terms", Voters{Voters: 3, Terms: 3, Entries: 2, Restarts: 1, Copies: true})
	holds(t, "large: late appends", Voters{Voters: 3, Terms: 2, Entries: 2, Restarts: 2, Copies: true, Late: true})
	holds(t, "large: three restarts", Voters{Voters: 3, Terms: 2, Entries: 2, Restarts: 3})
	holds(t, "large: five voters", Voters{Voters: 5, Terms: 2, Entries: 1, Restarts: 1})
	holds(t, "large: deposed leader of five", fiveWiped)
}

func TestVoterFlawsAreCaught(t *testing.T) {
	for _, flaw := range []VoterFlaw{PlainRaft, OnlyVotesGated, OnlyAcksGated, OldMarker, UncommittedMarker, RepeatedVote} {
		m := oneRollback
		m.Flaw = flaw
		fails(t, flaw, m)
	}
	if m := fiveWiped; *large {
		m.Flaw = AnswersNeverLapse
		fails(t, m.Flaw, m)
	}
}
