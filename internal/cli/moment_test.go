package cli

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/when"
)

func TestTZIsFollowedOrRefused(t *testing.T) {
	if os.Getenv("PALISADE_TEST_TZ") != "" { // A process reads its zone once.
		var from time.Time
		err := timeFlag{&from, when.Since}.Set("2026-03-01")
		fmt.Println(from.UTC().Format(time.DateTime), err, clockText(time.Unix(0, 0)))
		return
	}
	const inBerlin = "2026-02-28 23:00:00 <nil> 1970-01-01 01:00:00"
	for zone, want := range map[string]string{
		"CET-1CEST": inBerlin, ":Europe/Berlin": inBerlin, "": "2026-03-01 00:00:00 <nil> 1970-01-01 00:00:00",
		"Berlin": `$TZ: "Berlin" is no time zone: give a name such as Europe/Berlin 1970-01-01T00:00:00Z`,
	} {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "PALISADE_TEST_TZ=1", "TZ="+zone)
		if out, err := again.Output(); err != nil || !strings.Contains(string(out), want) {
			t.Errorf("TZ=%s gives %q (%v), want %q", zone, out, err, want)
		}
	}
}
