package frame

import (
	"bytes"
	stdjson "encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

// strict refuses unknown and repeated fields, because a "ports" that was misspelt or
// overridden would open more than its author meant. encoding/json cannot refuse the second.
var strict = json.JoinOptions(
	json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true),
	jsonv1.MatchCaseSensitiveDelimiter(true), jsontext.AllowInvalidUTF8(true),
)

var byteOrderMark = []byte("\ufeff")

func unmarshal(data []byte, v any) error {
	data = bytes.TrimPrefix(data, byteOrderMark)
	if err := json.Unmarshal(data, v, strict); err != nil {
		return explainJSON(err)
	}
	return checkBlanks(data)
}

// fieldMark parts a field from its problem, since huma passes on only the text of a decoding error.
const fieldMark = "\x00"

func explainJSON(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the body ends before its JSON does")
	}
	if e, ok := errors.AsType[*json.SemanticError](err); ok {
		_, mistyped := errors.AsType[*stdjson.UnmarshalTypeError](e.Err) // from a type that decodes itself
		switch {
		case errors.Is(e.Err, json.ErrUnknownName):
			return badField(e.JSONPointer, "there is no such field: /openapi.json lists the fields")
		case e.Err == nil, mistyped, errors.Is(e.Err, strconv.ErrSyntax), errors.Is(e.Err, strconv.ErrRange):
			return badField(e.JSONPointer, "expected "+jsonKind(e.GoType))
		}
		return badField(e.JSONPointer, e.Err.Error())
	}
	if e, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if errors.Is(e.Err, jsontext.ErrDuplicateName) {
			return badField(e.JSONPointer, "it is given twice: give it once, so that what you mean is clear")
		}
		return fmt.Errorf("the body is not JSON at byte %d: %w", e.ByteOffset+1, e.Err)
	}
	return badField("", err.Error())
}

func badField(at jsontext.Pointer, problem string) error {
	return fmt.Errorf("%s%s%.300s", fieldAt(at), fieldMark, problem)
}

// fieldAt writes a place as the API's errors do: edits[2].add_rule.rule.
func fieldAt(at jsontext.Pointer) string {
	var field strings.Builder
	for name := range at.Tokens() {
		if _, err := strconv.Atoi(name); err == nil {
			fmt.Fprintf(&field, "[%s]", name)
		} else {
			fmt.Fprintf(&field, ".%.80s", strings.ReplaceAll(name, fieldMark, ""))
		}
	}
	return fmt.Sprintf("%.200s", strings.TrimPrefix(field.String(), "."))
}

func jsonKind(t reflect.Type) string {
	switch t.Kind() {
	case reflect.String:
		return "a string"
	case reflect.Slice:
		return "an array"
	case reflect.Struct, reflect.Map:
		return "an object"
	case reflect.Bool:
		return "true or false"
	default:
		return "a whole number"
	}
}
