package pki

import (
	"crypto/sha256"
	"crypto/tls"
	"errors"
)

// DiskServerTLS is for the listener on which a host serves its disks. It completes a handshake with any host or controller,
// so each request must ask which of them it has, and whether the log allows that one.
func (h *HostCredentials) DiskServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Time: h.issued, SessionTicketsDisabled: true,
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: h.pool,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return h.cert.Load(), nil },
	}
}

// DiskClientTLS is for dialling the host whose key has a fingerprint.
func (h *HostCredentials) DiskClientTLS(key [32]byte) *tls.Config {
	return pinnedTLS(key, func() (*tls.Certificate, error) { return h.cert.Load(), nil })
}

// DiskClientTLS is for dialling the host whose key has a fingerprint.
func (c *ControllerCredentials) DiskClientTLS(key [32]byte) *tls.Config {
	return pinnedTLS(key, c.certificate)
}

// pinnedTLS trusts one key, which the log has named. That says more than a certificate, which a revoked host still has,
// and it needs no certificate that could also let a host pass for a controller.
func pinnedTLS(key [32]byte, own func() (*tls.Certificate, error)) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, InsecureSkipVerify: true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return own() },
		VerifyConnection: func(conn tls.ConnectionState) error {
			if sha256.Sum256(conn.PeerCertificates[0].RawSubjectPublicKeyInfo) != key {
				return errors.New("another machine answers at the host's address")
			}
			return nil
		},
	}
}
