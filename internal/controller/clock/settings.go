package clock

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Setting is a stretch in which the agreed time kept pace with the steady clock.
type Setting struct {
	// The steady clock read Began, and then Ended, when it was first and last seen. The agreed time began at Agreed.
	Began  time.Time `json:"began"`
	Ended  time.Time `json:"ended"`
	Agreed time.Time `json:"agreed"`
	// UpTo is no earlier than the last version that was committed within it, and Surely no later.
	UpTo   id.Version `json:"up_to"`
	Surely id.Version `json:"surely,omitempty"`
	// Dated is the last version that was seen just as this setting showed its date. A step soon afterwards casts no doubt on it.
	Dated id.Version `json:"dated,omitempty"`
	// AfterReboot says that time passed before it which the steady clock did not count.
	AfterReboot bool `json:"after_reboot,omitempty"`
	// Common says that most voters' clocks were seen to agree with it.
	Common bool `json:"common,omitempty"`
	// Lasted is set once a host's clock has shown that its time of day still held after several reboots.
	Lasted Lasted `json:"lasted,omitzero"`
}

// Lasted bounds the terms that a setting must have dated, though a power cut kept it from saving their versions.
type Lasted struct {
	Before time.Time  `json:"before"` // No later setting had shown an earlier time of day.
	UpTo   id.Version `json:"up_to"`
}

const (
	mostSettings = 64
	// stepLag is how long after the leader another controller may follow a step.
	stepLag = settle + 2*tolerance
)

// arrival is when versions after one were first seen.
type arrival struct {
	after id.Version
	at    time.Time
}

// at is the time of day by this setting.
func (s Setting) at(steady time.Time) time.Time { return s.Agreed.Add(steady.Sub(s.Began)) }

// Saved is what the next process needs for Resume.
type Saved struct {
	Settings []Setting   `json:"settings"`
	Hosts    []HostClock `json:"hosts,omitempty"`
	// BeforeReboot has the clocks that are yet to tell how long the machine was off.
	BeforeReboot []HostClock `json:"before_reboot,omitempty"`
	// Further counts the reboots that have followed that one.
	Further int `json:"further,omitempty"`
}

// Save should be called now and then, and whenever Unsaved holds.
func (d *Deadlines) Save() Saved {
	d.unsaved = false
	return Saved{slices.Clone(d.settings), d.hosts.latest, d.hosts.before, d.hosts.further}
}

// Unsaved reports whether something has happened since the last Save that a power cut should not erase.
func (d *Deadlines) Unsaved() bool { return d.unsaved }

// Resume goes on from an earlier process, so that a block or a token keeps the time that it has served.
// A reboot starts the steady clock afresh. The machine counts as having been off for no time, until a host's clock tells how long.
func Resume(saved Saved, rebooted bool, steady time.Time) *Deadlines {
	d := &Deadlines{settings: slices.Clone(saved.Settings), resumed: true, rebooted: rebooted}
	if n := len(d.settings); !rebooted {
		d.hosts.latest, d.hosts.before, d.hosts.further = saved.Hosts, saved.BeforeReboot, saved.Further
	} else if n > 0 {
		by := steady.Sub(d.settings[n-1].Ended)
		shift(d.settings, by)
		if len(saved.Hosts) == 0 && len(saved.BeforeReboot) > 0 {
			saved.Hosts, d.hosts.further = saved.BeforeReboot, saved.Further+1
		}
		for _, c := range saved.Hosts {
			d.hosts.before = append(d.hosts.before, HostClock{c.Filter, c.Ahead + by})
		}
	}
	return d
}

func shift(settings []Setting, by time.Duration) {
	for i, s := range settings {
		settings[i].Began, settings[i].Ended = s.Began.Add(by), s.Ended.Add(by)
	}
}

func (d *Deadlines) observe(version id.Version, agreed, steady time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	resumed, rebooted := d.resumed, d.rebooted
	d.resumed, d.rebooted = false, false
	if n := len(d.settings); n > 0 {
		last := &d.settings[n-1]
		version = max(version, last.UpTo) // A new process may still be replaying its log.
		keptPace := !rebooted && agreed.Sub(last.at(steady)).Abs() <= tolerance
		d.arrivals = slices.DeleteFunc(d.arrivals, func(a arrival) bool { return steady.Sub(a.at) > stepLag })
		if version > last.UpTo {
			d.arrivals = append(d.arrivals, arrival{last.UpTo, steady})
		}
		// The earlier process may have seen other settings, which it did not live to save.
		if keptPace || !resumed {
			last.Ended, last.UpTo = steady, version
		}
		if keptPace {
			last.Surely = version
			return
		}
		if len(d.arrivals) > 0 {
			last.Surely = min(last.Surely, d.arrivals[0].after)
		}
	}
	if len(d.settings) == mostSettings {
		d.mergeOldest()
	}
	d.settings, d.unsaved = append(d.settings, Setting{Began: steady, Ended: steady, Agreed: agreed, UpTo: version, Surely: version, AfterReboot: rebooted}), true
}

// mergeOldest makes two settings one, which has the earlier time of day and so ends no block sooner than either.
func (d *Deadlines) mergeOldest() {
	first, second := d.settings[0], &d.settings[1]
	if then := second.at(first.Began); then.Before(first.Agreed) {
		first.Agreed = then
	}
	second.Began, second.Agreed = first.Began, first.Agreed
	d.settings = slices.Delete(d.settings, 0, 1)
}

// term is the life of a block or a token by the time of day, and the version that set it.
type term struct {
	set      id.Version
	from, to time.Time
}

// life allows for a clock that runs 1% fast.
func (t term) life() time.Duration { return t.to.Sub(t.from) + t.to.Sub(t.from)/100 }

// since returns the setting within which this controller first saw a version, and the later ones.
func (d *Deadlines) since(v id.Version) []Setting {
	i, _ := slices.BinarySearchFunc(d.settings, v, func(s Setting, v id.Version) int { return cmp.Compare(s.UpTo, v) })
	return d.settings[i:]
}

// mayBeOfSecond reports whether the term came just as the clock stepped, and so was filed under the setting before the one that dated it.
func (t term) mayBeOfSecond(settings []Setting) bool {
	return len(settings) > 1 && t.set > settings[0].Surely && settings[1].beganNear(t.from)
}

// steadyEnd is when a term ends by the clock as it was set when this controller first saw it.
// If only the time of day knows how long the machine was off, the term is also seen anew after that reboot.
func (d *Deadlines) steadyEnd(t term) time.Time {
	settings := d.since(t.set)
	end := settings[0].endOf(t)
	if t.mayBeOfSecond(settings) && settings[1].endOf(t).After(end) {
		end = settings[1].endOf(t)
	}
	for _, later := range settings[1:] {
		if later.AfterReboot && later.endOf(t).Before(end) {
			end = later.endOf(t)
		}
	}
	for _, s := range d.settings[:len(d.settings)-len(settings)] {
		if t.set <= s.Lasted.UpTo && !t.from.Before(s.Agreed) && t.from.Before(s.Lasted.Before) {
			return s.Began.Add(min(t.to.Sub(s.Agreed), end.Sub(s.Began)))
		}
	}
	return end
}

// endOf is for a term that was seen within the setting. If the clock was past the end from its start, it proves nothing.
// No term needs longer than its whole life from when it was seen.
func (s Setting) endOf(t term) time.Time {
	left := t.to.Sub(s.Agreed)
	if left <= 0 {
		return s.Began.Add(t.life())
	}
	return s.Began.Add(min(left, s.Ended.Sub(s.Began)+t.life()))
}
