package state

import "time"

// MaxLife is the longest that a rule or a block that expires can last.
const MaxLife = 3650 * 24 * time.Hour

// Term says when a rule or a block is to end. The zero value means never.
type Term struct {
	Expires Date `cbor:"1,keyasint,omitempty"`
	// Life counts from the command's time, so no wall clock has a say in it.
	Life time.Duration `cbor:"2,keyasint,omitempty"`
}

// Over reports whether the term has ended by a date. A list may have such an entry, which then counts as not listed,
// so that to apply an old file again neither fails nor brings anything back.
func (t Term) Over(by Date) bool { return t.Expires != 0 && t.Expires <= by }

func (d *draft) date() Date { return d.base.Calendar().Until(d.at) }

// A deadline is when a term ends, or zero for never.
type deadline struct {
	expires Time
	// counted says that it was given as a life. Otherwise it was given as a date, and moves when the date is set.
	counted bool
}

func (d *draft) deadlineOf(t Term) deadline { return deadline{d.endOf(t), t.Life != 0} }

// endOf is the end of a term that begins with the draft's command, or zero.
func (d *draft) endOf(t Term) Time {
	if t.Life != 0 {
		return d.at.Add(t.Life)
	}
	return d.base.Calendar().End(t.Expires)
}

func (d *draft) checkTerm(t Term) *Error {
	if t.Life < 0 || d.endOf(t) > d.at.Add(MaxLife) {
		return refuse(CodeInvalid, "expires", "an expiry can be at most %d days away; leave it out to mean never", MaxLife/(24*time.Hour))
	}
	if t != (Term{}) {
		return d.base.checkClock()
	}
	return nil
}

// checkAhead is checkTerm for an edit that adds one thing, and must not pass for having done so.
func (d *draft) checkAhead(t Term) *Error {
	if err := d.checkTerm(t); err != nil || !t.Over(d.date()) {
		return err
	}
	return refuse(CodeInvalid, "expires", "%s has passed: by the controllers' clocks it is %s", t.Expires, d.date())
}
