package receipt

import (
	"sort"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// A key is recent until LeastRecentKeys more have come and KeyLife has passed.
	LeastRecentKeys            = 400_000
	KeyLife         model.Time = 3 * 60 * 1000
	// mostRecentKeys bounds their memory, at about 500 MB. It is three minutes' worth at 27,000 writes a second.
	mostRecentKeys = 5_000_000

	keysPerChunk = 4096
)

const KeyDateEvery model.Time = 1000

// recentKeys is one queue of receipts, each of which ends with its tenant. It is kept in chunks, so that it grows without a long copy.
type recentKeys struct {
	Chunks      []entries // none is empty
	Count       int
	Least, Most int
	// Dates has the first key of each second within KeyLife. It is only appended to and cut from the front.
	Dates []KeyDate
}

type KeyDate struct {
	_       struct{} `cbor:",toarray"`
	Version id.Version
	At      model.Time
}

// Date notes the time of the key that is about to be pushed, or of a refusal that leaves its key open.
func (r *recentKeys) Date(v id.Version, now model.Time) {
	if n := len(r.Dates); n == 0 || now >= r.Dates[n-1].At+KeyDateEvery {
		r.Dates = append(r.Dates, KeyDate{Version: v, At: now})
	} else if now < r.Dates[n-1].At { // The clock was stopped, and a guess has dated those keys.
		r.Dates = []KeyDate{{Version: r.Dates[0].Version, At: now}}
	}
	for r.Dates[0].At+KeyDateEvery+KeyLife <= now {
		r.Dates = r.Dates[1:]
	}
}

// Earliest returns a time before which a version did not exist, if one is known.
func (r *recentKeys) Earliest(v id.Version) (at model.Time, known bool) {
	after := sort.Search(len(r.Dates), func(i int) bool { return r.Dates[i].Version > v })
	if after == 0 {
		return 0, false
	}
	return r.Dates[after-1].At, true
}

func (r *recentKeys) push(e PackedEntry) {
	if n := len(r.Chunks); n == 0 || len(r.Chunks[n-1].Marks) == keysPerChunk {
		r.Chunks = append(r.Chunks, entries{})
	}
	r.Chunks[len(r.Chunks)-1].push(e)
	r.Count++
}

// popOld takes out the oldest receipt, if it is no longer recent.
func (r *recentKeys) popOld() (e PackedEntry, isOld bool) {
	if r.Count <= r.Least {
		return e, false
	}
	first := &r.Chunks[0]
	if e = first.At(0); r.Count <= r.Most && len(r.Dates) > 0 && e.version >= r.Dates[0].Version {
		return e, false
	}
	_, *first = first.split(1)
	if len(first.Marks) == 0 {
		*first, r.Chunks = entries{}, r.Chunks[1:]
	}
	r.Count--
	return e, true
}

// find returns the bytes of the receipt at a version, or nil.
func (r *recentKeys) find(v id.Version) []byte {
	after := sort.Search(len(r.Chunks), func(i int) bool { return r.Chunks[i].Marks[0].version > v })
	if after == 0 {
		return nil
	}
	return r.Chunks[after-1].find(v)
}

func (r *recentKeys) Capture() []Run {
	runs := make([]Run, len(r.Chunks))
	for i, chunk := range r.Chunks {
		runs[i] = Run{id.Fleet, chunk}
	}
	return runs
}
