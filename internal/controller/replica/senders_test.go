package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestARacksSenderIsInItsZoneUnlessThatOverloadsIt(t *testing.T) {
	even := zoneSizes{"a": 4000, "b": 4000, "c": 4000}
	for name, test := range map[string]struct {
		zones  string // of replicas 1, 2 and so on, of which the first leads
		keepUp []Peer
		sizes  zoneSizes
		want   string // the senders of zones a, b and c
	}{
		"three replicas":               {"abc", []Peer{1, 2, 3}, even, "[[1] [2] [3]]"},
		"one is down":                  {"abc", []Peer{1, 3}, even, "[[1] [1 3] [3]]"},
		"the leader has a neighbour":   {"abcab", []Peer{1, 2, 3, 4, 5}, even, "[[4] [2 5] [3]]"},
		"the leader is alone":          {"abcbc", []Peer{1, 2, 3, 4, 5}, even, "[[1] [2 4] [3 5]]"},
		"its neighbour is down":        {"abcab", []Peer{1, 2, 3, 5}, even, "[[1] [2 5] [3]]"},
		"its zone has no host":         {"abcbc", []Peer{1, 2, 3, 4, 5}, zoneSizes{"b": 9, "c": 9}, "[[2 3 4 5] [2 4] [3 5]]"},
		"nearly all hosts in one zone": {"abc", []Peer{1, 2, 3}, zoneSizes{"a": 10, "b": 4000, "c": 10}, "[[1] [1 2 3] [3]]"},
		"a few hosts in one zone":      {"abc", []Peer{1, 2, 3}, zoneSizes{"b": 100}, "[[1 2 3] [2] [1 2 3]]"},
	} {
		var controllers []*model.Controller
		for i, zone := range test.zones {
			controllers = append(controllers, &model.Controller{Node: uint64(i + 1), Zone: string(zone)})
		}
		var beat heartbeat
		if err := wire.Unmarshal(wire.Marshal(heartbeat{senders: pickSenders(test.keepUp, 1, controllers, test.sizes)}), &beat); err != nil {
			t.Fatal(err)
		}
		var got [][]Peer
		for _, zone := range "abc" {
			var of []Peer
			for rack := range uint64(100) {
				of = append(of, beat.of(rack, string(zone)))
			}
			got = append(got, model.SortedSet(of))
		}
		if fmt.Sprint(got) != test.want {
			t.Errorf("%s: the zones' senders are %v, want %s", name, got, test.want)
		}
	}
}

func TestARacksNewSenderGoesOnFromTheHeadThatTheLeaderKnows(t *testing.T) {
	s := racked(t, 1, 8)
	l, v := s.lanes[0], s.apply(&apply.Command{Rollout: new(rollout.Command)}).Version
	s.orders.Store(&orders{senders: senders{Live: []Peer{2}}})
	l.Turn(s.now, new(Outbox))
	heard := message{Epoch: s.state.Ledger().Epoch()}
	for _, host := range s.up {
		heard.Tallies.Add(host, v, v)
	}
	if err := s.Hear(s.now, 2, wire.Marshal(&heard)); err != nil {
		t.Fatal(err)
	}
	s.now = s.now.Add(timing.Beat)
	var told message
	if err := wire.Unmarshal(s.step().ToOthers, &told); err != nil || told.Beat == nil || !slices.Equal(told.Beat.Live, []Peer{1}) {
		t.Fatalf("the leader has not taken the racks: %v", err)
	}
	l.Turn(s.now, new(Outbox))
	if head := l.rounds.links[l.slots.Get(s.up[3])].head; head != v || !slices.ContainsFunc(told.Tallies, func(t rollout.Tally) bool { return t.Head == v && len(t.Hosts) >= 4*len(s.up) }) {
		t.Errorf("the hosts are at %d. Its lane has %d, and the others are told %v", v, head, told.Tallies)
	}
}
