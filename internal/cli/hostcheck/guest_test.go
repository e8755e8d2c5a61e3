package hostcheck

import (
	"strings"
	"testing"
)

func TestTheGuestsReportsAreFoundAmongOtherOutput(t *testing.T) {
	const rounds = "login: palisade-check: round 9.\r\n[ 12.5] drop_caches: 3\npalisade-check: round 10.\r\npalisade-check: round 11"
	if last, err := lastRound(rounds); last != 10 || err != nil {
		t.Errorf("round %d, %v", last, err)
	}
	_, err := lastRound("palisade-check: failed: its disk did not return what was written.\r\n" + rounds)
	if err == nil || !strings.HasSuffix(err.Error(), "its disk did not return what was written") {
		t.Errorf("a failure reads as %v", err)
	}
}
