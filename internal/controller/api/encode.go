package api

import (
	"io"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// marshal fails only if the client has gone or its answer was refused, and huma would panic at that.
func marshal(w io.Writer, v any) error {
	var text pieces
	if json.MarshalWrite(&text, v, jsonv1.DefaultOptionsV1()) == nil {
		_, _ = text.Write([]byte{'\n'})
		_ = w.(*answer).send(text...)
	}
	return nil
}

// pieces is a buffer that needs no large block. The heap has none free in a flood, and would grow for each.
type pieces [][]byte

const pieceSize = 32 << 10

func (p *pieces) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; {
		if len(*p) == 0 {
			*p = append(*p, make([]byte, 0, min(len(b)+1, pieceSize))) // most answers are one write and a newline
		} else if len((*p)[len(*p)-1]) == pieceSize {
			*p = append(*p, make([]byte, 0, pieceSize))
		}
		last := &(*p)[len(*p)-1]
		n := min(len(rest), pieceSize-len(*last))
		*last, rest = append(*last, rest[:n]...), rest[n:]
	}
	return len(b), nil
}
