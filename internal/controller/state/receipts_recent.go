package state

import (
	"sort"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// A key is recent until leastRecentKeys more have come and keyLife has passed.
	leastRecentKeys      = 400_000
	keyLife         Time = 3 * 60 * 1000
	// mostRecentKeys bounds their memory, at about 500 MB. It is three minutes' worth at 27,000 writes a second.
	mostRecentKeys = 5_000_000

	keysPerChunk = 4096
)

const keyDateEvery Time = 1000

// recentKeys is one queue of receipts, each of which ends with its tenant. It is kept in chunks, so that it grows without a long copy.
type recentKeys struct {
	chunks      []entries // none is empty
	count       int
	least, most int
	// dates has the first key of each second within keyLife. It is only appended to and cut from the front.
	dates []keyDate
}

type keyDate struct {
	_       struct{} `cbor:",toarray"`
	Version id.Version
	At      Time
}

// date notes the time of the key that is about to be pushed.
func (r *recentKeys) date(v id.Version, now Time) {
	if n := len(r.dates); n == 0 || now >= r.dates[n-1].At+keyDateEvery {
		r.dates = append(r.dates, keyDate{Version: v, At: now})
	} else if now < r.dates[n-1].At { // The clock was stopped, and a guess has dated those keys.
		r.dates = []keyDate{{Version: r.dates[0].Version, At: now}}
	}
	for r.dates[0].At+keyDateEvery+keyLife <= now {
		r.dates = r.dates[1:]
	}
}

func (r *recentKeys) push(e packedEntry) {
	if n := len(r.chunks); n == 0 || len(r.chunks[n-1].marks) == keysPerChunk {
		r.chunks = append(r.chunks, entries{})
	}
	r.chunks[len(r.chunks)-1].push(e)
	r.count++
}

// popOld takes out the oldest receipt, if it is no longer recent.
func (r *recentKeys) popOld() (e packedEntry, isOld bool) {
	if r.count <= r.least {
		return e, false
	}
	first := &r.chunks[0]
	if e = first.at(0); r.count <= r.most && len(r.dates) > 0 && e.version >= r.dates[0].Version {
		return e, false
	}
	_, *first = first.split(1)
	if len(first.marks) == 0 {
		*first, r.chunks = entries{}, r.chunks[1:]
	}
	r.count--
	return e, true
}

// find returns the bytes of the receipt at a version, or nil.
func (r *recentKeys) find(v id.Version) []byte {
	after := sort.Search(len(r.chunks), func(i int) bool { return r.chunks[i].marks[0].version > v })
	if after == 0 {
		return nil
	}
	return r.chunks[after-1].find(v)
}

func (r *recentKeys) capture() []run {
	runs := make([]run, len(r.chunks))
	for i, chunk := range r.chunks {
		runs[i] = run{id.Fleet, chunk}
	}
	return runs
}
