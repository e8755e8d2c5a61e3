package blocklist

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A file may say of an entry that it is not to be taken. No list of the ways to say so can be complete,
// so where an address list's file gives a verdict, only the words that are known to allow pass.

const allowWords, denyWords = `allow(ed)?|accept|permit|(allow|white)list(ed)?|unblock(ed)?`, `den(y|ied)|block(ed)?|drop|reject|ban(ned)?|(deny|block|black)list(ed)?`

// withdrawnWords mark an address that was allowed once, or never is.
const withdrawnWords = `revoked|expired|removed|deleted|suspended|disabled|inactive|disallow(ed)?|forbidden|prohibited`

// scope may follow a verdict, as in "deny all" and "deny(403)".
const scope = `([^\pL\d]+(all|any|ip|in|out|inbound|outbound|ingress|egress|traffic|access|always|log|\d+))*[^\pL\d]*`

// A stance has the words by which a file says that a row is not to be taken.
type stance struct {
	// contrary matches a whole cell. So do switchedOff under a switchHeading, and switchedOn under a contraryHeading.
	contrary, switchHeading, contraryHeading *regexp.Regexp
	taken                                    string
}

func newStance(switches, contrary, taken string) stance {
	return stance{
		contrary:        regexp.MustCompile(`(?i)^(` + contrary + `)` + scope + `$`),
		switchHeading:   regexp.MustCompile(`^(is )?(active|enabled?|status|state|` + switches + `)$`),
		contraryHeading: regexp.MustCompile(`^(is )?(inactive|disabled?|` + contrary + `)$`),
		taken:           taken,
	}
}

var (
	stances = [...]stance{forBlocks: newStance(`block(ed)?`, allowWords, "blocked"), forList: newStance(allowWords, denyWords+"|"+withdrawnWords, "put in the list")}

	switchedOff = regexp.MustCompile(`(?i)^(false|no?|0|off|inactive|disabled|not[ _-](active|enabled|blocked|allowed))$`)
	switchedOn  = regexp.MustCompile(`(?i)^(true|y(es)?|1|on|x)$`)

	verdictHeading = regexp.MustCompile(`(^| )(action|verdict|decision|disposition)$|^(rule )?(effect|access|permission|policy)$`)
	allows         = regexp.MustCompile(`(?i)^(` + allowWords + `|accepted|permitted|pass|grant(ed)?)` + scope + `$`)
	inForce        = regexp.MustCompile(`(?i)^(active|enabled|ok|success|200|approved|current|valid|live|online|up|available|assigned|allocated|production|in[ _-]use)$`)

	// exception matches a section whose entries are taken out of the others.
	exception = regexp.MustCompile(`\b(not|exclu\w+|except\w*|ignored?|removed?|deleted?)\b`)
	// harmless matches the name of a nested member that only describes, as noteHeading does.
	harmless = regexp.MustCompile(`^sources?\b|\b(meta|metadata|info|annotation|link|url|domain|hostname|fingerprint|key|location|geo\w*|region|city|zone|coordinate|datacenter|owner|contact|provider|service|pagination)s?$`)
)

// checkTaken refuses a cell which says that its row is not to be taken.
func (p purpose) checkTaken(c cell) error {
	s := &stances[p]
	if !s.contrary.MatchString(c.text) &&
		(!switchedOff.MatchString(c.text) || !s.switchHeading.MatchString(headingWords(c.heading))) &&
		(!switchedOn.MatchString(c.text) || !s.contraryHeading.MatchString(headingWords(c.heading))) {
		return nil
	}
	return fmt.Errorf("it says %s, and every row is %s: leave this one out", c.said(), s.taken)
}

func (c cell) said() string {
	if c.heading == "" {
		return fmt.Sprintf("%.60q", c.text)
	}
	return fmt.Sprintf("%.60q under %.40q", c.text, c.heading)
}

// A column of an address list's file is judged by its heading, and else by whether any of its cells allows.
type column struct {
	// passes is nil unless the heading says that the column has verdicts.
	passes func(string) bool
	// allowing and other are its first cells of either kind.
	allowing, other string
}

func columnUnder(heading string) *column {
	s, words := &stances[forList], headingWords(heading)
	switch {
	case verdictHeading.MatchString(words):
		return &column{passes: func(text string) bool {
			return allows.MatchString(text) || switchedOn.MatchString(text) && words == "access"
		}}
	case s.switchHeading.MatchString(words) && words != "state": // which may be a part of a country
		return &column{passes: func(text string) bool {
			return allows.MatchString(text) || switchedOn.MatchString(text) || inForce.MatchString(text)
		}}
	case s.contraryHeading.MatchString(words):
		return &column{passes: func(text string) bool { return text == "" || switchedOff.MatchString(text) }}
	}
	return &column{}
}

// checkVerdicts judges a picked row by its cells.
func (l *List) checkVerdicts(cells []cell) error {
	for i, c := range cells {
		key := c.heading
		if key == "" {
			key = strconv.Itoa(i)
		}
		if err := l.checkVerdict(c, key); err != nil {
			return err
		}
	}
	return nil
}

// checkVerdict refuses a cell by which a picked entry may not be meant to be taken, unless the selection asks for just that. The key names its column.
func (l *List) checkVerdict(c cell, key string) error {
	switch {
	case l.selection.asksFor(c):
		return nil
	case c.heading == sectionKey && c.role == note, c.heading == memberKey && (c.role == aside || c.role == clause):
		return l.purpose.checkName(c)
	}
	if err := l.purpose.checkTaken(c); err != nil || l.purpose != forList {
		return err
	}
	col := l.columns[key]
	if col == nil {
		col = columnUnder(c.heading)
		l.columns[key] = col
	}
	switch {
	case col.passes != nil && !col.passes(c.text):
		return fmt.Errorf("it says %s, which is not known to allow, and every row is put in the list: leave this one out, or pick those that you mean with --select", c.said())
	case col.passes != nil, c.text == "", c.role != unnamed && c.role != afterSemicolon:
	case allows.MatchString(c.text):
		col.allowing = c.said()
	default:
		col.other = c.said()
	}
	if col.allowing != "" && col.other != "" {
		return fmt.Errorf("one row says %s and another %s, which is not known to allow, and every row is put in the list: leave that one out", col.allowing, col.other)
	}
	return nil
}

// checkName judges entries by the name of their section, or of a nested member beside them.
func (p purpose) checkName(c cell) error {
	words, where := headingWords(c.text), "under"
	if c.heading == memberKey {
		where = "beside"
	}
	contrary := exception.MatchString(words) || slices.ContainsFunc(strings.Fields(words), stances[p].contrary.MatchString)
	if p == forList && c.heading == memberKey && !allows.MatchString(words) {
		contrary = contrary || verdictHeading.MatchString(words) || c.role == clause && !harmless.MatchString(words) && !noteHeading.MatchString(words)
	}
	if !contrary {
		return nil
	}
	return fmt.Errorf("some entries are %s %.40q, which may rule them out, and every entry is %s: pick those that you mean with --select %s=NAME", where, c.text, stances[p].taken, c.heading)
}
