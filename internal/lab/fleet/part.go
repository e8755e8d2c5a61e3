// Package fleet holds the parts of a bench run that may be on other machines
// than its driver: workers, which pack hosts, and keepers, which each run one
// controller.
//
// A part dials the driver and then serves its calls. Those are the typed
// methods of Worker and Keeper and no more: a part takes no command line, path
// or program from the driver.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// Protocol is the version of the calls between a driver and its parts.
const Protocol = 8

// Now reads the monotonic clock that all processes of a machine share.
func Now() record.Time {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts) // every kernel has this clock
	return record.Time(ts.Nano())
}

// None is the argument or result of a call that has none.
type None struct{}

// Description is how a part introduces itself.
type Description struct {
	Protocol int
	// Controller is the API address of a keeper's controller. A worker has none.
	Controller string
	// Dir is that controller's folder.
	Dir string
	// InMemory says that its controller's folder is not on a disk.
	InMemory bool
	// Address is where a worker's hosts take datagrams.
	Address string
	// Kernel says that a worker has a network namespace to itself, and runs one host on the kernel filter.
	Kernel bool
	// Witnesses says that a worker is kept for the hosts that are to be witnesses.
	Witnesses bool
	// Reader says that the part is neither a keeper nor a worker, and makes reads.
	Reader bool
}

// Usage is what some processes have used since they started.
type Usage struct {
	CPU    time.Duration
	MaxRSS int64 // bytes
}

func usageOf(who int) Usage {
	var r syscall.Rusage
	_ = syscall.Getrusage(who, &r) // fails only for an unknown who
	return Usage{time.Duration(r.Utime.Nano() + r.Stime.Nano()), r.Maxrss << 10}
}

// OwnUsage is the usage of this process.
func OwnUsage() Usage { return usageOf(syscall.RUSAGE_SELF) }

// Common is the calls that every part takes.
type Common struct {
	description Description
	watch       *StallWatch
}

// NewCommon watches for stalls until ctx ends.
func NewCommon(ctx context.Context, d Description) *Common { return &Common{d, WatchStalls(ctx)} }

// Describe says what kind of part this is.
func (c *Common) Describe(_ None, d *Description) error {
	*d = c.description
	d.Protocol = Protocol
	return nil
}

// Clock reads the part's clock.
func (*Common) Clock(_ None, now *record.Time) error {
	*now = Now()
	return nil
}

// Stalls tells when the part could not run, on its own clock.
func (c *Common) Stalls(_ None, seen *Watched) error {
	*seen = c.watch.Watched()
	return nil
}

// Serve connects a part to the driver, waiting for it to appear,
// and returns when the driver hangs up or ctx ends. It closes the part.
func Serve(ctx context.Context, network, driver string, part io.Closer) (err error) {
	defer func() { err = errors.Join(err, part.Close()) }()
	server := rpc.NewServer()
	if err := server.RegisterName("Part", part); err != nil {
		return err
	}
	for {
		conn, err := new(net.Dialer).DialContext(ctx, network, driver)
		if err == nil {
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			server.ServeConn(hangUp{conn, part})
			return nil
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			return fmt.Errorf("reach the driver: %w", err)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// hangUp closes the part as soon as the driver has gone, because the server
// waits for calls in progress, and those may be waiting on the part.
type hangUp struct {
	net.Conn
	part io.Closer
}

func (h hangUp) Read(p []byte) (int, error) {
	n, err := h.Conn.Read(p)
	if err != nil {
		h.part.Close()
	}
	return n, err
}

// Remote is the driver's end of a part.
type Remote struct {
	Description
	client *rpc.Client
}

// Greet takes a connection that a part has made.
func Greet(ctx context.Context, conn net.Conn) (*Remote, error) {
	r := &Remote{client: rpc.NewClient(conn)}
	var err error
	if r.Description, err = Call[Description](ctx, r, "Describe", None{}); err == nil && r.Protocol != Protocol {
		err = fmt.Errorf("it speaks version %d of the bench's protocol, and this program version %d", r.Protocol, Protocol)
	}
	if err != nil {
		r.Close()
		return nil, fmt.Errorf("the part at %s: %w", conn.RemoteAddr(), err)
	}
	return r, nil
}

// Call calls a method of the Worker or Keeper behind r.
func Call[Result any](ctx context.Context, r *Remote, method string, args any) (result Result, err error) {
	reply := new(Result)
	select {
	case call := <-r.client.Go("Part."+method, args, reply, make(chan *rpc.Call, 1)).Done:
		if call.Error != nil {
			return result, fmt.Errorf("%s: %w", r, call.Error)
		}
		return *reply, nil
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
}

// Send has a worker send probes, and does not wait for it. A worker that has
// gone is noticed by the next Call.
func (r *Remote) Send(orders []Order) { r.client.Go("Part.Send", orders, &None{}, nil) }

// Close ends the part.
func (r *Remote) Close() error { return r.client.Close() }

func (r *Remote) String() string {
	if r.Controller != "" {
		return "the controller at " + r.Controller
	}
	if r.Reader {
		return "a reader"
	}
	return "a worker at " + r.Address
}
