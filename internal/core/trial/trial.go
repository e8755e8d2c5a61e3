// Package trial switches on the designs that journal/rounds.md compares. Each is off because it lost, or is unsafe.
package trial

import (
	"os"
	"slices"
	"strings"
)

// The switches, from PALISADE_TRIAL.
var (
	Gap10, Gap32 = on("gap10"), on("gap32")
	Direct       = on("direct")
	Unshared     = on("unshared")
	Whole        = on("whole")
	Undeferred   = on("undeferred")
	Narrow       = on("narrow")
	Soft         = on("soft")
	Early        = on("early")
)

func on(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("PALISADE_TRIAL"), ","), name)
}
