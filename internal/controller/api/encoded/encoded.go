// Package encoded writes the API's answers as encoding/json would. The commonest have generated encoders.
package encoded

//go:generate go run github.com/palisade-cloud/palisade/internal/lab/jsongen

import (
	"cmp"
	"io"
	"maps"
	"reflect"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// A long list is handed on whenever spillAt bytes of it are ready, so that it needs no large block of memory.
const spillAt = 16 << 10

type encoder struct {
	out    io.Writer
	err    error
	buffer []byte
}

var encoders = sync.Pool{New: func() any { return &encoder{buffer: make([]byte, 0, 2*spillAt)} }}

// Write writes v and a newline.
func Write(out io.Writer, v any) error {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.out, e.err = out, nil
	b, known := e.answer(e.buffer, v)
	if !known {
		e.err = json.MarshalWrite(out, v, jsonv1.DefaultOptionsV1())
	}
	e.write(append(b, '\n'))
	e.out = nil
	return e.err
}

func (e *encoder) write(b []byte) {
	if e.err == nil {
		_, e.err = e.out.Write(b)
	}
}

func (e *encoder) spill(b []byte) []byte {
	if len(b) < spillAt {
		return b
	}
	e.write(b)
	return b[:0]
}

func (e *encoder) other(b []byte, v any) []byte {
	text, err := jsonv1.Marshal(v)
	e.err = cmp.Or(e.err, err)
	return append(b, text...)
}

// closed ends an object or a list, each of whose members has a comma after it.
func closed(b []byte, bracket byte) []byte {
	if b[len(b)-1] == ',' {
		b = b[:len(b)-1]
	}
	return append(b, bracket)
}

// plain says which bytes stand for themselves in a string.
var plain = func() (plain [256]bool) {
	for c := ' '; c <= '~'; c++ {
		plain[c] = c != '"' && c != '\\' && c != '<' && c != '>' && c != '&'
	}
	return plain
}()

func appendString[S ~string](b []byte, s S) []byte {
	for i := range len(s) {
		if !plain[s[i]] {
			return appendEscaped(b, string(s))
		}
	}
	return append(append(append(b, '"'), s...), '"')
}

func appendEscaped(b []byte, s string) []byte {
	b = append(b, '"')
	for i := range len(s) {
		switch c := s[i]; {
		case plain[c]:
			b = append(b, c)
		case c == '"': // as in every etag
			b = append(b, '\\', c)
		default:
			rest, _ := jsonv1.Marshal(s[i:]) // no string fails
			return append(b, rest[1:]...)
		}
	}
	return append(b, '"')
}

func appendLabels(b []byte, labels map[string]string) []byte {
	if labels == nil {
		return append(b, "null"...)
	}
	b = append(b, '{')
	keys := slices.AppendSeq(make([]string, 0, 16), maps.Keys(labels))
	slices.Sort(keys)
	for _, key := range keys {
		b = append(appendString(append(appendString(b, key), ':'), labels[key]), ',')
	}
	return closed(b, '}')
}

func isZero(v any) bool { return reflect.ValueOf(v).IsZero() } //nolint:unused,nolintlint // generated code may need it
