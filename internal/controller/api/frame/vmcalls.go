package frame

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// VMCalls is a listener for the connections that hosts pass on from VMs. Give it to Listen. On those, only the VM's own tenant
// is served, and it pays for all that they cost, whether or not a request has a token.
type VMCalls struct {
	conns     chan net.Conn
	listening atomic.Bool
	open      context.Context
	shut      context.CancelFunc
}

// NewVMCalls refuses offers until it is served.
func NewVMCalls() *VMCalls {
	l := &VMCalls{conns: make(chan net.Conn)}
	l.open, l.shut = context.WithCancel(context.Background())
	return l
}

type vmConn struct {
	net.Conn
	tenant id.Tenant
	end    context.CancelFunc
}

func (c *vmConn) Close() error {
	defer c.end()
	return c.Conn.Close()
}

// Offer returns a channel that is closed with the connection.
func (l *VMCalls) Offer(conn net.Conn, tenant id.Tenant) (ended <-chan struct{}, _ error) {
	if !l.listening.Load() {
		return nil, errors.New("the API is not served yet")
	}
	life, end := context.WithCancel(context.Background())
	select {
	case l.conns <- &vmConn{conn, tenant, end}:
		return life.Done(), nil
	case <-l.open.Done():
		end()
		return nil, net.ErrClosed
	}
}

func (l *VMCalls) Accept() (net.Conn, error) {
	l.listening.Store(true)
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *VMCalls) Close() error {
	l.shut()
	return nil
}

func (*VMCalls) Addr() net.Addr { return new(net.TCPAddr) }

// VMsTenant is that of the VM from which the request has come, or zero if it has come from elsewhere.
func (c *Caller) VMsTenant() id.Tenant {
	if c.intake == nil {
		return 0
	}
	return c.intake.vmsTenant
}

// publicToVMs are the routes that VMs have beside those of tenants.
var publicToVMs = []string{"GET /healthz", "GET /readyz", "GET /v1/login/{rule}", "POST /v1/login/{rule}"}

// admitVM comes before any token is read.
func (c *Caller) admitVM(who access) error {
	if c.VMsTenant() == 0 || who == Members || who == SigningIn || slices.Contains(publicToVMs, c.Request.Pattern) {
		return nil
	}
	return Fail(client.CodeForbidden, "", "a VM reaches only tenants' routes, and this is none")
}
