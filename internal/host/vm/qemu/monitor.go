package qemu

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"time"
)

const (
	monitorTimeout = 5 * time.Second
	startTimeout   = time.Minute
	// maxMonitorReply bounds what is read from a QEMU that its guest may have taken over.
	maxMonitorReply = 1 << 20
)

// atMonitor calls use with an address of the guest's QMP socket. It goes through
// a descriptor of the folder, because a socket's path has room for only 107 bytes.
func (g *guest) atMonitor(use func(*net.UnixAddr) error) error {
	dir, err := os.Open(g.folder())
	if err != nil {
		return err
	}
	defer dir.Close()
	return use(&net.UnixAddr{Net: "unix", Name: fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), monitorFile)})
}

// listenMonitor makes the socket on which QEMU will accept.
func (g *guest) listenMonitor() (f *os.File, err error) {
	if err := os.Remove(g.path(monitorFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	err = g.atMonitor(func(addr *net.UnixAddr) error {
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
func (g *guest) monitor(ctx context.Context, timeout time.Duration, command string) (status string, err error) {
	var result struct{ Status string }
	err = g.execute(ctx, timeout, command, struct{}{}, &result)
	return result.Status, err
}

// execute runs one QMP command on a connection of its own.
func (g *guest) execute(ctx context.Context, timeout time.Duration, command string, arguments, result any) error {
	request, err := json.Marshal(map[string]any{"execute": command, "id": command, "arguments": arguments})
	if err != nil {
		return err
	}
	return g.atMonitor(func(addr *net.UnixAddr) error {
		conn, err := net.DialUnix("unix", nil, addr)
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		if err := conn.SetDeadline(time.Now().Add(timeout)); err != nil {
			return err
		}
		if _, err := fmt.Fprintf(conn, `{"execute":"qmp_capabilities"}%s`, request); err != nil {
			return err
		}
		for replies := json.NewDecoder(io.LimitReader(conn, maxMonitorReply)); ; {
			var reply struct {
				ID     string
				Return json.RawMessage
				Error  *struct{ Desc string }
			}
			switch err := replies.Decode(&reply); {
			case err != nil:
				return err
			case reply.ID != command: // the greeting, or an event
			case reply.Error != nil:
				return fmt.Errorf("QEMU refused %s: %s", command, reply.Error.Desc)
			default:
				return json.Unmarshal(reply.Return, result)
			}
		}
	})
}
