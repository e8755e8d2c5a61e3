package state

import "time"

// MaxLife is the longest that a rule or a block that expires can last.
const MaxLife = 3650 * 24 * time.Hour

// Term says when a rule or a block is to end. The zero value means never.
type Term struct {
	Expires Time `cbor:"1,keyasint,omitempty"`
	// Life counts from the command's At, so no client's clock has a say in it.
	Life time.Duration `cbor:"2,keyasint,omitempty"`
}

// End is the deadline of a term that begins at a time, or zero.
func (t Term) End(from Time) Time {
	if t.Life != 0 {
		return from + Time(t.Life.Milliseconds())
	}
	return t.Expires
}

// Over reports whether the term has ended by a time. A list may have such an entry, which then counts as not listed,
// so that to apply an old file again neither fails nor brings anything back.
func (t Term) Over(at Time) bool { return t.Expires != 0 && t.Expires <= at }

func (t Term) check(at Time) *Error {
	if t.Life < 0 || t.End(at)-at > Time(MaxLife.Milliseconds()) {
		return refuse(CodeInvalid, "expires", "an expiry can be at most %d days away; leave it out to mean never", MaxLife/(24*time.Hour))
	}
	return nil
}

// checkAhead is check for an edit that adds one thing, and must not pass for having done so.
func (t Term) checkAhead(at Time) *Error {
	if t.Over(at) {
		return refuse(CodeInvalid, "expires", "%s has passed: by the controllers' clocks it is %s", t.Expires.Time().Format(time.RFC3339), at.Time().Format(time.RFC3339))
	}
	return t.check(at)
}
