package rollout

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Controllers that all come back on old copies of their folders would give versions a second meaning, and
// only their hosts can tell. So the first command of each start of a controller is a random number. Hosts
// repeat the latest that they have applied, which shows whose history they hold, however far the log has got since.

// startsKept is how many starts the ledger remembers. A host that has missed more is taken at its word.
const startsKept = 256

func (l *Ledger) start(nonce uint64) {
	if !l.starts.Has(nonce) {
		l.starts = append(slices.Clip(l.starts[max(0, len(l.starts)+1-startsKept):]), wire.Start{At: l.version, Nonce: nonce})
	}
}

// Starts are controllers' starts, oldest first. They are never modified in place.
type Starts []wire.Start

// Starts returns the latest.
func (l *Ledger) Starts() Starts { return l.starts }

// Has reports whether a start has been logged.
func (s Starts) Has(nonce uint64) bool {
	return slices.ContainsFunc(s, func(start wire.Start) bool { return start.Nonce == nonce })
}

// Latest is zero if there is none.
func (s Starts) Latest() wire.Start {
	if len(s) == 0 {
		return wire.Start{}
	}
	return s[len(s)-1]
}

// Contradict reports whether a host at a head, whose latest start is the given one, holds versions of another log.
// The ledger must have reached that start's version.
func (s Starts) Contradict(latest wire.Start, head id.Version) bool {
	i := len(s) - 1
	for i >= 0 && s[i].At > max(head, latest.At) {
		i--
	}
	if i < 0 {
		return latest.At != 0 && len(s) < startsKept
	}
	return latest.At != 0 && s[i] != latest
}
