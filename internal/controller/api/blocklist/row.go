package blocklist

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

// role is what a file says of a cell's meaning.
type role int

const (
	unnamed role = iota
	// afterSemicolon is a comment, unless the file is a table with semicolons and no heading.
	afterSemicolon
	// remark follows an address, a space and a semicolon, as no program writes a table.
	remark
	note
	prefixLength
	// qualifier is a port, a protocol, a direction or an end. A table does not say whose port it is, or in which zone a time.
	qualifier
	// aside is a nested member of JSON that has no address, or a value in one. A clause is such a member that is near an entry.
	aside
	clause
)

// cell is a tidy part of a line or of a table's row, or a member of a JSON object.
type cell struct {
	text, heading string
	role          role
}

var (
	wordStart = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
	nonLetter = regexp.MustCompile(`\PL+`)

	lengthHeading    = regexp.MustCompile(`^((ip|ipv|net|network|subnet) ?)?(((prefix|cidr|mask) ?)+(len|length|size|bits)?|len|length|bits)$`)
	qualifierHeading = regexp.MustCompile(`\b([ds]?ports?|proto|protocols?|direction|traffic|until|till|expir\w*|ttl|valid (to|thru|through))\b|^ends?( at| on| date| time)?$`)
	addressHeading   = regexp.MustCompile(`\b(ip|ipv|ipaddress|add?r\w*|net|network|subnet|cidr|prefix|range|host|source|src|\w*block\w*|\w*list)(e?s)?\b`)
	noteHeading      = regexp.MustCompile(`\b(desc|description|comment|note|remark|reason|why|name|label|tag|category|categories|ticket|id|country|date|time|timestamp|epoch|seen|added|created|updated|modified|year|score|confidence|severity|priority|rank|asn|latitude|longitude|postal|zip)s?\b`)
	sizeHeading      = regexp.MustCompile(`\b(bits?|bitcount|\w*mask\w*|prefixlen\w*|slash)\b`)
	startHeading     = regexp.MustCompile(`\b(start\w*|first|begin\w*|base|from|net|network|subnet|range|prefix|cidr)\b`)
	amountHeading    = regexp.MustCompile(`^((count|total|number) ?)+$`)
	ipHeading        = regexp.MustCompile(`^ip( ?address)?$`)
	tallyHeading     = regexp.MustCompile(`\b(count|total|number|no|hit|report|attempt|attack|event|packet|byte)s?\b`)
)

// headingWords makes "prefix length" of prefixLength, PREFIX_LENGTH and the like.
func headingWords(heading string) string {
	return strings.ToLower(strings.TrimSpace(nonLetter.ReplaceAllString(wordStart.ReplaceAllString(heading, "$1 $2"), " ")))
}

// namesOnlyAddresses tells "IP range" from "reporter IP".
func namesOnlyAddresses(heading string) bool {
	words := headingWords(heading)
	return words != "" && tidy(addressHeading.ReplaceAllString(words, "")) == ""
}

func roleOf(heading string) role {
	switch words := headingWords(heading); {
	case lengthHeading.MatchString(words):
		return prefixLength
	case qualifierHeading.MatchString(words):
		return qualifier
	case sizeHeading.MatchString(words): // "number of bits" may count the host's or the network's
		return unnamed
	case noteHeading.MatchString(words), tallyHeading.MatchString(words) && (!addressHeading.MatchString(words) || strings.HasSuffix(words, "lists")): // a count of addresses is a network's size
		return note
	}
	return unnamed
}

var (
	// addressOnly matches what is meant as nothing but an address, a network or a range, even if it is mistyped.
	addressOnly = regexp.MustCompile(`^\d+\.\d+\.\d+\.[\d./ –-]*$`)
	// blockWords matches a text that has nothing but numbers and the words of blocks.
	blockWords = regexp.MustCompile(`(?i)^[^\pL\d]*((\d+|tcp|udp|icmp|gre|esp|sctp|ip/|ports?|ingress|egress|inbound|outbound)[^\pL\d]*)+$`)
	// dateOrTime matches the numbers that can be no length and no ports.
	dateOrTime = regexp.MustCompile(`^(\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.]\d{2,4})?,? ?(\d\d?:\d\d[\d:.+ -]*)?$|^1\d{9}(\d{3}){0,3}(\.\d+)?$`)
	// blockPart matches an address, traffic or an end amid other words.
	blockPart   = regexp.MustCompile(trafficPart.String() + `|` + quad + `|\buntil \d|(^| )/\d`)
	trafficPart = regexp.MustCompile(`(?i)\b(tcp|udp|icmp|ports?)[ /:=]*\d|\d/(tcp|udp)\b`)
	// conduct matches a report of what an address did, and order a word that says what to do about it.
	conduct = regexp.MustCompile(`(?i)\b(\w*scan|prob(e|ing)|attack|attempt|brute|flood|spam|abus|exploit|tried)`)
	order   = regexp.MustCompile(`(?i)\b(only|just|except|but|not|block|deny|drop|allow)\b`)
	// lengthPart matches a prefix length that a word names, or that a separator parts from the rest of its cell.
	lengthPart = regexp.MustCompile(`(?i)(^|[,;|]) *([0-2]?\d|3[0-2])(\.0+)? *($|[,;|])|^\d\d?[ -]?bits?\b|^/ ?\d|^(prefix|(net)?mask|cidr|bits|len|length| )+[ :=/]*\d\d?\b`)
	// lengthCell allows for a spreadsheet's decimals.
	lengthCell      = regexp.MustCompile(`^/? ?0*(\d+)([.,]0+)?$`)
	mayBeginNetwork = regexp.MustCompile(`^(\d{1,3}\.){3}\d{0,2}[02468]$`)
	// strayEnd matches what follows an address in "192.0.2.0 /24" and in "192.0.2.10 - 20".
	strayEnd = regexp.MustCompile(`^[-–/] ?\d{1,3}( |$)`)

	errSeveralAddresses = errors.New("it has several addresses or blocks: give each its own line, and write a range as FIRST-LAST and a network as ADDRESS/BITS")
)

// isEntry reports whether the cell is meant as the row's block.
func (c cell) isEntry() bool {
	if c.role == prefixLength && strings.HasPrefix(c.text, "255.") {
		return false
	}
	if addressOnly.MatchString(c.text) || isIPv6(c.text) {
		return true
	}
	_, bad := ruletext.ParseBlock(leadingRange.ReplaceAllString(c.text, "$1$3"))
	return bad == nil
}

// readRow returns a row's one entry, and the rest as its description.
func (p purpose) readRow(cells []cell) (entry, description string, _ error) {
	underIP := func(c cell) bool { return c.heading != "" && ipHeading.MatchString(headingWords(c.heading)) }
	hasIPColumn := slices.ContainsFunc(cells, underIP)
	cells = slices.DeleteFunc(cells, func(c cell) bool { return c.text == "" && c.role != prefixLength })
	if len(cells) == 0 {
		return "", "", errors.New("it has no address")
	}
	i := slices.IndexFunc(cells, cell.isEntry)
	if i < 0 { // The likeliest cell says what is wrong.
		i = max(0, slices.IndexFunc(cells, func(c cell) bool { return dottedQuad.MatchString(c.text) }))
		if _, err := p.parse(cells[i].text, ""); err != nil {
			return "", "", err
		}
	}
	entry = cells[i].text
	if heading := cells[i].heading; hasIPColumn && len(cells) > 1 && !namesOnlyAddresses(heading) {
		return "", "", fmt.Errorf("its only address, %.40s, is under %.40q, and not in the column of the addresses", entry, heading)
	}
	if mayBeginNetwork.MatchString(entry) && startHeading.MatchString(headingWords(cells[i].heading)) {
		for j, c := range cells {
			if amountHeading.MatchString(headingWords(c.heading)) { // it may count the addresses
				cells[j].role = unnamed
			}
		}
	}
	return p.complete(entry, slices.Delete(cells, i, i+1))
}

// complete gives an entry the length that another cell has, and makes a description of the rest.
func (p purpose) complete(entry string, others []cell) (_, description string, err error) {
	var notes []string
	for _, c := range others {
		switch {
		case c.text == "" && c.role == prefixLength && mayBeginNetwork.MatchString(entry):
			err = fmt.Errorf("%s has nothing under %.40q: give its prefix length, which is 32 for one address", entry, c.heading)
		case c.text == "":
		case c.isEntry(): // they could be two entries, a range, or a source and its target
			err = errSeveralAddresses
		case isIPv6(entry) && !dottedQuad.MatchString(c.text):
		case c.role == prefixLength:
			entry, err = withLength(entry, c)
		case c.role == qualifier:
			err = p.strayQualifier(c)
		case c.mayBelongTo(entry):
			err = p.strayWords(c.text)
		default:
			notes = append(notes, c.text)
		}
		if err != nil {
			return "", "", err
		}
	}
	return entry, strings.Join(notes, " "), nil
}

func (c cell) mayBelongTo(entry string) bool {
	switch {
	case c.role == note:
		return false
	case leadingAddress.MatchString(c.text), lengthPart.MatchString(c.text):
		return true
	case c.role == remark:
		return false
	}
	return c.beginsWithLengthOf(entry) || blockWords.MatchString(c.text) && !dateOrTime.MatchString(c.text) || c.role == unnamed && c.hasBlockPart()
}

// hasBlockPart passes over the traffic in a report, such as "scanned port 22".
func (c cell) hasBlockPart() bool {
	if conduct.MatchString(c.text) && !order.MatchString(c.text) && !dottedQuad.MatchString(c.text) {
		return blockPart.MatchString(trafficPart.ReplaceAllString(c.text, ""))
	}
	return blockPart.MatchString(c.text)
}

// beginsWithLengthOf reports whether the cell's first word is the length of a network that begins at the address.
func (c cell) beginsWithLengthOf(address string) bool {
	first, _, _ := strings.Cut(c.text, " ")
	network, err := netip.ParsePrefix(address + "/" + first)
	return err == nil && !network.IsSingleIP() && network == network.Masked()
}

func withLength(entry string, length cell) (string, error) {
	var bits string
	if m := lengthCell.FindStringSubmatch(length.text); m != nil {
		bits = m[1]
	} else if ones, size := net.IPMask(net.ParseIP(length.text).To4()).Size(); size != 0 {
		bits = strconv.Itoa(ones)
	} else {
		return "", fmt.Errorf("%.40q under %.40q is not a prefix length, such as 24", length.text, length.heading)
	}
	address := strings.TrimSuffix(entry, "/"+bits)
	if dottedQuad.FindString(address) != address {
		return "", fmt.Errorf("%.80q does not go with the prefix length %.20s: give the network's size once", entry, bits)
	}
	return address + "/" + bits, nil
}
