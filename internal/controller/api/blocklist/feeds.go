package blocklist

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"go4.org/netipx"
)

// Some published lists have numbers that no heading explains. Each form here proves what they are.

var (
	// geofeedRow has a whole network, and then the codes of a country and of a part of it. One such row makes a file with no heading a geofeed.
	geofeedRow = regexp.MustCompile(`(?m)^[ "]*[\da-fA-F.:]+/\d+[ "]*[,\t][ "]*[A-Z]{2}[ "]*[,\t][ "]*([A-Z]{2}-[A-Z\d]{1,3})?[ "]*([,\t#]|$)`)
	// country matches a code, nothing, or what a program writes for nothing.
	country = regexp.MustCompile(`(?i)^([a-z]{2}|none|null|n/a|unknown|-)?$`)
	// geofeedColumns follow the network, in RFC 8805. A row may leave the last ones out.
	geofeedColumns = []string{"country", "region", "city", "postal_code"}
)

// nameGeofeed gives headings to a geofeed's row. One with no country in its place gets none, and so cannot be passed over by a selection.
func nameGeofeed(cells []cell) []cell {
	if len(cells) < 2 || !country.MatchString(cells[1].text) {
		return cells
	}
	cells = append(cells, make([]cell, max(0, 1+len(geofeedColumns)-len(cells)))...)
	for i, heading := range geofeedColumns {
		cells[1+i].heading, cells[1+i].role = heading, note
	}
	return cells
}

// joinSpan makes one cell of a row's first three, if they are a network's first address, its last, and its length. The rest then describes it.
func joinSpan(cells []cell) []cell {
	if len(cells) < 3 || !leadingAddress.MatchString(cells[1].text) {
		return cells
	}
	text, _ := withLength(cells[0].text, cells[2]) // Nothing parses if that fails.
	network, err := netip.ParsePrefix(text)
	if err != nil || network != network.Masked() || netipx.PrefixLastIP(network).String() != cells[1].text {
		return cells
	}
	joined := slices.Concat([]cell{{text: text}}, cells[3:])
	if len(joined) > 1 && joined[1].heading == "" { // a count of attacks
		joined[1].role = note
	}
	return joined
}

// commentedHeading reads a heading such as "# IP<tab>number of lists". Any comment may look like a heading, so it takes only counts beside single addresses.
func commentedHeading(comment string) (t table) {
	separator := separatorOf(comment)
	names, _, err := cutRecord(strings.TrimLeft(comment, "# "), separator)
	if err != nil || len(names) < 2 || !ipHeading.MatchString(headingWords(names[0])) {
		return table{}
	}
	t = table{separator, []cell{{heading: names[0]}}}
	for _, name := range names[1:] {
		if roleOf(name) != note || !tallyHeading.MatchString(headingWords(name)) {
			return table{}
		}
		t.columns = append(t.columns, cell{heading: name, role: note})
	}
	return t
}
