//go:build !race

// The largest list must get through within the client's own time limits, which the race detector would use up.

package cli_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestLargestListOfBlocksIsOneChange(t *testing.T) {
	_, _, acme := setUp(t)
	var list strings.Builder
	for i := range 10_000 {
		fmt.Fprintf(&list, "198.18.%d.%d # scanner %d\n", i>>8, i&255, i)
	}
	acme.sees("block add -f "+saved(t, list.String()), "enforced")
	acme.sees("block list 198.18.39.15", "scanner 9999")
	acme.fails("block add 192.0.2.7", "10000")
}
