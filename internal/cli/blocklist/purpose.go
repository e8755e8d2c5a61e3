package blocklist

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
)

// A purpose is what a file's entries are to become. Blocks deny and rules allow, so a row that suits one is the opposite of what the other means.
type purpose int

const (
	forBlocks purpose = iota
	forList
)

const allowWords, denyWords = `allow(ed)?|accept|permit|(allow|white)list(ed)?|unblock(ed)?`, `den(y|ied)|block(ed)?|drop|reject|ban(ned)?|(deny|block|black)list(ed)?`

// withdrawnWords mark an address that was allowed once, or never is.
const withdrawnWords = `revoked|expired|removed|deleted|suspended|disabled|inactive|disallow(ed)?|forbidden|prohibited`

// A stance has the words by which a file says that a row is not to be taken.
type stance struct {
	// contrary matches a whole cell. So do switchedOff under a switchHeading, and switchedOn under a contraryHeading.
	contrary, switchHeading, contraryHeading *regexp.Regexp
	taken                                    string
}

func newStance(switches, contrary, taken string) stance {
	return stance{
		contrary:        regexp.MustCompile(`(?i)^(` + contrary + `)$`),
		switchHeading:   regexp.MustCompile(`^(is )?(active|enabled?|status|state|` + switches + `)$`),
		contraryHeading: regexp.MustCompile(`^(is )?(inactive|disabled?|` + contrary + `)$`),
		taken:           taken,
	}
}

var (
	stances = [...]stance{forBlocks: newStance(`block(ed)?`, allowWords, "blocked"), forList: newStance(allowWords, denyWords+"|"+withdrawnWords, "put in the list")}

	switchedOff = regexp.MustCompile(`(?i)^(false|no?|0|off|inactive|disabled|not[ _-](active|enabled|blocked|allowed))$`)
	switchedOn  = regexp.MustCompile(`(?i)^(true|y(es)?|1|on|x)$`)
)

// checkTaken refuses a cell which says that its row is not to be taken.
func (p purpose) checkTaken(c cell) error {
	s := &stances[p]
	if !s.contrary.MatchString(c.text) &&
		(!switchedOff.MatchString(c.text) || !s.switchHeading.MatchString(headingWords(c.heading))) &&
		(!switchedOn.MatchString(c.text) || !s.contraryHeading.MatchString(headingWords(c.heading))) {
		return nil
	}
	said := strconv.Quote(c.text)
	if c.heading != "" {
		said += fmt.Sprintf(" under %.40q", c.heading)
	}
	return fmt.Errorf("it says %s, and every row is %s: leave this one out", said, s.taken)
}

// strayWords refuses what follows an address with nothing to mark it as a description.
func (p purpose) strayWords(text string) error {
	switch {
	case dottedQuad.MatchString(text):
		return errSeveralAddresses
	case strayEnd.MatchString(text):
		return errors.New("its network or range is in pieces: write a network as ADDRESS/BITS with no space, and a range as FIRST-LAST with both addresses in full")
	case p == forList:
		return fmt.Errorf(`%.40q could be a part of the entry, or a comment: write a network as ADDRESS/BITS and a comment after #, or give its column the heading "prefix length" or "note"`, text)
	}
	return fmt.Errorf(`%.40q could be a part of the block, or its description: write a network as ADDRESS/BITS, traffic as in "tcp/22 from ADDRESS" and a description after #, `+
		`or give its column the heading "prefix length" or "note"`, text)
}

// strayQualifier refuses a cell whose role is qualifier.
func (p purpose) strayQualifier(c cell) error {
	if p == forList {
		return fmt.Errorf("%.40q under %.40q would be lost, since a list holds only addresses: leave that out, and give the traffic or the end in the rule that names the list", c.text, c.heading)
	}
	return fmt.Errorf(`%.40q under %.40q would not be a part of the block: write whole blocks, such as "tcp/22 from ADDRESS until TIME", or leave that out and use --only or --ttl`, c.text, c.heading)
}

func notAddresses(entry string) error {
	return fmt.Errorf("%.80q is not an address, a network or a range, such as 192.0.2.7, 192.0.2.0/24 or 192.0.2.10-192.0.2.20; a list holds no names, traffic or ends", entry)
}
