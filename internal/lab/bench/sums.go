package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/lean"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// A tenantReader reads with a tenant's token, and does not retry a 429.
type tenantReader struct {
	client *client.Client
	path   string
}

var answers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// read makes one read, and takes in its answer if there is one. It returns an error only for an answer that makes no sense.
func (t *tenantReader) read(ctx context.Context, path string, o *ReadOutcome, sum summer) error {
	answer := answers.Get().(*bytes.Buffer)
	defer answers.Put(answer)
	answer.Reset()
	err := t.client.Get(ctx, t.path+path, answer)
	for errors.Is(err, lean.ErrBroken) && ctx.Err() == nil { // The client repeats no download.
		answer.Reset()
		err = t.client.Get(ctx, t.path+path, answer)
	}
	o.Answered, o.Failed = fleet.Now(), err != nil && (o.List || client.CodeOf(err) != client.CodeNotFound)
	o.Refused = client.CodeOf(err) == client.CodeOverloaded
	switch {
	case err != nil:
		return nil
	case o.List:
		err = sumPage(answer, o, sum)
	default:
		var object summed
		object, err = sum(bytes.TrimSpace(answer.Bytes()))
		o.Sum = object.sum
	}
	if err != nil {
		return fmt.Errorf("the answer to %s%s: %w", t.path, path, err)
	}
	return nil
}

// summed is an object's number and the sum of its facts, and the hash of the text that they came from.
type summed struct{ number, sum, text uint64 }

// A summer fails if the bench never made such an object.
type summer func(text []byte) (summed, error)

// remembering decodes only the texts that it has not seen of late. Most of what is read are the same few pages, which seldom change.
func remembering[T any](sum func(*T) (number, sum uint64, _ error)) summer {
	seen := new([1 << 18]atomic.Pointer[summed])
	return func(text []byte) (s summed, err error) {
		s.text = xxhash.Sum64(text)
		slot := &seen[s.text%uint64(len(seen))]
		if known := slot.Load(); known != nil && known.text == s.text {
			return *known, nil
		}
		var object T
		if err := json.Unmarshal(text, &object); err != nil {
			return s, err
		}
		if s.number, s.sum, err = sum(&object); err == nil {
			slot.Store(new(s))
		}
		return s, err
	}
}

// pageItems adds up a page's items as they are parsed.
type pageItems struct {
	sum         summer
	total, last uint64
}

func (p *pageItems) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	if open, err := d.ReadToken(); err != nil || open.Kind() != '[' {
		return errors.Join(errors.New("its items are no list"), err)
	}
	for d.PeekKind() != ']' {
		text, err := d.ReadValue()
		if err != nil {
			return err
		}
		item, err := p.sum(text)
		if err != nil {
			return err
		}
		p.total, p.last = p.total+item.sum, item.number
	}
	_, err := d.ReadToken()
	return err
}

func sumPage(answer *bytes.Buffer, o *ReadOutcome, sum summer) error {
	page := struct {
		Items   pageItems      `json:"items"`
		Next    string         `json:"next"`
		Version client.Version `json:"version"`
	}{Items: pageItems{sum: sum}}
	// A new item is decoded strictly, and an old one has been.
	err := json.Unmarshal(answer.Bytes(), &page, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if o.Version, o.Sum = record.Version(page.Version), page.Items.total; page.Next != "" {
		o.Object = page.Items.last
	}
	return err
}

func (n *names) sumOfVM(vm *client.VM) (number, sum uint64, _ error) {
	facts, err := n.appendReadVM(make([]record.Edit, 0, 8), vm)
	if err != nil {
		return 0, 0, err
	}
	return uint64(facts[0].VM), record.SumOf(facts), nil
}

func (n *names) sumOfGroup(group *client.Group) (number, sum uint64, _ error) {
	if group.Name == defaultGroup {
		return 0, 0, nil
	}
	facts, err := n.appendReadRules(make([]record.Edit, 0, 48), group)
	return uint64(groupNumber(n.groupOf[group.ID])), record.SumOf(facts), err
}
