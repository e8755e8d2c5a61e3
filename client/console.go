package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
)

const (
	// ConsoleProtocol is the subprotocol of a console's WebSocket.
	ConsoleProtocol = "palisade.console"
	// ConsoleTokenPrefix, with a token after it, is a second subprotocol that a browser offers in place of an Authorization header.
	ConsoleTokenPrefix = "palisade.token."

	// consolePatience is how long a controller may take to log a session and to reach its host.
	consolePatience = 30 * time.Second
	// consoleSilence is how long a controller may send nothing, not even a ping. It sends none for the 30 s that a guest may take over its input.
	consoleSilence = 45 * time.Second
)

// ConsoleEvent is a text message on a console's WebSocket. One of its fields is set.
type ConsoleEvent struct {
	Opened bool   `json:"opened,omitempty" doc:"The session is in the trail, and has the guest's port. This or ended comes first."`
	Taken  int    `json:"taken,omitempty" doc:"The guest's port has taken so many more bytes of the input."`
	Ended  *Error `json:"ended,omitempty" doc:"Why the session is over. This comes last."`
}

// ConsoleOptions may be zero.
type ConsoleOptions struct {
	// Replay is how many bytes of earlier output to begin with, up to 256 KiB.
	Replay int
}

// Console is a session on a VM's serial port. One goroutine must keep calling Read, or the controller takes the viewer for gone.
// Others may call the other methods meanwhile.
type Console struct {
	conn    *websocket.Conn
	pending atomic.Int64
	output  []byte // that Read has yet to return
	ended   error
	// silence runs while the controller is being waited for.
	silence *time.Timer
}

// OpenConsole begins a session, and ends any other that the VM has. It needs a token that may write. ctx bounds only the opening.
func (t *TenantClient) OpenConsole(ctx context.Context, vm VMID, opts ConsoleOptions) (*Console, error) {
	// This finds a controller that serves, and opens nothing.
	via, path := new(thread), t.path+"/vms"+segment(vm)+"/console?replay="+strconv.Itoa(opts.Replay)
	if err := t.c.do(ctx, call{method: http.MethodGet, path: path, thread: via}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, consolePatience)
	defer cancel()
	c := new(Console)
	conn, err := t.c.dialConsole(ctx, via.at.base+path, c.pinged)
	if err != nil {
		return nil, err
	}
	c.conn = conn
	if err := c.receive(ctx); err != nil {
		_ = conn.CloseNow() // It may be closed already.
		return nil, err
	}
	return c, nil
}

func (c *Client) dialConsole(ctx context.Context, address string, pinged func(context.Context, []byte) bool) (*websocket.Conn, error) {
	alone, release := c.alone()
	defer release()
	conn, resp, err := websocket.Dial(ctx, address, &websocket.DialOptions{ //nolint:bodyclose // Dial does
		HTTPClient: alone, HTTPHeader: http.Header{"Authorization": c.authorization}, Subprotocols: []string{ConsoleProtocol}, OnPingReceived: pinged,
	})
	switch {
	case err == nil:
		return conn, nil
	case resp != nil && resp.StatusCode >= http.StatusMultipleChoices:
		body, _ := io.ReadAll(resp.Body) // Dial has put it in memory.
		return nil, refusal(resp, body)
	}
	return nil, &Error{Code: CodeUnavailable, Message: "cannot open the console's WebSocket: " + err.Error(), cause: err}
}

func consoleBroke(err error) error {
	return &Error{Code: CodeUnavailable, Message: "the connection to the controller broke: open the console again", cause: err}
}

// pinged is called within receive.
func (c *Console) pinged(context.Context, []byte) (answer bool) {
	c.silence.Reset(consoleSilence)
	return true
}

// receive takes one message.
func (c *Console) receive(ctx context.Context) error {
	c.silence = time.AfterFunc(consoleSilence, func() { c.Close() })
	defer c.silence.Stop()
	kind, message, err := c.conn.Read(ctx)
	if err == nil && kind == websocket.MessageBinary {
		c.output = message
		return nil
	}
	var event ConsoleEvent
	if err := errors.Join(err, json.Unmarshal(message, &event)); err != nil {
		return consoleBroke(err)
	}
	if event.Ended != nil {
		return event.Ended
	}
	c.pending.Add(-int64(event.Taken))
	return nil
}

// Read returns the guest's output. Once the session has ended, it returns an *Error that says why.
func (c *Console) Read(p []byte) (int, error) {
	for len(c.output) == 0 && c.ended == nil {
		c.ended = c.receive(context.Background())
	}
	n := copy(p, c.output)
	c.output = c.output[n:]
	return n, c.ended
}

// Write types at the guest. If it fails, Read says why.
func (c *Console) Write(p []byte) (int, error) {
	c.pending.Add(int64(len(p)))
	if err := c.conn.Write(context.Background(), websocket.MessageBinary, p); err != nil {
		return 0, consoleBroke(err)
	}
	return len(p), nil
}

// Pending counts the written bytes that the guest's port has yet to take, as far as Read has come. The session's end discards them.
func (c *Console) Pending() int { return int(c.pending.Load()) }

// Close ends the session, and any Read or Write. It logs nobody out of the guest.
func (c *Console) Close() error { return c.conn.CloseNow() }
