package main

import (
	"encoding/gob"
	"net"
	"net/netip"
)

// Each host runs a helper, which holds the guests' sockets. It dials the audit, names its host, and then takes orders
// and reports events. The audit stamps an order before it leaves and an event after it comes, so no two clocks need agree.

// A handle names a guest between the audit and one helper.
type handle int

// An order has a helper do one thing in a guest.
type order struct {
	Verb  verb
	Guest handle
	// For enterVM.
	Tenant, VM string
	Name       string // for resolveName
	// From is the source: the guest's own address, unless the packet is forged.
	From, To netip.AddrPort
	// Tag is the packet's index in the record. Stream is the tag of a TCP connection's first message.
	Tag, Stream int
	Size        int    // of a datagram, if it is to be longer than its tag
	Raw         []byte // a whole IP packet
}

// untagged is the Tag of a packet that is only counted.
const untagged = -1

type verb int

const (
	enterVM verb = iota
	enterOutside
	leaveVM
	sendDatagram
	sendRaw
	openStream
	writeStream
	closeStream
	resolveName
	spray // datagrams, each from a new port, for a long time
)

// An event is something that a helper did or saw.
type event struct {
	What   happening
	Guest  handle
	Tag    int
	Source netip.AddrPort // of an arrival; a raw socket gives no port
	Error  string
	Got    resolution
}

type happening int

const (
	entered happening = iota // or failed to
	left                     // the packet was handed to the guest's kernel
	arrived
	resolved
)

// A link is the audit's end of one helper, from its start to its host's next loss of power.
type link struct {
	conn   net.Conn
	orders chan order
}

// post drops the order if the helper has long stopped reading. Nothing is owed to a packet that never left.
func (l *link) post(o order) {
	select {
	case l.orders <- o:
	default:
	}
}

func serveEach(listener net.Listener, serve func(net.Conn)) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go serve(conn)
	}
}

// serveHelper hands a helper's link to its host, in place of any earlier one.
func (a *audit) serveHelper(conn net.Conn) {
	defer conn.Close()
	var name string
	in, l := gob.NewDecoder(conn), &link{conn, make(chan order, 1<<14)}
	if in.Decode(&name) != nil {
		return
	}
	a.note(func(*record) {
		if old := a.links[name]; old != nil {
			old.conn.Close()
		}
		a.links[name] = l
	})
	go func() {
		for out := gob.NewEncoder(conn); out.Encode(<-l.orders) == nil; {
		}
	}()
	for {
		var e event
		if in.Decode(&e) != nil {
			return
		}
		a.hear(e)
	}
}
