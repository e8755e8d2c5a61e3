package wire

import (
	"crypto/sha256"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Most of a cold host's answer is the same for its whole rack. One host keeps those bytes for a while, and lends them to the others,
// who ask for them in turns as they would ask a replica. The answer still has them all, so a host that is let down just goes on with it.

// Copy is a stretch of an answer that a rack shares. Every answer begins with a list of them, which fits its first part.
type Copy struct {
	_ struct{} `cbor:",toarray"`
	// Start and End count bytes from the end of that list.
	Start, End int
	// Sum is the hash of those bytes. It comes under the replica's seal, so no lender can forge them.
	Sum Sum
	// Lender has them. If it is zero, the host is to keep them for its rack.
	Lender policy.Endpoint
	// Pull is the one that brought them to the lender, or that brings them to the host which is to keep them.
	Pull PullID
}

const (
	// MaxCopies is the most that an answer lists.
	MaxCopies = 12
	// LeastCopy is the fewest bytes that are worth a loan's round trip.
	LeastCopy = 16 << 10
	// CopyLife is how long a host keeps a copy.
	CopyLife = timing.Recovery
)

// Sum names the bytes of a copy. Only those who have them, or whom a replica would send them, know it.
type Sum [sha256.Size]byte

// SumOf hashes a copy.
func SumOf(b []byte) Sum { return sha256.Sum256(b) }

// CopyChannel returns the channel between a copy's lender and its borrowers. Its datagrams name the copy in place of a host.
// Each lender's has its own key, so neither an overheard request nor the bytes themselves can make another lender send.
func (s *Sender) CopyChannel(c Copy) Channel {
	name := Key(c.Sum).derive("copy's name", uint64(c.Pull), nil)
	return s.Channel(id.Host(le.Uint32(name[:])|1), Key(c.Sum).derive("copy", uint64(c.Pull), nil))
}

// AppendCopies begins an answer.
func AppendCopies(b []byte, copies []Copy) []byte { return appendBytes(b, Marshal(copies)) }

// CutCopies splits an answer, of which only the first part need have come, into its copies and the encoding of its Pulled.
// Both are nil if it is malformed.
func CutCopies(answer []byte) (copies []Copy, pulled []byte) {
	r := reader{rest: answer}
	if Unmarshal(r.bytes(), &copies) != nil {
		return nil, nil
	}
	for _, c := range copies {
		if c.Start < 0 || c.End <= c.Start || c.End > len(r.rest) {
			return nil, nil
		}
	}
	return copies, r.rest
}

// Borrow asks a lender for a turn of a copy's parts.
type Borrow struct{ PullRequest }

// Lent is a lender's reply.
type Lent struct{ Parts }

func (*Borrow) kind() Kind { return KindBorrow }
func (*Lent) kind() Kind   { return KindLent }
