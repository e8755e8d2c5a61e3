package blocklist

import (
	"errors"
	"fmt"
)

// A purpose is what a file's entries are to become. Blocks deny and rules allow, so a row that suits one is the opposite of what the other means.
type purpose int

const (
	forBlocks purpose = iota
	forList
)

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
