package blocklist

import (
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

// phrase is the words of one block among a command's arguments.
type phrase struct {
	words []string
	// These say what parts it from the phrase before.
	afterQuote, afterComma bool
}

func (p phrase) String() string   { return strings.Join(p.words, " ") }
func (p phrase) hasEnd() bool     { return slices.ContainsFunc(p.words, isUntil) }
func (p phrase) isBare() bool     { return p.address() == 0 }
func (p phrase) hasAddress() bool { return p.address() >= 0 }

// address is that word's index, or -1.
func (p phrase) address() int {
	i := slices.IndexFunc(p.words, func(word string) bool { return isUntil(word) || ruletext.IsAddress(word) })
	if i >= 0 && isUntil(p.words[i]) {
		return -1
	}
	return i
}

func (p phrase) hasDirection() bool { return ruletext.IsDirection(p.words[0]) }

func (p phrase) hasTraffic() bool {
	i := slices.IndexFunc(p.words, func(word string) bool { return !ruletext.IsDirection(word) && !ruletext.IsLink(word) })
	return i >= 0 && i != p.address() && !isUntil(p.words[i])
}

// link is the word before the address, if there is one.
func (p phrase) link() string {
	if at := p.address(); at > 0 {
		return strings.ToLower(p.words[at-1])
	}
	return ""
}

func isUntil(word string) bool { return strings.EqualFold(word, "until") }

// ReadArguments takes blocks with or without quotes, unless their words could be grouped in two ways.
func (l *List) ReadArguments(args []string) error {
	all := phrases(args)
	for i, p := range all {
		if at := p.address(); at > 0 && !ruletext.IsLink(p.words[at-1]) {
			if _, bad := ruletext.ParseBlock(p.String()); bad != nil {
				return bad
			}
			return fmt.Errorf(`%.80q could be one block or two: put "from", "to" or "with" before the address, or quote each block`, p)
		}
		if err := l.add(p.String(), ""); err != nil {
			return err
		}
		if i > 0 {
			if err := checkApart(all[i-1], p); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadEntries takes an address list's entries from arguments, which spaces or commas may part.
func (l *List) ReadEntries(args []string) error {
	for entry := range strings.FieldsSeq(strings.ReplaceAll(strings.Join(args, " "), ",", " ")) {
		if isIPv6(entry) {
			l.IPv6++
		} else if err := l.add(entry, ""); err != nil {
			return err
		}
	}
	return nil
}

// phrases ends a block at a quote or a comma, after its address, or before the next one's direction. Its "until" may still follow.
func phrases(args []string) (all []phrase) {
	var next phrase
	for _, arg := range args {
		words := strings.Fields(arg)
		quoted := len(words) > 1
		next.afterQuote = next.afterQuote || quoted
		for _, word := range words {
			word, comma := strings.CutSuffix(word, ",")
			if word != "" {
				if all == nil || !all[len(all)-1].takes(word, next.afterQuote || next.afterComma) {
					all = append(all, next)
				}
				last := &all[len(all)-1]
				last.words, next = append(last.words, word), phrase{}
			}
			next.afterComma = comma
		}
		next.afterQuote = next.afterQuote || quoted
	}
	return all
}

func (p phrase) takes(word string, parted bool) bool {
	if isUntil(word) || isUntil(p.words[len(p.words)-1]) {
		return true
	}
	return !parted && !p.hasAddress() && !p.hasEnd() && !ruletext.IsDirection(word)
}

// checkApart refuses two blocks of which one may be meant to say something about the other.
func checkApart(a, b phrase) error {
	// One block has neither two directions nor two kinds of traffic.
	apart := b.afterComma || a.hasDirection() && b.hasDirection() || a.hasTraffic() && b.hasTraffic()
	switch {
	case !a.hasAddress() && ruletext.IsLink(b.words[0]):
		return fmt.Errorf("%.80q and %.80q could be one block or two: put one block in one pair of quotes, or begin the second with its direction", a, b)
	case b.afterQuote:
		return nil
	case !apart && a.hasAddress() && !b.hasAddress():
		return fmt.Errorf(`%.80q and %.80q could be one block or two: write one as in "ingress tcp/22 from ADDRESS", or quote each`, a, b)
	case !apart && b.link() != "" && a.link() != b.link() && (a.link() != "" || ruletext.IsLink(b.words[0])):
		return fmt.Errorf("%.80q and %.80q could be one block or two: a block has one address, network or range (FIRST-LAST), so give one, or quote each block", a, b)
	case a.address() > 0 && b.isBare(), a.hasTraffic() && ruletext.IsLink(b.words[0]):
		return fmt.Errorf("%.80q may or may not share the traffic of %.80q: give the traffic of several addresses with --only, or quote each block", b, a)
	case !a.hasEnd() && b.hasEnd():
		return fmt.Errorf("%.80q may or may not share the end of %.80q: give the life of several blocks with --ttl, or quote each", a, b)
	}
	return nil
}
