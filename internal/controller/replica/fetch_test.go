package replica

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestHedgesLeaveRoomForHostsThatHaveNoOtherWay(t *testing.T) {
	r := New(time.Unix(1e9, 0), Config{Self: 1, Salt: 1})
	begun := map[bool]int{}
	for host := range id.Host(2000) {
		if hedge := host < 1000; r.beginFetch(&Fetch{host: host, pull: &wire.Pull{Tenants: true}, hedge: hedge}) {
			begun[hedge]++
		}
	}
	if begun[true] == 0 || begun[false] < 3*begun[true] {
		t.Errorf("%d hedges began, and %d other fetches", begun[true], begun[false])
	}
}
