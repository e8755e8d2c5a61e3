package agent

import (
	"net"
	"testing"
	"time"
)

func TestABacklogIsWhatHasComeAndIsNotYetHandled(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	raw, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	controller, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer controller.Close()
	var b backlog
	conn, err := b.watch(raw)
	if err != nil {
		t.Fatal(err)
	}
	becomes := func(want bool, when string) {
		t.Helper()
		for end := time.Now().Add(time.Minute); b.waits() != want; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("%s, the connection waits for the agent: %v", when, !want)
			}
		}
	}
	becomes(true, "before the handshake has begun")

	read := make(chan error)
	go func() { _, err := conn.Read(make([]byte, 1)); read <- err }()
	becomes(false, "while the controller is silent")
	if _, err := controller.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	if err := <-read; err != nil {
		t.Fatal(err)
	}
	becomes(true, "with a message read and not handled")
	b.idle.Store(true)
	becomes(false, "with that handled")
	if _, err := controller.Write([]byte{2}); err != nil {
		t.Fatal(err)
	}
	becomes(true, "with a message in the socket")
}
