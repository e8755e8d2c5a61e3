package arrival_test

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/node/arrival"
)

func TestInputIsAsOldAsItLayUnread(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	sender, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := arrival.Listen(l).Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	conn, buffer := accepted.(*arrival.Conn), make([]byte, 8)
	const lay = 50 * time.Millisecond
	// The kernel begins to stamp a moment after its first socket asks.
	for deadline := time.Now().Add(10 * time.Second); ; {
		sent := time.Now()
		_, _ = sender.Write([]byte("a"))
		time.Sleep(lay)
		read := time.Now()
		if n, err := conn.Read(buffer); n != 1 || err != nil {
			t.Fatal(n, err)
		}
		age := conn.Age(read)
		if age > read.Sub(sent)+time.Millisecond || read.After(deadline) {
			t.Fatalf("input that lay for %v is %v old", read.Sub(sent), age)
		}
		if age >= lay/2 {
			break
		}
	}
	_ = conn.SetReadDeadline(time.Now())
	if _, err := conn.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("past its deadline a read gets %v", err)
	}
	_ = conn.SetReadDeadline(time.Time{})
	_ = sender.Close()
	if _, err := conn.Read(buffer); !errors.Is(err, io.EOF) {
		t.Errorf("at the end a read gets %v", err)
	}
}
