package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/vm/serial"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

const (
	consoleBuffer = 16 << 10
	// consoleFarewell is how long a session that has ended waits for its controller to take the reason.
	consoleFarewell = time.Second
)

var errTakenOver = errors.New(bulk.ConsoleTakenOver)

// consoles gives each VM's console to one session at a time, which also bounds their number.
type consoles struct {
	mu    sync.Mutex
	seats map[id.VM]*consoleSeat
}

type consoleSeat struct {
	session id.Version
	end     context.CancelCauseFunc
	left    chan struct{}
}

// take ends the VM's earlier session, and returns once that has left.
func (c *consoles) take(request bulk.ConsoleRequest, end context.CancelCauseFunc) (leave func(), _ error) {
	seat := &consoleSeat{request.Session, end, make(chan struct{})}
	c.mu.Lock()
	earlier := c.seats[request.VM]
	if earlier != nil && earlier.session > seat.session {
		c.mu.Unlock()
		return nil, errTakenOver
	}
	if c.seats == nil {
		c.seats = map[id.VM]*consoleSeat{}
	}
	c.seats[request.VM] = seat
	c.mu.Unlock()
	if earlier != nil {
		earlier.end(errTakenOver)
		<-earlier.left
	}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.seats[request.VM] == seat {
			delete(c.seats, request.VM)
		}
		close(seat.left)
	}, nil
}

// isForViewer reports whether an error's text may be shown to a tenant. Any other may name the host's files.
func isForViewer(err error) bool {
	return errors.Is(err, errTakenOver) || errors.Is(err, serial.ErrNeverStarted) || errors.Is(err, serial.ErrNoInput) || errors.Is(err, serial.ErrNotReading)
}

func (s *Service) console(x *exchange, request bulk.ConsoleRequest) error {
	err := s.serveConsole(x, request)
	if isForViewer(err) {
		return bulk.Refuse(http.StatusConflict, "%v", err)
	}
	return err
}

func (s *Service) serveConsole(x *exchange, request bulk.ConsoleRequest) error {
	// The VM's place may hold the disk of another VM that has had its id.
	disk, err := s.Store.Attached(request.VM)
	if err != nil || disk.Disk != request.Disk {
		return serial.ErrNeverStarted
	}
	ctx, end := context.WithCancelCause(x.ctx)
	defer end(nil)
	leave, err := s.consoles.take(request, end)
	if err != nil {
		return err
	}
	defer leave()
	port, err := serial.Open(disk.Dir, request.Replay)
	if err != nil {
		return err
	}
	conn, _, err := x.control.Hijack()
	if err != nil {
		return errors.Join(err, port.Close())
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, bulk.Switched) // The session notices a connection that is broken.
	consoleSession{conn, port}.run(ctx, end)
	return nil
}

type consoleSession struct {
	conn net.Conn
	port *serial.Port
}

// run closes the port as soon as the session has ended, and then says why.
func (c consoleSession) run(ctx context.Context, end context.CancelCauseFunc) {
	var parts sync.WaitGroup
	input := make(chan []byte, 1)
	parts.Go(func() { end(c.receive(input)) })
	parts.Go(func() { end(c.passOutput(ctx)) })
	parts.Go(func() { end(c.passInput(ctx, input)) })
	<-ctx.Done()
	_, _ = c.conn.SetReadDeadline(time.Now()), c.conn.SetWriteDeadline(time.Now().Add(consoleFarewell)) // Only a closed connection refuses.
	parts.Wait()
	c.port.Close()
	if why := context.Cause(ctx); isForViewer(why) {
		_ = c.send(bulk.ConsoleMessage{Ended: why.Error()}) // The controller may have gone.
	}
}

// send makes one write, so it is safe for concurrent use.
func (c consoleSession) send(m bulk.ConsoleMessage) error { return json.NewEncoder(c.conn).Encode(m) }

func (c consoleSession) passOutput(ctx context.Context) error {
	for buffer := make([]byte, consoleBuffer); ctx.Err() == nil; {
		output, err := c.port.Read(ctx, buffer)
		if err != nil {
			return err
		}
		if err := c.send(bulk.ConsoleMessage{Data: output}); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// receive reads on while the guest is slow to take its input, and so sees at once that the controller has ended the session.
func (c consoleSession) receive(input chan<- []byte) error {
	for messages := json.NewDecoder(c.conn); ; {
		var m bulk.ConsoleMessage
		if err := messages.Decode(&m); err != nil {
			return err
		}
		select {
		case input <- m.Data:
		default:
			return errors.New("the controller has not waited for its input to be taken")
		}
	}
}

func (c consoleSession) passInput(ctx context.Context, input <-chan []byte) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case keys := <-input:
			if err := c.port.Type(ctx, keys); err != nil {
				return err
			}
			if err := c.send(bulk.ConsoleMessage{Taken: len(keys)}); err != nil {
				return err
			}
		}
	}
}
