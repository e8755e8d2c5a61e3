package userspace_test

import (
	"net"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
)

func TestABurstWaitsInTheSocketWhileTheFilterIsHeldUp(t *testing.T) {
	const burst = 5000
	text, _ := os.ReadFile("/proc/sys/net/core/rmem_max")
	if limit, _ := strconv.Atoi(strings.TrimSpace(string(text))); limit < 4<<20 {
		t.Skip("net.core.rmem_max is under 4 MiB")
	}
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	resume, judged := make(chan struct{}), make(chan struct{}, burst)
	f := userspace.Serve(conn, userspace.Config{Observe: func(userspace.Drop) {
		<-resume
		judged <- struct{}{}
	}})
	defer f.Close()
	for range burst {
		if _, err := conn.WriteTo(make([]byte, 100), conn.LocalAddr()); err != nil {
			t.Error(err)
		}
	}
	close(resume)
	for n := range burst {
		select {
		case <-judged:
		case <-time.After(10 * time.Second):
			t.Fatalf("only %d of %d packets reached the filter", n, burst)
		}
	}
}
