package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/vms"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/pause"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

const (
	// apiDrain is how long requests get to finish at a shutdown. Those that still wait are then told to ask again, and get apiFarewell to hear it.
	apiDrain, apiFarewell = 300 * time.Millisecond, 100 * time.Millisecond
	// handOverTime bounds a stop's wait for the other controllers. Past it they take over as they would after a crash.
	handOverTime = time.Second
	// A controller that cannot catch up must still say so. It opens its API after lonelyStart if it has found no leader, and after longStart in any case.
	lonelyStart, longStart = timing.Late, 2 * timing.Lease
)

// refuseConnections has the kernel refuse connections to a listener, which keeps its port, until the result is called.
func refuseConnections(l net.Listener) (admit func() error, _ error) {
	raw, err := l.(*net.TCPListener).SyscallConn()
	if err != nil {
		return nil, err
	}
	control := func(call func(fd, arg int) error, arg int) (err error) {
		closed := raw.Control(func(fd uintptr) { err = call(int(fd), arg) })
		return errors.Join(closed, err)
	}
	// The kernel cuts the backlog to its own limit.
	return func() error { return control(syscall.Listen, math.MaxInt32) }, control(syscall.Shutdown, syscall.SHUT_RD)
}

// awaitCurrent returns once this controller would answer as quickly as the others, or has had its time to.
func (c *controller) awaitCurrent(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, longStart)
	defer cancel()
	lonely := time.AfterFunc(lonelyStart, func() {
		if c.log.Leader() == 0 {
			cancel()
		}
	})
	defer lonely.Stop()
	// The second read covers what was committed while the first waited for the backlog.
	if c.log.Read(ctx) == nil {
		_ = c.log.Read(ctx)
	}
}

// serveAPI serves until ctx ends, and then lets requests finish. Until the controller has caught up, and from when
// it begins to stop, connections are refused, which sends any client or balancer to another controller at once.
func (c *controller) serveAPI(ctx context.Context, l net.Listener, admit func() error) error {
	c.awaitCurrent(ctx)
	if err := admit(); err != nil {
		return fmt.Errorf("serving the API: %w", err)
	}
	requests, endWaits := context.WithCancel(context.WithoutCancel(ctx))
	defer endWaits()
	go vms.EndLostConsoles(requests, c.api)
	failed := make(chan error, 2)
	serve := func(l net.Listener, as *pki.ControllerCredentials) *http.Server {
		server := frame.NewServer(c.api, c.apiTLS(as))
		server.ErrorLog = slog.NewLogLogger(c.Log.Handler(), slog.LevelDebug)
		server.BaseContext = func(net.Listener) context.Context { return requests }
		go func() { failed <- server.ServeTLS(c.api.Listen(l), "", "") }()
		return server
	}
	server, forVMs := serve(l, c.Node.ControllerCredentials), serve(c.vmCalls, c.Node.KnownAs(policy.ServiceAddr.String()))
	defer forVMs.Close()
	select {
	case err := <-failed:
		return fmt.Errorf("serving the API: %w", err)
	case <-ctx.Done():
	}
	defer time.AfterFunc(apiDrain, endWaits).Stop()
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), apiDrain+apiFarewell)
	defer cancel()
	var draining sync.WaitGroup
	for _, each := range []*http.Server{server, forVMs} {
		draining.Go(func() { _ = each.Shutdown(drain) }) // clients repeat elsewhere what is then cut off
	}
	draining.Wait()
	return server.Close()
}

// handOver passes this controller's work to the others. All its loops must still be running.
func (c *controller) handOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handOverTime)
	defer cancel()
	c.replica.Leave()
	var left, relieved bool
	for !left && c.log.Leader() != 0 && pause.For(ctx, timing.Batch) == nil {
		left, relieved = c.replica.Left()
	}
	c.log.Leave(ctx)
	if left && relieved {
		_ = pause.For(ctx, timing.Share) // for the answers to its last rounds, and for its hosts to hear from their new senders
	}
}
