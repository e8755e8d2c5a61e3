package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
)

func TestWhoSendsHostsAway(t *testing.T) {
	const quick, slow = 10 * time.Millisecond, balanceEvery
	for name, c := range map[string]struct {
		own, lightest load
		peers         int
		leading       bool
		moves         int
		open          bool
	}{
		"nearly even":              {load{Hosts: 1100, Lag: quick}, load{Hosts: 1000, Lag: quick}, 2, false, 0, true},
		"over its share":           {load{Hosts: 2000, Lag: quick}, load{Lag: quick}, 2, false, maxMoves, true},
		"a little over it":         {load{Hosts: 1300, Lag: quick}, load{Hosts: 1000, Lag: quick}, 2, false, 50, true},
		"alone":                    {load{Hosts: 2000, Lag: slow}, load{}, 0, false, 0, true},
		"the leader of three":      {load{Hosts: 1000, Lag: quick}, load{Hosts: 1000, Lag: quick}, 2, true, 0, true},
		"the leader of many":       {load{Hosts: 1000, Lag: quick}, load{Hosts: 1000, Lag: quick}, 9, true, maxMoves, false},
		"slower than its peers":    {load{Hosts: 800, Lag: slow}, load{Hosts: 1000, Lag: quick}, 2, false, 200, false},
		"as slow as its peers are": {load{Hosts: 800, Lag: slow}, load{Hosts: 1000, Lag: slow / 2}, 2, false, 0, true},
	} {
		var b balance
		moves, open := 0, false
		for range lagRounds {
			moves, open = b.plan(time.Unix(1, 0), c.own, slices.Repeat([]load{c.lightest}, c.peers), c.leading)
		}
		if moves != c.moves || open != c.open {
			t.Errorf("%s: moves %d hosts and is open=%v, want %d and %v", name, moves, open, c.moves, c.open)
		}
	}
}

func TestAReplicaThatLaggedAsksForHostsOnlyLater(t *testing.T) {
	var b balance
	now, peer := time.Unix(1, 0), load{Hosts: 1000}
	for round := 1; round <= lagRounds; round++ {
		if moves, _ := b.plan(now, load{Hosts: 1000, Lag: balanceEvery}, []load{peer, peer}, false); (moves > 0) != (round == lagRounds) {
			t.Fatalf("round %d moves %d hosts", round, moves)
		}
	}
	for after, want := range map[time.Duration]bool{lagPenalty / 2: false, 2 * lagPenalty: true} {
		if _, open := b.plan(now.Add(after), load{}, slices.Repeat([]load{peer}, peersToSpare), false); open != want {
			t.Errorf("%v after it lagged, open is %v", after, open)
		}
	}
	if _, open := b.plan(now.Add(time.Second), load{}, []load{peer, peer}, false); !open {
		t.Error("one of three replicas leaves its share to the others, though it has caught up")
	}
}

func TestOnlyAReplicaThatIsLateAloneSendsAllItsHostsAway(t *testing.T) {
	now := time.Unix(100, 0)
	b := balance{peers: map[consensus.NodeID]peerLoad{
		1: {load: load{Addr: "stalled too"}, heard: now.Add(-tooLate)},
		2: {load: load{Addr: "slow too", Lag: tooLate * 2 / 3}, heard: now},
	}}
	if got := b.refuges(now, load{Lag: tooLate}); got != nil {
		t.Errorf("in a stall of the whole cluster, hosts go to %v", got)
	}
	b.peers[3] = peerLoad{load: load{Addr: "prompt", Lag: time.Millisecond}, heard: now}
	if got := b.refuges(now, load{Lag: tooLate / 2}); got != nil {
		t.Errorf("a replica that is not too late sends its hosts to %v", got)
	}
	if got := b.refuges(now, load{Lag: tooLate}); !slices.Equal(got, []string{"prompt"}) {
		t.Errorf("hosts go to %v", got)
	}
}

func TestHostsGoWhereThereAreFewest(t *testing.T) {
	got := destinations([]load{{Addr: "a", Hosts: 8}, {Addr: "b", Hosts: 10}, {Addr: "c", Hosts: 50}}, 6)
	if want := []string{"a", "a", "a", "b", "a", "b"}; !slices.Equal(got, want) {
		t.Errorf("they go to %v, not %v", got, want)
	}
}
