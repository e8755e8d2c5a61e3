package consensus

import (
	"context"
	"net"
	"time"
)

const (
	connectTime  = patience / 2
	connectAgain = connectTime / 4
)

// connect opens a TCP connection within connectTime. Linux would repeat a lost SYN only after that, so more
// attempts start beside the first, which may only be slow. The first to end gives the result.
func connect(ctx context.Context, dial func(ctx context.Context, network, addr string) (net.Conn, error), addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTime)
	defer cancel()
	type attempt struct {
		conn net.Conn
		err  error
	}
	ended, returned := make(chan attempt), make(chan struct{})
	defer close(returned)
	for {
		go func() {
			conn, err := dial(ctx, "tcp", addr)
			select {
			case ended <- attempt{conn, err}:
			case <-returned:
				if err == nil {
					_ = conn.Close()
				}
			}
		}()
		select {
		case first := <-ended:
			return first.conn, first.err
		case <-time.After(connectAgain):
		}
	}
}
