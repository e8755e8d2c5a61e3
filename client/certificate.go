package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"time"
)

// ClusterAuthorityProtocol is offered in a TLS handshake, and never chosen. It asks a controller for
// a certificate from the cluster's own authority, also for a name that the operator's certificate covers.
const ClusterAuthorityProtocol = "palisade-authority/1"

// ClusterTLS returns the Config.TLS that trusts a cluster's own authority and no other. A config file has that as "ca".
func ClusterTLS(authorityPEM []byte) (*tls.Config, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authorityPEM) {
		return nil, errors.New("the cluster's authority is not a certificate in PEM")
	}
	return &tls.Config{RootCAs: roots, NextProtos: []string{"http/1.1", ClusterAuthorityProtocol}}, nil
}

// APICertificateSpec is the operator's own certificate for the API.
type APICertificateSpec struct {
	Chain string `json:"chain" doc:"In PEM: the server's certificate and its issuers, in any order. It needs its root too, unless that is a public authority."`
	Key   string `json:"key" doc:"The private key in PEM, with no passphrase. It is never shown again."`
}

// APICertificate is what can be read of that certificate.
type APICertificate struct {
	Names   []string  `json:"names" doc:"Clients that call the API by one of these get the certificate."`
	Issuer  string    `json:"issuer"`
	SHA256  string    `json:"sha256" doc:"The fingerprint of the server's certificate."`
	Expires time.Time `json:"expires" doc:"When the first certificate of the chain ends."`
}

const apiCertificatePath = "/v1/api-certificate"

// APICertificate reads the one that is set, or fails with CodeNotFound. Operators only.
func (c *Client) APICertificate(ctx context.Context) (*APICertificate, error) {
	return get[APICertificate](ctx, c, apiCertificatePath)
}

// SetAPICertificate has every controller show a certificate to new connections, with no restart. Operators only.
func (c *Client) SetAPICertificate(ctx context.Context, spec APICertificateSpec) (*APICertificate, error) {
	return fetch[APICertificate](ctx, c, call{method: http.MethodPut, path: apiCertificatePath, in: spec})
}

// RemoveAPICertificate leaves the API with only the cluster's own authority. Operators only.
func (c *Client) RemoveAPICertificate(ctx context.Context) error {
	return c.do(ctx, call{method: http.MethodDelete, path: apiCertificatePath})
}
