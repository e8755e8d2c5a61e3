package frame

import (
	"io"
	"math/bits"
	"sync"

	"github.com/palisade-cloud/palisade/internal/controller/api/encoded"
)

// marshal fails only if the client has gone or its answer was refused, and huma would panic at that.
func marshal(w io.Writer, v any) error {
	var text pieces
	if encoded.Write(&text, v) == nil {
		out := w.(*answer)
		out.caller.rules.release(&spareRules)
		out.caller.vms.release(&spareVMs)
		// After a failed write, HTTP/2 may still be sending those bytes, so no other answer may have them.
		if out.send(text...) == nil {
			text.release()
		}
	}
	return nil
}

// pieces is a buffer that needs no large block. The heap has none free in a flood, and would grow for each.
// The pieces are used again, since the text of answers would be an eighth of a busy controller's garbage.
type pieces [][]byte

// A piece's size is a power of two between these. So an answer holds at most twice its length, as it is charged.
const (
	leastPieceBits, pieceBits = 9, 15
	pieceSize                 = 1 << pieceBits
)

var sparePieces [pieceBits + 1]sync.Pool // by their bits

func newPiece(size int) []byte {
	class := max(bits.Len(uint(size-1)), leastPieceBits)
	if spare, ok := sparePieces[class].Get().(*[]byte); ok {
		return (*spare)[:0]
	}
	return make([]byte, 0, 1<<class)
}

func releasePiece(piece []byte) { sparePieces[bits.Len(uint(cap(piece)-1))].Put(&piece) }

func (p *pieces) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		if len(*p) == 0 {
			*p = append(*p, newPiece(min(len(b)+1, pieceSize))) // most answers are one write and a newline
		} else if len((*p)[len(*p)-1]) == pieceSize {
			*p = append(*p, newPiece(pieceSize))
		}
		last := &(*p)[len(*p)-1]
		n := min(len(rest), pieceSize-len(*last))
		if small := *last; len(small)+n > cap(small) {
			*last = append(newPiece(len(small)+n), small...)
			releasePiece(small)
		}
		*last, rest = append(*last, rest[:n]...), rest[n:]
	}
	return len(b), nil
}

func (p *pieces) release() {
	for _, piece := range *p {
		releasePiece(piece)
	}
	*p = nil
}
