package replica

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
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
