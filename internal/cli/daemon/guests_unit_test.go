package daemon

import (
	"os"
	"strings"
	"testing"
	"time"
)

func TestTheGuestsUnitOutwaitsItsCommandButNotAHungStore(t *testing.T) {
	unit, err := os.ReadFile("../../../packaging/palisade-guests.service")
	if err != nil {
		t.Fatal(err)
	}
	_, rest, _ := strings.Cut(string(unit), "\nTimeoutStopSec=")
	text, _, _ := strings.Cut(rest, "\n")
	limit, err := time.ParseDuration(text)
	if own, _ := stopGuestsCommand().Flags().GetDuration("timeout"); err != nil || limit <= own {
		t.Errorf("the unit waits for %q, and the command for %v", text, own)
	}
}
