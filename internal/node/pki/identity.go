// Package pki is the cluster's certificate authority and the TLS settings of its three kinds of link:
// client to API, host to controller, and controller to controller.
//
// A certificate names one role and one id. Only a controller's may serve, and every reader of an
// identity asks for a role, so a host's certificate can never pass as a controller's.
package pki

import (
	"crypto"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	hostURI       = "palisade://host/%d"
	controllerURI = "palisade://controller/%d/%d"

	// controllerName is what hosts and peers ask a server to prove, whatever address they reach it
	// by. It is in every controller's certificate and can never be registered in the DNS.
	controllerName = "controller.palisade.invalid"
)

// A Cluster is one set of controllers that share a log. A restore keeps the authority, so that hosts
// need not enrol again, but draws a new Cluster, so that the old controllers are nobody's peers.
type Cluster uint64

func (c Cluster) String() string { return fmt.Sprintf("%016x", uint64(c)) }

// Controller is the identity in a controller's certificate.
type Controller struct {
	Cluster Cluster
	ID      uint64
}

// Fingerprint identifies a public key. It outlives renewals, which keep the key.
func Fingerprint(key crypto.PublicKey) ([32]byte, error) {
	der, err := x509.MarshalPKIXPublicKey(key)
	return sha256.Sum256(der), err
}

// PeerHost returns the host at the other end of a connection and the fingerprint of its key. A valid
// certificate says only that the host was once enrolled: the caller must ask the replicated state
// whether it still admits that key.
func PeerHost(conn tls.ConnectionState) (id.Host, [32]byte, error) {
	var host uint32
	cert, err := scanPeer(conn, "host", hostURI, &host)
	if err != nil {
		return 0, [32]byte{}, err
	}
	return id.Host(host), sha256.Sum256(cert.RawSubjectPublicKeyInfo), nil
}

// PeerController returns the controller at the other end of a connection.
func PeerController(conn tls.ConnectionState) (Controller, error) {
	var c Controller
	_, err := scanPeer(conn, "controller", controllerURI, &c.Cluster, &c.ID)
	return c, err
}

func scanPeer(conn tls.ConnectionState, role, format string, into ...any) (*x509.Certificate, error) {
	if len(conn.VerifiedChains) == 0 {
		return nil, errors.New("the peer showed no certificate of this cluster")
	}
	cert := conn.VerifiedChains[0][0]
	if len(cert.URIs) == 1 {
		if _, err := fmt.Sscanf(cert.URIs[0].String(), format, into...); err == nil {
			return cert, nil
		}
	}
	return nil, fmt.Errorf("the certificate of %q is not a %s's", cert.Subject.CommonName, role)
}

func identityURI(format string, ids ...any) []*url.URL {
	u, err := url.Parse(fmt.Sprintf(format, ids...))
	if err != nil {
		panic(err) // the formats are constants and the ids are numbers
	}
	return []*url.URL{u}
}
