package coalesce_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-cloud/palisade/internal/node/coalesce"
)

func withPipe(t *testing.T, test func(t *testing.T, conn, peer net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		near, peer := net.Pipe()
		conn := &coalesce.Conn{Conn: near}
		defer conn.Close()
		test(t, conn, peer)
	})
}

func TestWritesOfEverySizeArriveInOrder(t *testing.T) {
	near, peer := net.Pipe()
	conn, random := &coalesce.Conn{Conn: near}, rand.NewChaCha8([32]byte{})
	sent := make([]byte, 1<<20)
	_, _ = random.Read(sent)
	go func() {
		for rest := sent; len(rest) > 0; {
			n, _ := conn.Write(rest[:min(len(rest), 1+int(random.Uint64()%(1<<(random.Uint64()%15))))])
			rest = rest[n:]
		}
	}()
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(peer, got); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("other bytes arrived: %v", err)
	}
}

func TestCloseSendsWhatWaitsThoughTheDeadlineHasPassed(t *testing.T) {
	withPipe(t, func(t *testing.T, conn, peer net.Conn) {
		_ = conn.SetWriteDeadline(time.Now())
		_, _ = conn.Write([]byte("last words"))
		synctest.Wait()
		go conn.Close()
		if got, _ := io.ReadAll(peer); string(got) != "last words" {
			t.Errorf("%q arrived", got)
		}
	})
}

func TestAPeerThatReadsNothingFailsTheNextWrite(t *testing.T) {
	withPipe(t, func(t *testing.T, conn, _ net.Conn) {
		_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
		_, _ = conn.Write([]byte("first"))
		time.Sleep(2 * time.Second)
		if _, err := conn.Write([]byte("second")); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the write returned %v", err)
		}
	})
}

func TestAPeerThatReadsNothingCannotHoldUpClose(t *testing.T) {
	near, _ := net.Pipe()
	conn := &coalesce.Conn{Conn: near}
	_, _ = conn.Write([]byte("unread"))
	_ = conn.Close()
	if _, err := conn.Write([]byte("late")); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a write after Close returned %v", err)
	}
}

// TLS ends its writing so, and net/http then gives the client half a second to read a refusal before it resets the connection.
func TestADeadlineThatEndsTheWritingLetsEarlierWritesGo(t *testing.T) {
	for range 100 {
		withPipe(t, func(t *testing.T, conn, peer net.Conn) {
			var got []byte
			go func() { got, _ = io.ReadAll(io.LimitReader(peer, 7)) }()
			_, _ = conn.Write([]byte("refusal"))
			_ = conn.SetWriteDeadline(time.Now())
			if synctest.Wait(); string(got) != "refusal" {
				t.Fatalf("%q arrived before Close", got)
			}
			if _, err := conn.Write(make([]byte, 1<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Fatalf("a later write returned %v", err)
			}
		})
	}
}
