package frame

import (
	"bytes"
	"io"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/maximum"
)

const (
	// maxBody holds a change of model.MaxEdits edits several times over.
	maxBody = 4 << 20
	// MaxPolicyBody holds what export makes of the largest policy within the default quota, however it is escaped.
	MaxPolicyBody = 64 << 20
	bodyTime      = 30 * time.Second
	// smallBody is covered by openCost, whatever it holds.
	smallBody = 512

	// usualGrowth is how many times its size a dense body takes in all.
	usualGrowth = 24
	// Decoding makes a struct of each object, and a string or a reference of each other value. These
	// are the most that a change within the state's limits can have, and about what each costs.
	maxObjects, ObjectCost = 4*model.MaxEdits + model.MaxRulesPerChange, 400
	maxTokens, tokenCost   = 20 * maxObjects, 32
)

// receive reads a body that is not small, and charges for what decoding will make of it. A limit of 0 is for a route that takes none.
func (c *Caller) receive(limit int64) error {
	r := c.Request
	size := r.ContentLength
	if size == 0 || size > 0 && size <= smallBody && limit > 0 {
		return nil
	}
	room := max(limit, smallBody)
	if size > room {
		return tooLarge(limit)
	}
	if err := c.Expect(usualGrowth * int(max(size, 0))); err != nil {
		return err
	}
	var body bytes.Buffer
	for n := int64(smallBody); ; n *= 4 { // a body of unknown size is charged as it grows
		n = min(max(n, size), room) + 1
		if err := c.Charge(int(n)); err != nil {
			return err
		}
		body.Grow(int(n) + bytes.MinRead - body.Len())
		if _, err := body.ReadFrom(io.LimitReader(r.Body, n-int64(body.Len()))); err != nil {
			return Fail(client.CodeMalformed, "", "the request's body is cut short, or took over %v to arrive", bodyTime)
		}
		if int64(body.Len()) < n {
			break
		}
		if n > room {
			return tooLarge(limit)
		}
	}
	if text := string(bytes.TrimSpace(body.Bytes()[:min(body.Len(), smallBody)])); limit == 0 && text != "" && text != "{}" && text != "null" {
		return tooLarge(0)
	}
	cost, err := survey(body.Bytes())
	if err != nil {
		return err
	}
	r.Body = io.NopCloser(&body)
	return c.Charge(2*body.Len() + cost)
}

// survey says what decoding a body would cost, and refuses one that is past the limits of any request.
// Faults of syntax are left to the decoder, which stops at the same place.
func survey(body []byte) (cost int, _ error) {
	d := jsontext.NewDecoder(bytes.NewBuffer(bytes.TrimPrefix(body, byteOrderMark)), strict, jsontext.AllowDuplicateNames(true))
	for objects, tokens := 0, 0; ; tokens++ {
		token, err := d.ReadToken()
		if err != nil {
			return objects*ObjectCost + tokens*tokenCost, nil //nolint:nilerr // the end, or a fault that the decoder words
		}
		if token.Kind() == '{' {
			objects++
		}
		switch kind, length := d.StackIndex(d.StackDepth()); {
		case kind == '[' && (length == model.MaxEdits+1 || length == model.MaxBlocksListed+1 || length == maximum.ListEntries+1):
			if err := checkLength(d.StackPointer().Parent(), length); err != nil {
				return 0, err
			}
		case kind == '{' && length > 2*model.MaxEdits:
			return 0, Fail(client.CodeInvalid, fieldAt(d.StackPointer().Parent()), "an object can have at most %d fields", model.MaxEdits)
		case objects > maxObjects || tokens > maxTokens:
			return 0, Fail(client.CodeInvalid, "", "one change can have at most %d edits and %d rules: split it into several", model.MaxEdits, model.MaxRulesPerChange)
		}
	}
}

// checkLength refuses an array that has grown past the limit of its kind.
func checkLength(array jsontext.Pointer, length int64) error {
	switch name := array.LastToken(); {
	case name == "blocks" && length > model.MaxBlocksListed:
		return Fail(client.CodeQuota, fieldAt(array), "the list has %d blocks or more, and a tenant can have %d", length, model.MaxBlocks)
	case name == "entries" && length > maximum.ListEntries:
		return Fail(client.CodeQuota, fieldAt(array), "the list has %d entries or more, and all of a tenant's lists together can have %d", length, maximum.ListEntries)
	case name != "blocks" && name != "entries":
		return Fail(client.CodeInvalid, fieldAt(array), "the list has %d items or more, and the limit is %d: split the request into several", length, model.MaxEdits)
	}
	return nil
}

func tooLarge(limit int64) *client.Error {
	if limit == 0 {
		return Fail(client.CodeInvalid, "", "this route takes no body, so what was sent would be ignored: /openapi.json lists its parameters")
	}
	return Fail(client.CodeTooLarge, "", "the request's body is over %d MiB: split it into several changes", limit>>20)
}
