package home

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
)

// socketFile is where a running controller answers whoever may enter its folder.
const socketFile = "local.sock"

// ListenLocally opens the folder's socket. Closing the listener removes it.
func (c *Controller) ListenLocally(ctx context.Context) (net.Listener, error) {
	path := c.Path(socketFile)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) { // a crash leaves it behind
		return nil, err
	}
	listener, err := atSocket(filepath.Dir(path), func(addr string) (net.Listener, error) { return new(net.ListenConfig).Listen(ctx, "unix", addr) })
	if err != nil {
		return nil, err
	}
	listener.(*net.UnixListener).SetUnlinkOnClose(false)
	local := localListener{listener, path}
	if err := os.Chmod(path, 0o600); err != nil { // the operator may have made the folder, with any mode
		return nil, errors.Join(err, local.Close())
	}
	return local, nil
}

type localListener struct {
	net.Listener
	path string
}

func (l localListener) Close() error { return errors.Join(os.Remove(l.path), l.Listener.Close()) }

// DialLocally connects to the controller that runs on a folder.
func DialLocally(ctx context.Context, dir string) (net.Conn, error) {
	conn, err := atSocket(dir, func(addr string) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "unix", addr) })
	if err != nil {
		return nil, fmt.Errorf("no controller answers on %s (it must be running, and you must own its folder): %w", filepath.Join(dir, socketFile), err)
	}
	return conn, nil
}

// atSocket names the socket through a descriptor of its folder, since a socket's address holds only 107 bytes.
func atSocket[T any](dir string, use func(addr string) (T, error)) (T, error) {
	folder, err := os.Open(dir)
	if err != nil {
		return *new(T), err
	}
	defer folder.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", folder.Fd(), socketFile))
}
