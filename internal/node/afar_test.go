package node

import (
	"net"
	"testing"

	"golang.org/x/net/ipv4"
)

func TestAHostsCallsPassAShieldFromAnyDistance(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := new(Host).Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if ttl, err := ipv4.NewConn(conn).TTL(); ttl != 255 {
		t.Errorf("it calls with a TTL of %d: %v", ttl, err)
	}
}
