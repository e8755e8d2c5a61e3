package poller_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/node/poller"
)

// polled is the near end of a connection, and all that has been read from it.
type polled struct {
	*poller.Conn
	poller *poller.Poller
	read   []byte
	err    error
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func connect(t *testing.T) (near *polled, far net.Conn) {
	t.Helper()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	far = must(net.Dial("tcp", listener.Addr().String()))
	near = &polled{Conn: &poller.Conn{TCPConn: must(listener.Accept()).(*net.TCPConn)}, poller: must(poller.New())}
	t.Cleanup(func() {
		_, _ = far.Close(), near.Close()
		near.poller.Close()
	})
	if err := near.poller.Add(near.Conn, func() {
		b, err := io.ReadAll(near)
		if near.read = append(near.read, b...); err == nil {
			near.err = io.EOF
		} else if !errors.Is(err, poller.ErrDrained) {
			near.err = err
		}
	}); err != nil {
		t.Fatal(err)
	}
	return near, far
}

func (p *polled) waitUntil(t *testing.T, done func() bool) {
	t.Helper()
	for !done() {
		if err := p.poller.Wait(time.Hour); err != nil {
			t.Fatal(err)
		}
	}
}

func TestWritesNeverBlockAndArriveInOrder(t *testing.T) {
	near, far := connect(t)
	sent := make([]byte, 32<<20) // more than the sockets hold
	must(rand.NewChaCha8([32]byte{1}).Read(sent))
	must(near.Write(sent[:len(sent)-5]))
	must(near.Write(sent[len(sent)-5:]))

	got := make(chan []byte, 1)
	go func() {
		got <- must(io.ReadAll(io.LimitReader(far, int64(len(sent)))))
		_ = far.Close()
	}()
	near.waitUntil(t, func() bool { return near.err != nil })
	if !bytes.Equal(<-got, sent) {
		t.Error("other bytes arrived than were sent")
	}
}

func TestAllIsReadAndThenTheEnd(t *testing.T) {
	near, far := connect(t)
	sent := bytes.Repeat([]byte("0123456789"), 100_000)
	go func() {
		_, _ = far.Write(sent)
		_ = far.Close()
	}()
	near.waitUntil(t, func() bool { return near.err != nil })
	if !bytes.Equal(near.read, sent) || !errors.Is(near.err, io.EOF) {
		t.Errorf("read %d of %d bytes, then %v", len(near.read), len(sent), near.err)
	}
}

func TestAClosedConnectionEndsAtBothSides(t *testing.T) {
	near, far := connect(t)
	if err := near.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := near.Write([]byte{1}); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a write gave %v", err)
	}
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the far end read %v", err)
	}
}

func TestAWakeIsNotLost(t *testing.T) {
	near, _ := connect(t)
	near.poller.Wake()
	if err := near.poller.Wait(time.Hour); err != nil || near.read != nil {
		t.Errorf("woke with %v, having read %q", err, near.read)
	}
}
