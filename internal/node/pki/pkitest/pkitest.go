// Package pkitest makes certificates as an authority outside the cluster would.
package pkitest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"time"
)

// A Certificate has its key.
type Certificate struct {
	*x509.Certificate
	Key crypto.Signer
}

// An Edit changes a certificate, or its key, before it is signed.
type Edit func(*Certificate)

// Root returns an authority that has signed itself.
func Root() *Certificate { return (*Certificate)(nil).Authority("Example Root") }

// Authority returns one that c has signed.
func (c *Certificate) Authority(name string, edits ...Edit) *Certificate {
	return c.issue(&x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}, edits)
}

// Server returns a server's certificate, which lasts from yesterday for 90 days.
func (c *Certificate) Server(name string, edits ...Edit) *Certificate {
	return c.issue(&x509.Certificate{Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}, edits)
}

// Valid has a certificate last between two times, which count from now.
func Valid(from, to time.Duration) Edit {
	return func(c *Certificate) { c.NotBefore, c.NotAfter = time.Now().Add(from), time.Now().Add(to) }
}

func (c *Certificate) issue(template *x509.Certificate, edits []Edit) *Certificate {
	made := &Certificate{template, must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))}
	Valid(-24*time.Hour, 89*24*time.Hour)(made)
	for _, edit := range edits {
		edit(made)
	}
	if c == nil {
		c = made
	}
	made.Certificate = must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, template, c.Certificate, made.Key.Public(), c.Key))))
	return made
}

// PEM encodes the certificate.
func (c *Certificate) PEM() string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Raw}))
}

// KeyPEM encodes its key.
func (c *Certificate) KeyPEM() string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(c.Key))}))
}

// Pool trusts the certificate alone.
func (c *Certificate) Pool() *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(c.Certificate)
	return pool
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
