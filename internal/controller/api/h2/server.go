// Package h2 serves HTTP/2 with two goroutines to a request: its connection's reader, and its handler, which also sends the answer.
// net/http passes each request among five, which costs more than most of the API's handlers do. See journal/decisions/http2.md.
//
// Package http2 parses and checks every frame and header. Only the states of streams, and their windows, are kept here.
// There is no push and no priority, and trailers are dropped.
package h2

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync"

	"golang.org/x/net/http2"
)

// Configure has a server use this package for HTTP/2. The server must set ReadHeaderTimeout, ReadTimeout, IdleTimeout,
// MaxHeaderBytes and, in HTTP2, MaxConcurrentStreams, SendPingTimeout, PingTimeout and WriteByteTimeout.
func Configure(server *http.Server) {
	stopping, stop := context.WithCancel(context.Background())
	server.RegisterOnShutdown(stop)
	handlers := new(crew)
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		http2.NextProtoTLS: func(server *http.Server, socket *tls.Conn, handler http.Handler) {
			// This method is how net/http hands the connection's context to package http2.
			ctx := handler.(interface{ BaseContext() context.Context }).BaseContext()
			c := newConn(ctx, server, socket, handlers)
			defer context.AfterFunc(stopping, c.drain)()
			defer context.AfterFunc(ctx, c.cancelRequests)()
			defer handlers.hire()()
			c.serve()
		},
	}
}

// A crew keeps handlers' goroutines, whose stacks have grown. The last to finish goes first, since its stack is still in the cache.
type crew struct {
	mu    sync.Mutex
	conns int
	idle  []chan *stream
}

// mostIdle is about how many answers one commit lets go in a busy controller.
const mostIdle = 512

// hire counts a connection until the function that it returns is called. The crew ends with the last connection.
func (c *crew) hire() (release func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.conns++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.conns--
		if c.conns > 0 {
			return
		}
		for _, next := range c.idle {
			close(next)
		}
		c.idle = nil
	}
}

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
	for next := make(chan *stream, 1); s != nil; s = <-next {
		s.handle()
		if !c.rest(next) {
			return
		}
	}
}

// rest reports whether the crew keeps a goroutine that has finished.
func (c *crew) rest(next chan *stream) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.idle) == mostIdle || c.conns == 0 {
		return false
	}
	c.idle = append(c.idle, next)
	return true
}
