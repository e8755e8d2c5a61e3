package process

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// linkBacklog is the packets that wait for a VM that does not read. More are
// lost, so that a frozen VM cannot hold up its host's tunnel.
const linkBacklog = 4096

// machine is one boot of a VM.
type machine struct {
	cmd     *exec.Cmd
	control *rpc.Client
	console console
	ended   chan struct{} // closed once the process is gone and its port unplugged
}

func boot(ctx context.Context, cfg Config, spec vm.Spec) (*machine, error) {
	link, guestLink, err := socketPair(unix.SOCK_SEQPACKET)
	if err != nil {
		return nil, err
	}
	defer guestLink.Close()
	control, guestControl, err := socketPair(unix.SOCK_STREAM)
	if err != nil {
		link.Close()
		return nil, err
	}
	defer guestControl.Close()

	m := &machine{cmd: exec.Command(cfg.Command[0], cfg.Command[1:]...), control: rpc.NewClient(control), ended: make(chan struct{})}
	m.cmd.ExtraFiles = []*os.File{guestLink, guestControl}
	m.cmd.Env = []string{"GOMAXPROCS=1"}
	m.cmd.Stdout, m.cmd.Stderr = &m.console, &m.console
	if err := m.cmd.Start(); err != nil {
		link.Close()
		m.control.Close()
		return nil, err
	}
	// With these copies closed, the process's end shows as the end of both connections.
	guestLink.Close()
	guestControl.Close()
	inbound := make(chan []byte, linkBacklog)
	port := cfg.Plug(spec, func(b []byte) {
		select {
		case inbound <- bytes.Clone(b):
		default:
		}
	})
	go m.serve(port, link, inbound)
	if err := m.call(ctx, "Guest.Boot", spec.Addr, &struct{}{}); err != nil {
		m.kill()
		return nil, fmt.Errorf("the VM's process did not come up: %w: %q", err, m.console.bytes())
	}
	return m, nil
}

// serve carries packets between the process and its port until the process ends.
func (m *machine) serve(port Port, link net.Conn, inbound <-chan []byte) {
	var wg sync.WaitGroup
	gone := make(chan struct{})
	wg.Go(func() { _ = readPackets(link, port.Send) })
	wg.Go(func() {
		for {
			select {
			case b := <-inbound:
				_, _ = link.Write(b)
			case <-gone:
				return
			}
		}
	})
	_ = m.cmd.Wait() // the cause stays in cmd.ProcessState
	port.Close()
	link.Close()
	m.control.Close()
	close(gone)
	wg.Wait()
	close(m.ended)
}

func (m *machine) call(ctx context.Context, method string, args, reply any) error {
	// Go itself blocks while a frozen process does not read.
	done := make(chan *rpc.Call, 1)
	go m.control.Go(method, args, reply, done)
	select {
	case call := <-done:
		return call.Error
	case <-ctx.Done():
		return ctx.Err()
	}
}

// kill is the only way to stop: the process has nothing to save.
func (m *machine) kill() {
	_ = m.cmd.Process.Kill() // fails only if it has ended already
	<-m.ended
}

func (m *machine) running() bool {
	select {
	case <-m.ended:
		return false
	default:
		return true
	}
}

func socketPair(kind int) (net.Conn, *os.File, error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, kind|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	conn, err := connFrom(uintptr(fds[0]))
	theirs := os.NewFile(uintptr(fds[1]), "")
	if err != nil {
		theirs.Close()
		return nil, nil, err
	}
	return conn, theirs, nil
}

// console keeps the last vm.MaxConsole bytes that a process wrote.
type console struct {
	mu   sync.Mutex
	tail []byte
}

func (c *console) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tail = append(c.tail, b...)
	c.tail = c.tail[max(0, len(c.tail)-vm.MaxConsole):]
	return len(b), nil
}

func (c *console) bytes() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return bytes.Clone(c.tail)
}
