package core

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestNewDatagramsDoNotKeepOlderOnesWaiting(t *testing.T) {
	var b Backlog
	for _, data := range []string{"1", "2", "3"} {
		b.Add(Arrival{Data: []byte(data)})
	}
	order, later := "", []string{"4", "5"}
	for a, ok := b.Next(); ok; a, ok = b.Next() {
		order += string(a.Data)
		if len(later) > 0 {
			b.Add(Arrival{Data: []byte(later[0])})
			later = later[1:]
		}
	}
	if order != "32154" {
		t.Errorf("handled in the order %s", order)
	}
}

func TestAGrantWaitsForNoBacklogOfUpdates(t *testing.T) {
	var b Backlog
	for _, when := range []string{"before them", "while they are read"} {
		b.Add(Arrival{Data: []byte{byte(wire.KindGrant)}})
		for range 2 * backlogSize {
			b.Add(Arrival{Data: []byte{byte(wire.KindUpdate)}})
		}
		if first, _ := b.Next(); wire.KindOf(first.Data) != wire.KindGrant {
			t.Errorf("one that came %s is not the next", when)
		}
		b.Next()
	}
}
