package api

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// Paged is the input of every list.
type Paged struct {
	Cursor string `query:"cursor" doc:"The previous page's next."`
	Limit  int    `query:"limit" default:"100" minimum:"1" maximum:"1000"`

	last string // the state's key that Cursor holds
}

// Resolve opens the cursor. huma calls it before the handler.
func (p *Paged) Resolve(ctx huma.Context) []error {
	if p.Cursor == "" {
		return nil
	}
	if raw, err := base64.RawURLEncoding.DecodeString(p.Cursor); err == nil && len(raw) > crc32.Size {
		p.last = string(raw[crc32.Size:])
		if callerOf(ctx.Context()).cursor(p.last) == p.Cursor {
			return nil
		}
	}
	return []error{&huma.ErrorDetail{Location: "query.cursor", Message: notACursor}}
}

const notACursor = "this is not a cursor of this list: pass the previous page's next"

// cursor puts a checksum of the route and the key before a key. Any word is a place in a list of
// names, so without one a mistaken cursor would skip items in silence. It guards against accidents only.
func (c *caller) cursor(key string) string {
	if key == "" {
		return ""
	}
	sum := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(c.request.Pattern+" "+key)))
	return base64.RawURLEncoding.EncodeToString(append(sum, key...))
}

// continues refuses the cursor of a list of VMs or groups that could now skip or repeat one.
func (c *caller) continues(st *state.State, in *Paged) error {
	if !st.Continues(c.tenant, in.last) {
		return listChanged()
	}
	return nil
}

func listChanged() error {
	return fail(client.CodeConflict, "cursor", "the list has changed since that page: start again")
}

// page converts a page of the state's objects.
func page[S, T any](c *caller, st *state.State, p state.Page[S], convert func(S) T) client.Page[T] {
	out := client.Page[T]{Items: make([]T, len(p.Items)), Next: c.cursor(p.Next), Version: client.Version(st.Ledger().Version())}
	for i, item := range p.Items {
		out.Items[i] = convert(item)
	}
	return out
}

// pageOf takes a page from a short list that has no index.
func pageOf[T any](all []T, in *Paged, key func(T) string) (state.Page[T], error) {
	last := slices.IndexFunc(all, func(item T) bool { return key(item) == in.last })
	if last < 0 && in.last != "" {
		return state.Page[T]{}, listChanged()
	}
	if all = all[last+1:]; len(all) <= in.Limit {
		return state.Page[T]{Items: all}, nil
	}
	return state.Page[T]{Items: all[:in.Limit], Next: key(all[in.Limit-1])}, nil
}
