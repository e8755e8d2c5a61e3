package qemu

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	monitorTimeout = 5 * time.Second
	startTimeout   = time.Minute
	// maxMonitorReply bounds what is read from a QEMU that its guest may have taken over.
	maxMonitorReply = 1 << 20
)

// atSocket calls use with a socket's address. It goes through a descriptor of the folder, because an address has room for only 107 bytes.
func atSocket(path string, use func(*net.UnixAddr) error) error {
	dir, err := openFolder(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	return use(&net.UnixAddr{Net: "unix", Name: fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), filepath.Base(path))})
}

// listen makes a socket on which QEMU will accept.
func (g *guest) listen(name string) (f *os.File, err error) {
	if err := errors.Join(os.MkdirAll(g.runDir, 0o700), os.RemoveAll(g.runPath(name))); err != nil {
		return nil, err
	}
	err = atSocket(g.runPath(name), func(addr *net.UnixAddr) error {
		l, err := net.ListenUnix("unix", addr)
		if err != nil {
			return err
		}
		defer l.Close()
		l.SetUnlinkOnClose(false)
		f, err = l.File()
		return err
	})
	return f, err
}

// monitor runs a QMP command that takes no arguments, and returns the "status" of its result, if any.
func (g *guest) monitor(ctx context.Context, timeout time.Duration, command string) (status runState, err error) {
	var result struct{ Status runState }
	err = g.execute(ctx, timeout, command, struct{}{}, &result)
	return result.Status, err
}

func dial(path string) (conn *net.UnixConn, err error) {
	err = atSocket(path, func(addr *net.UnixAddr) error {
		conn, err = net.DialUnix("unix", nil, addr)
		return err
	})
	return conn, err
}

// execute runs one QMP command on a connection of its own.
func (g *guest) execute(ctx context.Context, timeout time.Duration, command string, arguments, result any) error {
	return g.converse(ctx, timeout, func(q *qmp) error { return q.run(command, arguments, result) })
}

// qmp is a connection to QEMU's monitor, which serves one at a time.
type qmp struct {
	conn    *net.UnixConn
	replies *json.Decoder
	// failed is the first error of do.
	failed error
	// stirred says that an event has come since it was last cleared.
	stirred bool
	// ending is the state that an event has announced, if that is the guest's end.
	ending runState
}

// object is the arguments of a command.
type object = map[string]any

// converse fails if talk does, or any command that it gives to do.
func (g *guest) converse(ctx context.Context, timeout time.Duration, talk func(*qmp) error) error {
	return converseAt(ctx, g.monitorPath(), timeout, talk)
}

func converseAt(ctx context.Context, path string, timeout time.Duration, talk func(*qmp) error) error {
	conn, err := dial(path)
	if err != nil {
		return err
	}
	return converseOn(ctx, conn, timeout, talk)
}

func converseOn(ctx context.Context, conn *net.UnixConn, timeout time.Duration, talk func(*qmp) error) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	q := &qmp{conn: conn, replies: json.NewDecoder(io.LimitReader(conn, maxMonitorReply))}
	q.failed = conn.SetDeadline(time.Now().Add(timeout))
	q.do("qmp_capabilities", object{})
	err := talk(q)
	return cmp.Or(q.failed, err)
}

// do runs a command whose result does not matter. Once one has failed, no other command is run.
func (q *qmp) do(command string, arguments object, files ...*os.File) {
	q.failed = q.run(command, arguments, new(any), files...)
}

// give passes a file to QEMU under a name, and closes it.
func (q *qmp) give(name string, file *os.File) {
	defer file.Close()
	q.do("getfd", object{"fdname": name}, file)
}

type qmpMessage struct {
	ID     string
	Event  string
	Return json.RawMessage
	Error  *struct{ Desc string }
}

var endingEvents = map[string]runState{"SHUTDOWN": stateShutdown, "GUEST_PANICKED": statePanicked}

func (q *qmp) hear(m qmpMessage) { q.stirred, q.ending = true, cmp.Or(q.ending, endingEvents[m.Event]) }

func (q *qmp) run(command string, arguments, result any, files ...*os.File) error {
	request, err := json.Marshal(object{"execute": command, "id": command, "arguments": arguments})
	if err := cmp.Or(q.failed, err); err != nil {
		return err
	}
	var rights []byte
	for _, f := range files {
		rights = append(rights, unix.UnixRights(int(f.Fd()))...)
	}
	if _, _, err := q.conn.WriteMsgUnix(request, rights, nil); err != nil {
		return err
	}
	for {
		var reply qmpMessage
		switch err := q.replies.Decode(&reply); {
		case err != nil:
			return err
		case reply.ID != command: // It is the greeting, or an event.
			q.hear(reply)
		case reply.Error != nil:
			return fmt.Errorf("QEMU refused %s: %s", command, reply.Error.Desc)
		default:
			return json.Unmarshal(reply.Return, result)
		}
	}
}

// lookEvery is how long await keeps the monitor, and the guest's turn, from those who look after the guest.
const lookEvery = 100 * time.Millisecond

// asker holds one conversation with a certain QEMU.
type asker func(context.Context, func(*qmp) error) error

func (g *guest) await(ctx context.Context, reached func(*qmp) (bool, error)) error {
	return asker(g.talk).await(ctx, reached)
}

// await asks whether QEMU has reached a state after each of its events, and at least every lookEvery.
func (ask asker) await(ctx context.Context, reached func(*qmp) (bool, error)) (err error) {
	for done := false; !done && err == nil; {
		err = ask(ctx, func(q *qmp) (err error) {
			for end := time.Now().Add(lookEvery); ; {
				q.stirred = false
				done, err = reached(q)
				if done || err != nil || !q.awaitEvent(end) {
					return err
				}
			}
		})
	}
	return err
}

// awaitEvent reports whether there has been one in time. If not, the connection is of no more use.
func (q *qmp) awaitEvent(until time.Time) bool {
	if !time.Now().Before(until) {
		return false
	}
	late := time.AfterFunc(time.Until(until), func() { q.conn.Close() })
	var event qmpMessage
	if !q.stirred && q.replies.Decode(&event) == nil {
		q.hear(event)
	}
	return late.Stop() && q.stirred
}

// talk is converse as one step of the guest's life.
func (g *guest) talk(ctx context.Context, talk func(*qmp) error) error {
	return g.step(ctx, func() error { return g.converse(ctx, stallLimit, talk) })
}
