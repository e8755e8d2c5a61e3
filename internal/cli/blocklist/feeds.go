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
	country     = regexp.MustCompile(`^[A-Z]{2}$`)
	subdivision = regexp.MustCompile(`^([A-Z]{2}-[A-Z\d]{1,3})?$`)
	// geofeedColumns follow the network, in RFC 8805.
	geofeedColumns = []string{"country", "region", "city", "postal_code"}
)

// nameGeofeed gives headings to a row that has a whole network, and then the codes of a country and of a part of it.
func nameGeofeed(cells []cell) {
	if len(cells) < 3 || len(cells) > 1+len(geofeedColumns) || cells[0].heading != "" ||
		!strings.Contains(cells[0].text, "/") || !country.MatchString(cells[1].text) || !subdivision.MatchString(cells[2].text) {
		return
	}
	for i := range cells[1:] {
		cells[1+i].heading, cells[1+i].role = geofeedColumns[i], note
	}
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
