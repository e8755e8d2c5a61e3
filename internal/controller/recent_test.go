package controller

import (
	"testing"
	"time"
)

func TestANewLeaderIsGivenWhatTheLastMayHaveLost(t *testing.T) {
	var sent string
	recent := recentProposals{to: func(command []byte) error { sent += string(command); return nil }}
	step := func(at time.Duration, is leadership, commands ...byte) {
		recent.follow(time.Unix(0, 0).Add(at), is)
		for _, command := range commands {
			_ = recent.propose([]byte{command})
		}
	}
	step(0, leadership{1, 1}, 'a')
	step(time.Second, leadership{1, 1}, 'b')
	step(1300*time.Millisecond, leadership{0, 1}, 'c')
	step(1400*time.Millisecond, leadership{2, 2}, 'd')
	step(1500*time.Millisecond, leadership{2, 2})
	if want := "abcbcd"; sent != want {
		t.Errorf("proposed %q, want %q", sent, want)
	}
}
