package fold

import (
	"cmp"
	"strings"
)

// CompareNatural orders folded names as people do: numbers go by their values, so web-2 comes before web-10.
// Only equal names compare as equal.
func CompareNatural(a, b string) int {
	differ := 0
	for differ < len(a) && differ < len(b) && a[differ] == b[differ] {
		differ++
	}
	start := differ
	for start > 0 && isDigit(a[start-1]) {
		start--
	}
	x, y := leadingNumber(a[start:]), leadingNumber(b[start:])
	if x == "" || y == "" || x == y {
		return strings.Compare(a[differ:], b[differ:])
	}
	m, n := strings.TrimLeft(x, "0"), strings.TrimLeft(y, "0")
	return cmp.Or(cmp.Compare(len(m), len(n)), strings.Compare(m, n), cmp.Compare(len(x), len(y)))
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func leadingNumber(text string) string {
	end := 0
	for end < len(text) && isDigit(text[end]) {
		end++
	}
	return text[:end]
}
