package local

import (
	"io"
	"net"
	"net/netip"
	"sync"
)

// A Network is a set of TCP proxies that can cut a machine off silently: its connections stay open
// and new ones are accepted, but nothing passes until it is healed. The zero value is ready to use.
type Network struct {
	mu        sync.Mutex
	cut       map[netip.Addr]chan struct{} // closed on healing
	listeners []net.Listener
}

// Proxy forwards connections from one address to another, until Close.
func (n *Network) Proxy(from, to string) error {
	listener, err := net.Listen("tcp", from)
	if err != nil {
		return err
	}
	n.serve(listener, to)
	return nil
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
	source := front.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	n.pass(source)
	back, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	relay := func(dst, src net.Conn) {
		_, _ = io.Copy(dst, heldReader{src, func() { n.pass(source) }}) // any error ends the connection
		dst.Close()
	}
	go relay(back, front)
	relay(front, back)
}

// heldReader holds back whatever it has read, the end of the stream included, until wait returns.
type heldReader struct {
	r    io.Reader
	wait func()
}

func (h heldReader) Read(p []byte) (int, error) {
	defer h.wait()
	return h.r.Read(p)
}

// pass returns once the machine is not cut off.
func (n *Network) pass(machine netip.Addr) {
	n.mu.Lock()
	healed := n.cut[machine]
	n.mu.Unlock()
	if healed != nil {
		<-healed
	}
}

// Cut holds all traffic, both ways, of the connections that come from an address.
func (n *Network) Cut(machine netip.Addr) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cut == nil {
		n.cut = map[netip.Addr]chan struct{}{}
	}
	if n.cut[machine] == nil {
		n.cut[machine] = make(chan struct{})
	}
}

// Heal ends every cut.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, healed := range n.cut {
		close(healed)
	}
	n.cut = nil
}

// Close stops accepting. A connection ends when either of its ends does.
func (n *Network) Close() {
	n.Heal()
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, listener := range n.listeners {
		listener.Close()
	}
}
