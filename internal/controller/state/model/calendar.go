package model

import (
	"slices"
	"sort"
	"time"
)

// Time is a reading of the cluster's clock, in milliseconds. Zero means none. That clock never steps, so only a Calendar can tell its Date.
type Time int64

// Add returns a later time, or an earlier one.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Milliseconds()) }

// Sub returns how long after another time it is.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Millisecond }

// Date is a time of day, in Unix milliseconds. Zero means none.
type Date int64

// DateOf converts a wall clock's reading, or a time that a client has given.
func DateOf(t time.Time) Date { return Date(t.UnixMilli()) }

// Time converts back, in UTC.
func (d Date) Time() time.Time {
	if d == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(d)).UTC()
}

func (d Date) String() string { return d.Time().Format(time.RFC3339) }

const (
	// DateTolerance is how far most voters' wall clocks must be from the date before it is set.
	DateTolerance = time.Second
	// settledAfter is how long a setting of the date must have stood for the next one not to count as its correction.
	settledAfter = 24 * time.Hour
	mostSettings = 256
)

// Calendar dates the cluster's times. It has each setting of the date that has not been taken back, oldest first, and is replaced whole.
// Before the first, and so in all that releases before 0.6.0 stored, a time is its own date.
type Calendar []Setting

// Setting says how far the date is ahead of the cluster's clock, from a time on.
type Setting struct {
	From   Time          `cbor:"1,keyasint"`
	Offset time.Duration `cbor:"2,keyasint,omitempty"`
	// AfterGap says that no steady clock counted the time just before it. So it says nothing of the settings before it.
	AfterGap bool `cbor:"3,keyasint,omitempty"`
}

// Offset is the present one.
func (c Calendar) Offset() time.Duration { return c.offsetOf(len(c) - 1) }

func (c Calendar) offsetOf(i int) time.Duration {
	if i < 0 {
		return 0
	}
	return c[i].Offset
}

// placeOf finds the setting that was in force at a time, or gives -1.
func (c Calendar) placeOf(t Time) int {
	return sort.Search(len(c), func(i int) bool { return c[i].From > t }) - 1
}

// corrected is the offset that dates a setting's times. One that was soon replaced was a mistake, and its times go by the next.
func (c Calendar) corrected(i int) time.Duration {
	for i >= 0 && i+1 < len(c) && !c[i+1].AfterGap && c[i+1].From.Sub(c[i].From) < settledAfter {
		i++
	}
	return c.offsetOf(i)
}

// Date tells when something happened.
func (c Calendar) Date(t Time) Date {
	if t == 0 {
		return 0
	}
	return Date(t.Add(c.corrected(c.placeOf(t))))
}

// When is the inverse of Date. A later date never gives an earlier time, so periods that follow each other still do.
func (c Calendar) When(d Date) Time {
	if d == 0 {
		return 0
	}
	for i := len(c) - 1; ; i-- {
		if t := Time(d).Add(-c.corrected(i)); i < 0 || t >= c[i].From {
			if i+1 < len(c) {
				t = min(t, c[i+1].From)
			}
			return max(t, 1)
		}
	}
}

// Until is the date of the present time, or of an end that is yet to be logged.
func (c Calendar) Until(end Time) Date {
	if end == 0 {
		return 0
	}
	return Date(end.Add(c.Offset()))
}

// End is the inverse of Until.
func (c Calendar) End(until Date) Time {
	if until == 0 {
		return 0
	}
	return max(Time(until).Add(-c.Offset()), 1)
}

// leapt is how far the date has been set forward since a time, by settings that may yet be taken back. One of that very time may have come after it.
func (c Calendar) leapt(since, now Time) time.Duration {
	return max(0, c.Offset()-c.offsetOf(c.placeOf(max(since-1, now.Add(-settledAfter)))))
}

// Set gives the date another offset. If that is one which it had before, the settings since then are taken back.
// Offsets are whole seconds, as the periods of usage are.
func (c Calendar) Set(from Time, offset time.Duration) Calendar {
	for i, s := range slices.Backward(c) {
		if (s.Offset - offset).Abs() <= DateTolerance {
			return slices.Clone(c[:i+1])
		}
		if s.AfterGap {
			break
		}
	}
	return c.with(Setting{From: from, Offset: offset.Round(time.Second)})
}

// afterGap notes that the clock goes on from a time that only wall clocks, or the operator, could tell.
func (c Calendar) afterGap(from Time) Calendar {
	if last := len(c) - 1; last >= 0 && c[last].AfterGap && c[last].Offset == c.offsetOf(last-1) {
		c = c[:last] // It changed no date.
	}
	return c.with(Setting{From: from, Offset: c.Offset(), AfterGap: true})
}

// with makes room, if it must, by forgetting the setting that stood for the shortest time.
func (c Calendar) with(s Setting) Calendar {
	c = append(slices.Clone(c), s)
	if len(c) <= mostSettings {
		return c
	}
	shortest := 0
	for i := range len(c) - 1 {
		if c[i+1].From-c[i].From < c[shortest+1].From-c[shortest].From {
			shortest = i
		}
	}
	c[shortest+1].From, c[shortest+1].AfterGap = c[shortest].From, c[shortest].AfterGap || c[shortest+1].AfterGap
	return slices.Delete(c, shortest, shortest+1)
}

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

// A deadline is when a term ends, or zero for never.
type Deadline struct {
	Expires Time
	// Counted says that it was given as a life. Otherwise it was given as a date, and moves when the date is set.
	Counted bool
}
