package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"
)

const (
	// RenewalProtocol is offered in the handshake on the hosts' port. The handshake is the whole
	// request, as it proves who asks and for which key. The answer is one certificate in PEM.
	RenewalProtocol = "palisade-renew/1"
	renewalTimeout  = 10 * time.Second
	maxCertificate  = 8 << 10
)

// HostCredentials are a host's side of its links to controllers.
type HostCredentials struct {
	pool   *x509.CertPool
	keyPEM []byte
	cert   atomic.Pointer[tls.Certificate]
	now    func() time.Time
}

// LoadHost puts a host's credentials together from their three parts, in PEM.
func LoadHost(authorityPEM, certPEM, keyPEM []byte) (*HostCredentials, error) {
	h := &HostCredentials{pool: x509.NewCertPool(), keyPEM: keyPEM, now: time.Now}
	if !h.pool.AppendCertsFromPEM(authorityPEM) {
		return nil, errors.New("the cluster's authority is not a certificate in PEM")
	}
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("the host's certificate: %w", err)
	}
	h.cert.Store(&pair)
	return h, nil
}

// TLS is for dialling controllers. Each handshake uses the newest certificate.
//
// A host's clock may say anything, so a controller's certificate is judged at the time when the host's own was issued.
// That is within its reach for as long as the controller would take the host's.
func (h *HostCredentials) TLS() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		Time:                 h.issued,
		RootCAs:              h.pool,
		ServerName:           controllerName,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return h.cert.Load(), nil },
	}
}

func (h *HostCredentials) issued() time.Time { return h.cert.Load().Leaf.NotAfter.Add(-validity) }

// Expires is when controllers stop taking the certificate, unless it is renewed.
func (h *HostCredentials) Expires() time.Time { return h.cert.Load().Leaf.NotAfter }

// Explain names the host's certificate in the error of a connection that failed because that has expired.
// TLS would blame the time of day, since a controller's certificate that is over a year newer seems not to be valid yet.
func (h *HostCredentials) Explain(err error) error {
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	alert, isAlert := errors.AsType[*net.OpError](err)
	if isInvalid && invalid.Reason == x509.Expired && invalid.Cert.NotBefore.After(h.issued()) ||
		isAlert && alert.Err.Error() == "tls: expired certificate" { // the type of an alert is not exported
		return fmt.Errorf("by the controller's clock this host's certificate is out of date (it is valid until %s): "+
			"revoke the host and enrol it again, or mend that clock", h.Expires().Format(time.DateOnly))
	}
	return err
}

// Due reports whether the certificate is old enough to renew, or the clock too far behind to tell.
func (h *HostCredentials) Due() bool { return h.now().Sub(h.issued()).Abs() > renewalAge }

// Renew fetches a new certificate over raw, a fresh connection to a controller's hosts' port, which it
// closes. It uses the certificate once save has stored it.
func (h *HostCredentials) Renew(raw net.Conn, save func(certPEM []byte) error) error {
	config := h.TLS()
	config.NextProtos = []string{RenewalProtocol}
	conn := tls.Client(raw, config)
	defer conn.Close()
	if err := conn.SetDeadline(time.Now().Add(renewalTimeout)); err != nil {
		return err
	}
	certPEM, err := io.ReadAll(io.LimitReader(conn, maxCertificate))
	if err != nil {
		return h.Explain(err)
	}
	pair, err := tls.X509KeyPair(certPEM, h.keyPEM)
	if err != nil {
		return fmt.Errorf("the controller gave no certificate; this host may have been revoked: %w", err)
	}
	if ends := pair.Leaf.NotAfter; ends.Before(h.Expires()) {
		return fmt.Errorf("the new certificate would end on %s, sooner than the present one, which is kept: the controllers' clocks are slow, or were fast", ends.Format(time.DateOnly))
	}
	if err := save(certPEM); err != nil {
		return err
	}
	h.cert.Store(&pair)
	return nil
}
