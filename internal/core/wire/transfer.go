package wire

import (
	"encoding/binary"
	"iter"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The answer to a pull travels in sealed datagrams, which a witness can relay like any others. The host drives the transfer.
// In each turn it asks for some parts, and the replica sends each of them once. If they stay away, the host repeats the
// request, and the replica answers that with only the turn's state. So nothing large is sent twice unless it was lost.

const (
	// PartSize fits one packet of any usual network, even through a relay.
	PartSize = 1100
	// MaxWindow is the most parts of one turn, MaxSpans the most spans that they form, and MaxRun the most parts of one datagram.
	MaxWindow, MaxSpans, MaxRun = 256, 32, MaxUpdate / PartSize
)

// PullID is drawn at random for each pull.
type PullID uint64

// PullRequest asks for one turn of a pull. One with no spans says that the host needs no more.
type PullRequest struct {
	ID PullID `cbor:"1,keyasint"`
	// Turn counts from one.
	Turn int `cbor:"2,keyasint"`
	// Addr is the host's socket, which a relay hands the parts on to.
	Addr policy.Endpoint `cbor:"3,keyasint"`
	// Pull is nil once a part has come.
	Pull  *Pull  `cbor:"4,keyasint,omitempty"`
	Spans []Span `cbor:"5,keyasint,omitempty"`
	// Run is how many parts may share a datagram, which the network then has to split.
	Run int `cbor:"6,keyasint,omitempty"`
	// Elsewhere says that the pull waits in another replica's queue. This one takes it only if its own is short, and otherwise says nothing.
	Elsewhere bool `cbor:"7,keyasint,omitempty"`
	// ForRack says that every replica is asked. Only the one that serves the host's rack takes the pull, and the others say nothing.
	ForRack bool `cbor:"1241,keyasint,omitempty"`
	// Lends and LetDown go with the last request. They say that the host has the copies that it was to keep, and that a lender failed it.
	Lends   bool `cbor:"8,keyasint,omitempty"`
	LetDown bool `cbor:"9,keyasint,omitempty"`
}

// Span is the parts from First up to, but not including, End.
type Span struct {
	_          struct{} `cbor:",toarray"`
	First, End int
}

// Bytes returns the bounds of the span within so many bytes.
func (s Span) Bytes(size int) (from, to int) { return s.First * PartSize, min(s.End*PartSize, size) }

// Runs yields the parts of each datagram of a turn. They keep within so many bytes and the protocol's limits, whatever was asked.
func Runs(spans []Span, run, size int) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		run, left := min(max(run, 1), MaxRun), MaxWindow
		for _, span := range spans {
			end := min(span.End, CountParts(size))
			for first := max(span.First, 0); first < end && left > 0; first += run {
				count := min(run, end-first, left)
				if !yield(Span{First: first, End: first + count}) {
					return
				}
				left -= count
			}
		}
	}
}

// TurnState is what a replica says of a turn.
type TurnState byte

// The states of a turn.
const (
	Sending   TurnState = iota // the datagram has parts
	Queued                     // the replica is serving other pulls first
	Sent                       // all parts have left, so those that have not come by now are lost
	Forgotten                  // the replica does not know the pull
)

// Parts has a run of the parts of an answer, or else only the state of a turn.
type Parts struct {
	ID    PullID
	Turn  int
	State TurnState
	// Answer tells apart the answers to one pull, which several replicas may have been asked. Sent comes with it too.
	Answer uint64
	Size   int // of the answer, in bytes
	// First is the number of the part that Bytes begin with.
	First int
	Bytes []byte
}

// CountParts is how many parts so many bytes make.
func CountParts(size int) int { return (size + PartSize - 1) / PartSize }

func (*PullRequest) kind() Kind { return KindPull }
func (*Parts) kind() Kind       { return KindParts }

func (q *PullRequest) appendTo(b []byte) []byte { return append(b, Marshal(q)...) }

func (p *Parts) appendTo(b []byte) []byte {
	b = le.AppendUint64(le.AppendUint64(append(b, byte(p.State)), uint64(p.ID)), p.Answer)
	for _, n := range [...]int{p.Turn, p.Size, p.First} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return append(b, p.Bytes...)
}

// Parse reads an opened datagram, which Bytes go on pointing into.
func (p *Parts) Parse(body []byte) error {
	r := reader{rest: body}
	p.State, p.ID, p.Answer = TurnState(r.fixed(1)), PullID(r.fixed(8)), r.fixed(8)
	p.Turn, p.Size, p.First = int(r.varint()), int(r.varint()), int(r.varint())
	p.Bytes = r.rest
	return r.err()
}
