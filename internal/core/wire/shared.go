package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"
)

// The edits of a tenant that most hosts hold go to a rack once, and the relay hands a copy on with each update.
// They are sealed under their own hash, which each update carries. So no host that can read them can forge them for another.

var onlyNonce [chacha20poly1305.NonceSize]byte

// SealShared appends edits to b, and returns their key. The secret keeps an outsider from testing a guess at them.
func SealShared(b []byte, secret Key, edits []byte) ([]byte, Key) {
	start := len(b)
	b = append(append(b, secret[:]...), edits...)
	key := Key(sha256.Sum256(b[start:]))
	aead, _ := chacha20poly1305.New(key[:]) // the length is valid
	return aead.Seal(b[:start], onlyNonce[:], b[start:], nil), key
}

// OpenShared returns the edits, or false if they are not those of the key. It overwrites what is sealed.
func OpenShared(key Key, sealed []byte) ([]byte, bool) {
	aead, _ := chacha20poly1305.New(key[:])
	text, err := aead.Open(sealed[:0], onlyNonce[:], sealed, nil)
	if err != nil || len(text) < len(key) || sha256.Sum256(text) != key {
		return nil, false
	}
	return text[len(key):], true
}

// ForShared derives, from an epoch's key, the secret of SealShared.
func (k Key) ForShared() Key { return k.derive("shared", 0, nil) }

// MaxShared is the most bytes of shared edits. It holds the largest change of VMs that the API takes.
const MaxShared = 256 << 10

// AppendPiece adds the piece of sealed edits that begins at an offset to Bundle.Shared, and returns where it ends.
// The last piece goes with the updates, and any other with their addresses alone. maxUpdate is at most MaxUpdate.
func AppendPiece(b, sealed []byte, offset, maxUpdate int) (_ []byte, end int) {
	// lastPiece leaves room in a datagram for any update, and fullPiece for a rack's addresses.
	lastPiece, fullPiece := max(maxUpdate*2/5, 1), maxUpdate*7/4
	if end = len(sealed); end-offset > lastPiece {
		end = min(offset+fullPiece, end-1)
	}
	b = binary.AppendUvarint(binary.AppendUvarint(append(b, sealed[:4]...), uint64(len(sealed))), uint64(offset))
	return append(b, sealed[offset:end]...), end
}

// Assembly puts pieces together, in any order and however often they come. It is as trusting as the network: OpenShared judges the result.
// Replicas that step in for a host send at the same time, the same edits or others, so several may be under way.
type Assembly struct{ open []*assembling }

// maxAssembling bounds those. The one that began first makes room.
const maxAssembling = 4

type assembling struct {
	mark           uint64 // the first bytes of what is sealed
	offsets        []uint64
	missing        int
	sealed, update []byte
	// unused counts the bytes that came for an update that is yet to be returned.
	unused int
}

// Add takes a piece and an update, either of which may be empty. It returns an update once all its pieces have come.
func (a *Assembly) Add(piece, update []byte) (sealed, _ []byte) {
	if len(piece) == 0 {
		return nil, update
	}
	r := reader{rest: piece}
	mark, total, offset := r.fixed(4), r.varint(), r.varint()
	switch size := uint64(len(r.rest)); {
	case r.bad || total > 2*MaxShared || offset > total || size == 0 || size > total-offset:
		return nil, nil
	case size == total:
		return r.rest, update
	}
	i := a.find(mark, int(total))
	s := a.open[i]
	s.unused += copy(s.sealed[offset:], r.rest)
	if at, seen := slices.BinarySearch(s.offsets, offset); !seen && s.missing > 0 {
		s.offsets, s.missing = slices.Insert(s.offsets, at, offset), s.missing-len(r.rest)
	}
	if len(update) > 0 {
		s.update = bytes.Clone(update)
	}
	if s.missing > 0 || s.update == nil {
		return nil, nil
	}
	update, s.update = s.update, nil
	s.unused -= len(s.sealed)
	if s.unused > 0 {
		return bytes.Clone(s.sealed), update
	}
	a.open = slices.Delete(a.open, i, i+1)
	return s.sealed, update
}

// find returns the place in open of some edits, which it may have to begin.
func (a *Assembly) find(mark uint64, total int) int {
	if i := slices.IndexFunc(a.open, func(s *assembling) bool { return s.mark == mark && len(s.sealed) == total }); i >= 0 {
		return i
	}
	if len(a.open) == maxAssembling {
		a.open = slices.Delete(a.open, 0, 1)
	}
	a.open = append(a.open, &assembling{mark: mark, missing: total, sealed: make([]byte, total)})
	return len(a.open) - 1
}
