package agent

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Gateway passes a host's VMs' calls to the API on, until its context ends.
type Gateway interface {
	Serve(ctx context.Context, open func(context.Context, id.VM) (net.Conn, error))
}

func (d *daemon) serveGateway() {
	if d.Gateway != nil {
		d.transfers.Go(func() { d.Gateway.Serve(d.transfers.ctx, d.openForVM) })
	}
}

// openForVM tries the replica that serves the host, and then two others, within the time that a client allows for a handshake.
func (d *daemon) openForVM(ctx context.Context, v id.VM) (_ net.Conn, failures error) {
	for n := range 3 {
		var replica policy.Endpoint
		d.do(func(time.Time) { replica = d.core.NthReplica(n) })
		conn, err := d.openAt(ctx, replica, v)
		if err == nil {
			return conn, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func (d *daemon) openAt(ctx context.Context, replica policy.Endpoint, v id.VM) (net.Conn, error) {
	const patience = 1500 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	raw, err := d.Dial(ctx, replica.String())
	if err != nil {
		return nil, err
	}
	keep := context.AfterFunc(ctx, func() { raw.Close() })
	config := d.TLS.Clone()
	config.NextProtos = []string{wire.GatewayProtocol}
	conn := tls.Client(raw, config)
	if err := binary.Write(conn, binary.BigEndian, v); err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
		return nil, err
	}
	if !keep() {
		return nil, ctx.Err()
	}
	return conn, nil
}
