package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// ControllerCredentials are a controller's side of every link. Its key and certificate live only in
// memory: it holds the authority, so it makes them at start and again whenever they are due.
type ControllerCredentials struct {
	authority *Authority
	self      Controller
	names     []string

	mu   sync.Mutex
	cert *tls.Certificate
	// widened has the names of the operator's certificate too, and serves only the API.
	widened *ControllerCredentials
}

// Credentials returns the credentials of a controller that API clients know by the given DNS names or
// IP addresses.
func (a *Authority) Credentials(self Controller, names []string) (*ControllerCredentials, error) {
	c := &ControllerCredentials{authority: a, self: self, names: names}
	_, err := c.certificate()
	return c, err
}

func (c *ControllerCredentials) certificate() (*tls.Certificate, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// One made while the clock was far ahead is replaced as soon as the clock is put right.
	if now := c.authority.now(); c.cert == nil || due(c.cert, now) || now.Before(c.cert.Leaf.NotBefore) {
		cert, err := c.authority.issueController(c.self, c.names)
		if err != nil {
			return nil, err
		}
		c.cert = cert
	}
	return c.cert, nil
}

// KnownAs returns the same controller's credentials for clients that have other names for it, and must not learn its own.
func (c *ControllerCredentials) KnownAs(names ...string) *ControllerCredentials {
	return &ControllerCredentials{authority: c.authority, self: c.self, names: names}
}

// alsoFor returns credentials that cover further names.
func (c *ControllerCredentials) alsoFor(more []string) *ControllerCredentials {
	c.mu.Lock()
	defer c.mu.Unlock()
	if names := slices.Concat(c.names, more); c.widened == nil || !slices.Equal(names, c.widened.names) {
		c.widened = &ControllerCredentials{authority: c.authority, self: c.self, names: names}
	}
	return c.widened
}

// APITLS is for the API's listener. Clients prove themselves by token, not by certificate.
// public returns the operator's certificate, or nil. A client that calls by one of its names gets it, unless it asks for the cluster's.
func (c *ControllerCredentials) APITLS(public func() (*tls.Certificate, error)) *tls.Config {
	config := c.serverTLS()
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		switch cert, err := public(); {
		case err != nil:
			return nil, err
		case cert == nil:
			return c.certificate()
		case c.isCalledBy(cert.Leaf, hello) && !slices.Contains(hello.SupportedProtos, client.ClusterAuthorityProtocol):
			return cert, nil
		default:
			return c.alsoFor(NamesIn(cert.Leaf)).certificate()
		}
	}
	return config
}

// isCalledBy reports whether a client has called by one of a certificate's names. One that calls by an address does not say which.
func (c *ControllerCredentials) isCalledBy(cert *x509.Certificate, hello *tls.ClientHelloInfo) bool {
	if hello.ServerName != "" {
		return cert.VerifyHostname(hello.ServerName) == nil
	}
	return slices.ContainsFunc(cert.IPAddresses, func(ip net.IP) bool { return slices.Contains(c.names, ip.String()) })
}

func (c *ControllerCredentials) serverTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		Time:           c.authority.now,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate() },
	}
}

func (c *ControllerCredentials) mutualTLS(verify func(tls.ConnectionState) error) *tls.Config {
	config := c.serverTLS()
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, c.authority.pool
	config.SessionTicketsDisabled = true
	config.VerifyConnection = verify
	return config
}

// HostsTLS is for the hosts' listener, and completes a handshake only with a host.
func (c *ControllerCredentials) HostsTLS() *tls.Config {
	config := c.mutualTLS(func(conn tls.ConnectionState) error {
		_, _, err := PeerHost(conn)
		return err
	})
	config.NextProtos = []string{RenewalProtocol, wire.GatewayProtocol}
	return config
}

// PeerTLS is for both ends of a link between controllers, and completes a handshake only with a
// controller of the same cluster.
func (c *ControllerCredentials) PeerTLS() *tls.Config {
	config := c.mutualTLS(func(conn tls.ConnectionState) error {
		peer, err := PeerController(conn)
		if err == nil && peer.Cluster != c.self.Cluster {
			return errors.New("the peer is a controller from the other side of a restore")
		}
		return err
	})
	config.RootCAs, config.ServerName = c.authority.pool, controllerName
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate() }
	return config
}

// Renew answers a connection that has chosen RenewalProtocol with a new certificate for the same host and key. The caller has
// checked that the host is still admitted, and closes the connection.
func (a *Authority) Renew(conn *tls.Conn, now time.Time) error {
	host, _, err := PeerHost(conn.ConnectionState())
	if err != nil {
		return err
	}
	cert, err := a.IssueHost(host, conn.ConnectionState().PeerCertificates[0].PublicKey, now)
	if err != nil {
		return fmt.Errorf("renewing the certificate of %v: %w", host, err)
	}
	if err := conn.SetDeadline(time.Now().Add(renewalTimeout)); err != nil {
		return err
	}
	_, err = conn.Write(cert)
	return err
}
