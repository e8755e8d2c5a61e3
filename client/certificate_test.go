package client

import (
	"crypto/tls"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
)

func TestEveryKindOfConnectionAsksForTheClustersAuthority(t *testing.T) {
	var asked atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }))
	server.EnableHTTP2, server.TLS = true, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, ClusterAuthorityProtocol) {
			asked.Add(1)
		}
		return nil, nil
	}}
	server.StartTLS()
	defer server.Close()
	trust, err := ClusterTLS(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	if err != nil {
		t.Fatal(err)
	}
	c, err := New(Config{Endpoints: []string{server.URL}, TLS: trust})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	// The server refuses the WebSocket, which by then has made a connection of its own.
	if _, err := c.Tenant(Self).OpenConsole(t.Context(), "web", ConsoleOptions{}); asked.Load() != 2 {
		t.Fatalf("%d handshakes of 2 asked; the call ended with %v", asked.Load(), err)
	}
}
