// Package h2 serves HTTP/2 with two goroutines to a request: its connection's reader, and its handler, which also sends the answer.
// Package http2 parses and checks every frame and header. Only the states of streams, and their windows, are kept here.
package h2

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync"
)

// Configure has s serve HTTP/2 with this package. s.HTTP2 must set MaxConcurrentStreams and WriteByteTimeout.
func Configure(s *http.Server) {
	stopping, stop := context.WithCancel(context.Background())
	s.RegisterOnShutdown(stop)
	handlers := new(crew)
	s.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		"h2": func(s *http.Server, socket *tls.Conn, handler http.Handler) {
			c := newConn(handler.(interface{ BaseContext() context.Context }).BaseContext(), s, socket, handlers)
			defer context.AfterFunc(stopping, c.drain)()
			c.serve()
		},
	}
}

// A crew keeps handlers' goroutines, whose stacks have grown. The last to finish goes first, since its stack is still in the cache.
type crew struct {
	mu   sync.Mutex
	idle []chan *stream
}

const mostIdle = 256

func (c *crew) start(s *stream) {
	c.mu.Lock()
	n := len(c.idle)
	if n == 0 {
		c.mu.Unlock()
		go c.work(s)
		return
	}
	next := c.idle[n-1]
	c.idle = c.idle[:n-1]
	c.mu.Unlock()
	next <- s
}

func (c *crew) work(s *stream) {
	next := make(chan *stream, 1)
	for s.handle(); c.rest(next); {
		(<-next).handle()
	}
}

func (c *crew) rest(next chan *stream) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.idle) == mostIdle {
		return false
	}
	c.idle = append(c.idle, next)
	return true
}
