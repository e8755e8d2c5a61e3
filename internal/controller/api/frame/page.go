package frame

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// Paged is the input of every list.
type Paged struct {
	Cursor string `query:"cursor" doc:"The previous page's next."`
	Limit  int    `query:"limit" default:"100" minimum:"1" maximum:"1000"`

	Last string // the state's key that Cursor holds
}

// Resolve opens the cursor. huma calls it before the handler.
func (p *Paged) Resolve(ctx huma.Context) []error {
	if p.Cursor == "" {
		return nil
	}
	if raw, err := base64.RawURLEncoding.DecodeString(p.Cursor); err == nil && len(raw) > crc32.Size {
		p.Last = string(raw[crc32.Size:])
		if CallerOf(ctx.Context()).Cursor(p.Last) == p.Cursor {
			return nil
		}
	}
	return []error{&huma.ErrorDetail{Location: "query.cursor", Message: NotACursor}}
}

const NotACursor = "this is not a cursor of this list: pass the previous page's next"

// Cursor puts a checksum of the route and the key before a key. Any word is a place in a list of
// names, so without one a mistaken cursor would skip items in silence. It guards against accidents only.
func (c *Caller) Cursor(key string) string {
	if key == "" {
		return ""
	}
	sum := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(c.Request.Pattern+" "+key)))
	return base64.RawURLEncoding.EncodeToString(append(sum, key...))
}

// Continues refuses the cursor of a list of VMs or groups that could now skip or repeat one.
func (c *Caller) Continues(st *store.View, in *Paged) error {
	if !st.Continues(c.Tenant, in.Last) {
		return listChanged()
	}
	return nil
}

func listChanged() error {
	return Fail(client.CodeConflict, "cursor", "the list has changed since that page: start again")
}

// Page converts a page of the state's objects.
func Page[S, T any](c *Caller, st *store.View, p model.Page[S], convert func(S) T) client.Page[T] {
	return PageIn(c, st, make([]T, len(p.Items)), p, convert)
}

// PageIn is Page, given a list for the items.
func PageIn[S, T any](c *Caller, st *store.View, items []T, p model.Page[S], convert func(S) T) client.Page[T] {
	out := client.Page[T]{Items: items, Next: c.Cursor(p.Next), Version: client.Version(st.Ledger().Version())}
	for i, item := range p.Items {
		out.Items[i] = convert(item)
	}
	return out
}

// PageOf takes a page from a short list that has no index.
func PageOf[T any](all []T, in *Paged, key func(T) string) (model.Page[T], error) {
	last := slices.IndexFunc(all, func(item T) bool { return key(item) == in.Last })
	if last < 0 && in.Last != "" {
		return model.Page[T]{}, listChanged()
	}
	if all = all[last+1:]; len(all) <= in.Limit {
		return model.Page[T]{Items: all}, nil
	}
	return model.Page[T]{Items: all[:in.Limit], Next: key(all[in.Limit-1])}, nil
}
