// Package encoded writes the API's answers as encoding/json would. The commonest have generated encoders.
package encoded

//go:generate go run github.com/palisade-cloud/palisade/internal/lab/jsongen

import (
	"cmp"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"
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

// special is 1 for each byte that does not stand for itself in a string.
var special = func() (special [256]uint8) {
	for c := range special {
		if c < ' ' || c > '~' || strings.ContainsRune(`"\<>&`, rune(c)) {
			special[c] = 1
		}
	}
	return special
}()

// isPlain takes eight bytes at a step, since labels and descriptions are most of a large page.
func isPlain(s string) bool {
	var found uint8
	for ; len(s) >= 8; s = s[8:] {
		found |= special[s[0]] | special[s[1]] | special[s[2]] | special[s[3]] | special[s[4]] | special[s[5]] | special[s[6]] | special[s[7]]
	}
	for i := range len(s) {
		found |= special[s[i]]
	}
	return found == 0
}

func appendString[S ~string](b []byte, text S) []byte {
	s := string(text)
	switch last := len(s) - 1; {
	case isPlain(s):
		return append(append(append(b, '"'), s...), '"')
	case last > 0 && s[0] == '"' && s[last] == '"' && isPlain(s[1:last]): // an etag
		return append(append(append(b, `"\"`...), s[1:last]...), `\""`...)
	}
	escaped, _ := jsonv1.Marshal(s) // no string fails
	return append(b, escaped...)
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
