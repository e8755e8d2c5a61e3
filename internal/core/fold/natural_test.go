package fold

import (
	"cmp"
	"slices"
	"strings"
	"testing"
)

func wantInOrder(t *testing.T, names []string) {
	t.Helper()
	for i, a := range names {
		for j, b := range names {
			if got := CompareNatural(a, b); got != cmp.Compare(i, j) {
				t.Fatalf("%q against %q gives %d", a, b, got)
			}
		}
	}
}

func TestNumbersGoByTheirValues(t *testing.T) {
	wantInOrder(t, strings.Fields("9 10 web web-0 web-1 web-1.9 web-1.10 web-1a web-2 web-02 web-3 web-10 web-100 web-99999999999999999999999 web-a"))
}

// A list's pages would skip or repeat a name if the order were not total.
func TestTheNaturalOrderIsTotal(t *testing.T) {
	names := []string{""}
	for i := 0; len(names[i]) < 4; i++ {
		for _, c := range "-019a" {
			names = append(names, names[i]+string(c))
		}
	}
	slices.SortFunc(names, CompareNatural)
	wantInOrder(t, names)
}
