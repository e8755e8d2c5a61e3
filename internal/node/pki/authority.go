package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// validity is how far a certificate reaches from its issue, into the past as well as the future.
	// Leases assume nothing about the readings of clocks, so a controller's that is months off must cut no
	// one off either. The whole span stays under the 825 days that some browsers accept.
	validity = 365 * 24 * time.Hour
	// renewalAge is the age at which a certificate is replaced. It leaves eleven months for a host
	// that is switched off.
	renewalAge = 30 * 24 * time.Hour

	authorityYears = 30
)

// An Authority signs the cluster's certificates. Every controller holds it, so that any of them can
// enrol a host or renew a certificate.
type Authority struct {
	pair tls.Certificate
	pool *x509.CertPool
	now  func() time.Time
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	key, err := NewKey()
	if err != nil {
		return nil, err
	}
	now := time.Now()
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Palisade cluster " + rand.Text()[:8]},
		NotBefore:             now.Add(-validity),
		NotAfter:              now.AddDate(authorityYears, 0, 0),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	return LoadAuthority(certificatePEM(der), KeyPEM(key))
}

// LoadAuthority reads what CertificatePEM and KeyPEM wrote.
func LoadAuthority(certPEM, keyPEM []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("the cluster's authority: %w", err)
	}
	pool := x509.NewCertPool()
	pool.AddCert(pair.Leaf)
	return &Authority{pair: pair, pool: pool, now: time.Now}, nil
}

// CertificatePEM is the public half, which clients and hosts trust.
func (a *Authority) CertificatePEM() []byte { return certificatePEM(a.pair.Leaf.Raw) }

// KeyPEM is the secret half.
func (a *Authority) KeyPEM() []byte { return KeyPEM(a.pair.PrivateKey) }

// IssueHost certifies that key belongs to host, and returns the certificate in PEM.
// now is the time that the controllers agree on, since all of them will judge the certificate.
func (a *Authority) IssueHost(host id.Host, key crypto.PublicKey, now time.Time) ([]byte, error) {
	return a.issue(key, now, &x509.Certificate{
		Subject:     pkix.Name{CommonName: fmt.Sprint(host)},
		URIs:        identityURI(hostURI, uint32(host)),
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
}

// issueController makes a fresh key and its certificate. names are the DNS names and IP addresses by
// which API clients know the controller.
func (a *Authority) issueController(c Controller, names []string) (*tls.Certificate, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: fmt.Sprintf("controller %x", c.ID)},
		URIs:        identityURI(controllerURI, uint64(c.Cluster), c.ID),
		DNSNames:    []string{controllerName},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	for _, name := range names {
		if ip := net.ParseIP(name); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	key, err := NewKey()
	if err != nil {
		return nil, err
	}
	certPEM, err := a.issue(key.Public(), a.now(), template)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(certPEM, KeyPEM(key))
	return &pair, err
}

func (a *Authority) issue(key crypto.PublicKey, now time.Time, template *x509.Certificate) ([]byte, error) {
	template.NotBefore, template.NotAfter = now.Add(-validity), now.Add(validity)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	der, err := x509.CreateCertificate(rand.Reader, template, a.pair.Leaf, key, a.pair.PrivateKey)
	if err != nil {
		return nil, err
	}
	return certificatePEM(der), nil
}

func due(cert *tls.Certificate, now time.Time) bool {
	return cert.Leaf.NotAfter.Sub(now) < validity-renewalAge
}

// NewKey makes a private key. It is ECDSA because browsers refuse Ed25519.
func NewKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// KeyPEM encodes a key that this package has made or read.
func KeyPEM(key crypto.PrivateKey) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		panic(err) // only for a kind of key that this package neither makes nor reads
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}

// ParseKey reads what KeyPEM wrote.
func ParseKey(keyPEM []byte) (crypto.Signer, error) {
	if block, _ := pem.Decode(keyPEM); block != nil {
		key, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // nil on failure
		if signer, ok := key.(crypto.Signer); ok {
			return signer, nil
		}
	}
	return nil, errors.New("not a private key in PEM")
}

func certificatePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// NewRequest returns a certificate request, in PEM, that proves possession of key.
func NewRequest(key crypto.Signer) ([]byte, error) {
	der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: der}), err
}

// RequestedKey checks a certificate request and returns its key. All else in it is ignored: the
// authority alone chooses what a certificate says.
func RequestedKey(requestPEM []byte) (crypto.PublicKey, error) {
	block, _ := pem.Decode(requestPEM)
	if block == nil {
		return nil, errors.New("not a certificate request in PEM")
	}
	request, err := x509.ParseCertificateRequest(block.Bytes)
	if err != nil {
		return nil, err
	}
	if key, ok := request.PublicKey.(*ecdsa.PublicKey); !ok || key.Curve != elliptic.P256() {
		return nil, errors.New("the key must be ECDSA on P-256")
	}
	return request.PublicKey, request.CheckSignature()
}
