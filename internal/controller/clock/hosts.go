package clock

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A host's steady clock runs on while a controller's machine is off, and no setting of a time of day moves it.

const (
	mostHostClocks = 256
	// patience is how long a host's clock must contradict the time of day. Until then its readings may only be late.
	patience = 10 * time.Second
)

// HostClock is how far this machine's steady clock was ahead of a host's, when a request came. Filter names the host's boot.
type HostClock struct {
	Filter id.Token      `json:"filter"`
	Ahead  time.Duration `json:"ahead"`
}

type hostClocks struct {
	// latest has the most recently heard first.
	latest []HostClock
	// before are from before a reboot that is yet to be measured. Resume has moved them with the settings of that time.
	before []HostClock
	// further counts the later reboots, whose time off they measure with it.
	further int
	// off is the most that they have shown the machine to have been off, and heard when the first of them was heard again.
	off   time.Duration
	heard time.Time
}

// HearHosts takes the clocks that have been read since the last call. It follows Due.
func (d *Deadlines) HearHosts(read map[id.Token]time.Duration, steady time.Time) {
	h := &d.hosts
	for _, was := range h.before {
		if ahead, heard := read[was.Filter]; heard {
			h.off, h.heard = max(h.off, was.Ahead-ahead), cmp.Or(h.heard, steady)
		}
	}
	if h.before != nil && !h.heard.IsZero() && d.countTimeOff(h.off, steady.Sub(h.heard) >= patience) {
		h.before, h.further, d.unsaved = nil, 0, true
	}
	var latest []HostClock
	for filter, ahead := range read {
		latest = append(latest, HostClock{filter, ahead})
	}
	for _, c := range h.latest {
		if _, heard := read[c.Filter]; !heard {
			latest = append(latest, c)
		}
	}
	d.unsaved = d.unsaved || len(h.latest) == 0 && len(latest) > 0
	h.latest = latest[:min(len(latest), mostHostClocks)]
}

// countTimeOff adds the time that the machine was off before its last reboot. Unless that is final, it does so only if the time of day agrees.
func (d *Deadlines) countTimeOff(off time.Duration, final bool) (done bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	i := len(d.settings) - 1
	for later := d.hosts.further; i > 0 && (later > 0 || !d.settings[i].AfterReboot); i-- {
		if d.settings[i].AfterReboot {
			later--
		}
	}
	if i == 0 {
		return true
	}
	before, after := &d.settings[i-1], &d.settings[i]
	switch byTimeOfDay := after.Agreed.Sub(before.at(after.Began)); {
	case d.hosts.further == 0 && (byTimeOfDay-off).Abs() <= tolerance:
		shift(d.settings[:i], -min(off, byTimeOfDay))
		before.Ended, before.UpTo = after.Ended, after.UpTo
		d.settings = slices.Delete(d.settings, i, i+1)
		return true
	case final:
		before.Lasted = before.lasted(d.settings[i:], off)
		shift(d.settings[:i], off/100-off) // a clock may run 1% fast
		after.AfterReboot = d.hosts.further > 0
	}
	return final
}

// lasted is zero unless the last reboot among the later settings began with this one's time of day.
// Those before it cannot be merged with it, since nothing has vouched for their clocks.
func (s Setting) lasted(later []Setting, off time.Duration) (l Lasted) {
	earliest := later[0].Agreed
	for _, next := range later {
		if next.Agreed.Before(earliest) {
			earliest = next.Agreed
		}
		if !next.AfterReboot {
			continue
		}
		if l = (Lasted{}); (next.Agreed.Sub(s.at(next.Began)) - off).Abs() <= tolerance {
			l = Lasted{earliest.Add(-tolerance), next.UpTo}
		}
	}
	return l
}
