package h2

import (
	"context"
	"net/http"

	"golang.org/x/net/http2"
)

// A Screener is a server's Handler that can refuse a request for a fraction of what it costs to start one.
type Screener interface {
	// Screen runs on the goroutine that reads the connection, whose values ctx has, and so must not wait.
	// It returns nil to let the request through. One whose refusal the client has no room for goes through too.
	Screen(ctx context.Context, request Head) *Refusal
}

// Head is a request's first frame. It is valid only during Screen.
type Head struct{ frame *http2.MetaHeadersFrame }

// Field returns the first value of a header, by its name in lower case. The names :method and :path work too.
func (h Head) Field(name string) string {
	for _, field := range h.frame.Fields {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}

// A Refusal is a whole answer, of under a frame's size.
type Refusal struct {
	Status int
	Header http.Header
	Body   []byte
}

// screen returns the refusal of the request that a frame begins, if there is one. Only the reader writes lastSeen.
func (c *conn) screen(frame http2.Frame) *Refusal {
	f, isHead := frame.(*http2.MetaHeadersFrame)
	if c.screener == nil || !isHead || f.StreamID <= c.lastSeen || f.PseudoValue("method") == http.MethodHead {
		return nil
	}
	return c.screener.Screen(c.ctx, Head{f})
}

// refuse reports whether there was room for a refusal. Those of one read of the socket share a write.
func (c *conn) refuse(f *http2.MetaHeadersFrame, r *Refusal) bool {
	if len(r.Body) > min(c.sendWindow, c.streamWindow) || c.unsent() > mostUnsent/2 {
		return false
	}
	c.frameHeader(f.StreamID, r.Status, r.Header, len(r.Body), false)
	_ = c.out.WriteData(f.StreamID, true, r.Body)
	if !f.StreamEnded() {
		_ = c.out.WriteRSTStream(f.StreamID, http2.ErrCodeNo)
	}
	c.sendWindow, c.lastServed, c.idle = c.sendWindow-len(r.Body), f.StreamID, 0
	return true
}
