package h2

import (
	"encoding/binary"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
)

// frameHeader takes a negative length for a body whose own is not known.
func (o *outbox) frameHeader(number uint32, status int, header http.Header, length int, endsStream bool) {
	var digits [20]byte
	block := appendField(o.block[:0], ":status", strconv.AppendInt(digits[:0], int64(status), 10))
	for name, values := range header {
		for _, value := range values {
			if !ofConnection(name) && httpguts.ValidHeaderFieldValue(value) {
				block = appendField(block, name, value)
			}
		}
	}
	if length >= 0 && header["Content-Length"] == nil {
		block = appendField(block, "content-length", strconv.AppendInt(digits[:0], int64(length), 10))
	}
	if now := time.Now(); now.Unix() != o.datedAt {
		o.date, o.datedAt = now.UTC().Format(http.TimeFormat), now.Unix()
	}
	block = appendField(block, "date", o.date)
	if len(block) <= frameSize {
		o.block = block
	}

	n := min(len(block), frameSize)
	_ = o.out.WriteHeaders(http2.HeadersFrameParam{StreamID: number, BlockFragment: block[:n], EndHeaders: n == len(block), EndStream: endsStream})
	for block = block[n:]; len(block) > 0; block = block[n:] {
		n = min(len(block), frameSize)
		_ = o.out.WriteContinuation(number, n == len(block), block[:n])
	}
}

// appendField writes a literal field that no table keeps (RFC 7541, section 6.2.2). To compress it would cost both ends more than its bytes do.
func appendField[S string | []byte](block []byte, name string, value S) []byte {
	block = appendLength(append(block, 0), len(name))
	for _, c := range []byte(name) {
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		block = append(block, c)
	}
	return append(appendLength(block, len(value)), value...)
}

func appendLength(block []byte, n int) []byte {
	const prefix = 1<<7 - 1
	if n < prefix {
		return append(block, byte(n))
	}
	return binary.AppendUvarint(append(block, prefix), uint64(n-prefix))
}
