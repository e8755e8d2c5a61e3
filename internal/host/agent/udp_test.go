package agent

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func listen(t *testing.T) *UDP {
	t.Helper()
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return NewUDP(conn)
}

// Bursts of every length, so that some end with a full batch, and some come while a batch is being handled.
func TestUDPLeavesNoDatagramWaiting(t *testing.T) {
	sender, receiver := listen(t), listen(t)
	ctx, stop := context.WithCancel(t.Context())
	got, served := make(chan []byte), make(chan struct{})
	go func() {
		defer close(served)
		receiver.Serve(ctx, func(from netip.AddrPort, b []byte) {
			if from != sender.Addr() {
				t.Errorf("from %v, want %v", from, sender.Addr())
			}
			got <- bytes.Clone(b)
		})
	}()
	for burst := range 24 {
		want := [][]byte{bytes.Repeat([]byte{1}, wire.MaxDatagram)}
		for i := range burst {
			want = append(want, bytes.Repeat([]byte{byte(burst)}, i))
		}
		for _, b := range want {
			sender.Send(receiver.Addr(), b)
		}
		for i := range want {
			select {
			case b := <-got:
				if len(b) != wire.MaxDatagram && !bytes.Equal(b, want[1+len(b)]) {
					t.Fatalf("burst %d: got %v", burst, b)
				}
			case <-time.After(time.Minute):
				t.Fatalf("burst %d: datagram %d never came", burst, i)
			}
		}
	}
	stop()
	<-served
}
