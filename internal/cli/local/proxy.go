package local

import (
	"io"
	"net"
	"sync"
)

// A Network is a set of TCP proxies. The zero value is ready to use.
type Network struct {
	mu        sync.Mutex
	listeners []net.Listener
}

func (n *Network) serve(listener net.Listener, to string) {
	n.mu.Lock()
	n.listeners = append(n.listeners, listener)
	n.mu.Unlock()
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go n.forward(conn, to)
		}
	}()
}

func (n *Network) forward(front net.Conn, to string) {
	defer front.Close()
	back, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	relay := func(dst, src net.Conn) {
		_, _ = io.Copy(dst, src) // any error ends the connection
		dst.Close()
	}
	go relay(back, front)
	relay(front, back)
}

// Close stops accepting. A connection ends when either of its ends does.
func (n *Network) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, listener := range n.listeners {
		listener.Close()
	}
}
