package client_test

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

func TestAnUntrustedEndpointIsPassedOver(t *testing.T) {
	server := httptest.NewTLSServer(enforced)
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	stranger := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the stranger got a request") }))
	stranger.StartTLS()
	defer stranger.Close()
	stranger.TLS.Certificates[0].Certificate = [][]byte{forged(server.Certificate().Raw)}

	c, err := client.New(client.Config{Endpoints: []string{stranger.URL, server.URL}, TLS: &tls.Config{RootCAs: roots}})
	if err != nil {
		t.Fatal(err)
	}
	for range 4 {
		if _, err := c.Tenant(client.Self).DeleteVM(t.Context(), "a"); err != nil {
			t.Fatal(err)
		}
	}
}

// forged spoils a certificate's signature.
func forged(certificate []byte) []byte {
	last := len(certificate) - 1
	return append(certificate[:last:last], ^certificate[last])
}
