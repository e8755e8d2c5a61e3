package pki

import (
	"bytes"
	"crypto"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// MaxPublicPEM bounds the text of a chain, and that of its key. Real chains take under 10 KiB.
	MaxPublicPEM = 64 << 10
	minRSABits   = 2048
)

// A Public is a certificate that the operator has got for the API from an authority that clients already trust.
type Public struct {
	// ChainPEM has the server's certificate, and then each one's issuer, without the root.
	ChainPEM, KeyPEM []byte
	Leaf             *x509.Certificate
	// NotBefore and NotAfter bound the time in which the whole chain is valid.
	NotBefore, NotAfter time.Time
}

// ReadPublic checks a chain, in any order, and its key. The chain must lead to one of roots, or hold its own root.
// Nil roots are the system's. Errors never quote the key.
func ReadPublic(chainPEM, keyPEM []byte, roots *x509.CertPool, now time.Time) (*Public, error) {
	if len(chainPEM) > MaxPublicPEM || len(keyPEM) > MaxPublicPEM {
		return nil, fmt.Errorf("a chain or a key takes at most %d KiB: give only the server's certificate and its issuers", MaxPublicPEM>>10)
	}
	certs, err := parseCertificates(chainPEM)
	if err != nil {
		return nil, err
	}
	key, err := parseAnyKey(keyPEM)
	if err != nil {
		return nil, err
	}
	leaf, err := leafOf(key, certs)
	if err != nil {
		return nil, err
	}
	path := pathFrom(leaf, certs)
	p := &Public{KeyPEM: KeyPEM(key), Leaf: leaf, NotBefore: leaf.NotBefore, NotAfter: leaf.NotAfter}
	verified, err := verifyPath(path, roots, now)
	if err != nil {
		return nil, err
	}
	for _, cert := range verified {
		if cert.NotAfter.Before(p.NotAfter) {
			p.NotAfter = cert.NotAfter
		}
	}
	for _, cert := range path {
		if cert == leaf || !signed(cert, cert) {
			p.ChainPEM = append(p.ChainPEM, certificatePEM(cert.Raw)...)
		}
	}
	return p, nil
}

// NamesIn returns the DNS names and the addresses that a certificate is for.
func NamesIn(cert *x509.Certificate) []string {
	names := slices.Clone(cert.DNSNames)
	for _, ip := range cert.IPAddresses {
		names = append(names, ip.String())
	}
	return names
}

// pemBlocks also reads text that has been indented, or whose files were joined with no line's end between them.
func pemBlocks(text []byte) (blocks []*pem.Block) {
	lines := strings.Split(strings.ReplaceAll(string(text), "-----BEGIN", "\n-----BEGIN"), "\n")
	for i := range lines {
		lines[i] = strings.TrimSpace(lines[i])
	}
	for block, rest := pem.Decode([]byte(strings.Join(lines, "\n"))); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	return blocks
}

func parseCertificates(text []byte) (certs []*x509.Certificate, _ error) {
	blocks := pemBlocks(text)
	for _, block := range blocks {
		if block.Type != "CERTIFICATE" {
			continue
		}
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("certificate %d of the chain is damaged: %w", len(certs)+1, err)
		}
		certs = append(certs, cert)
	}
	switch {
	case bytes.Count(text, []byte("-----BEGIN CERTIFICATE-----")) > len(certs):
		return nil, errors.New("a certificate of the chain is cut short or altered")
	case len(certs) > 0:
		return certs, nil
	case len(blocks) > 0:
		return nil, fmt.Errorf("the chain holds a %s, and no certificate: give the certificate first, and then its key", strings.ToLower(blocks[0].Type))
	}
	return nil, errors.New(`the chain holds no certificate in PEM, which begins with "-----BEGIN CERTIFICATE-----"`)
}

func parseAnyKey(text []byte) (crypto.Signer, error) {
	for _, block := range pemBlocks(text) {
		var key any
		var err error
		switch {
		case block.Type == "ENCRYPTED PRIVATE KEY" || strings.Contains(block.Headers["Proc-Type"], "ENCRYPTED"):
			return nil, errors.New("the key has a passphrase: take that off with `openssl pkey -in KEY`")
		case block.Type == "PRIVATE KEY":
			key, err = x509.ParsePKCS8PrivateKey(block.Bytes)
		case block.Type == "RSA PRIVATE KEY":
			key, err = x509.ParsePKCS1PrivateKey(block.Bytes)
		case block.Type == "EC PRIVATE KEY":
			key, err = x509.ParseECPrivateKey(block.Bytes)
		default:
			continue
		}
		if signer, ok := key.(crypto.Signer); ok && err == nil {
			return signer, nil
		}
		return nil, errors.New("the key is damaged, or is not an RSA, ECDSA or Ed25519 key")
	}
	return nil, errors.New(`the key holds no whole private key in PEM, such as begins with "-----BEGIN PRIVATE KEY-----"`)
}

// leafOf returns the certificate of a key. A renewal may keep the key, so of several it takes the one that lasts longest.
func leafOf(key crypto.Signer, certs []*x509.Certificate) (leaf *x509.Certificate, _ error) {
	public := key.Public().(interface{ Equal(crypto.PublicKey) bool }) // as every key of the standard library is
	for _, cert := range certs {
		if public.Equal(cert.PublicKey) && (leaf == nil || cert.NotAfter.After(leaf.NotAfter)) {
			leaf = cert
		}
	}
	if leaf == nil {
		return nil, fmt.Errorf("the key is not that of the certificate for %s", nameOf(certs[0]))
	}
	if rsaKey, ok := key.(*rsa.PrivateKey); ok && rsaKey.N.BitLen() < minRSABits {
		return nil, fmt.Errorf("the key has %d bits, and clients need an RSA key of at least %d", rsaKey.N.BitLen(), minRSABits)
	}
	if len(NamesIn(leaf)) == 0 {
		return nil, fmt.Errorf("the certificate for %s has no DNS name or address among its subject's alternative names, so no client would accept it", nameOf(leaf))
	}
	// The handshake's own check, which knows the kinds of keys that TLS 1.3 can sign with.
	hello := tls.ClientHelloInfo{SupportedVersions: []uint16{tls.VersionTLS13}, SignatureSchemes: []tls.SignatureScheme{
		tls.ECDSAWithP256AndSHA256, tls.ECDSAWithP384AndSHA384, tls.ECDSAWithP521AndSHA512, tls.PSSWithSHA256, tls.Ed25519,
	}}
	if err := hello.SupportsCertificate(&tls.Certificate{Leaf: leaf, PrivateKey: key}); err != nil {
		return nil, fmt.Errorf("TLS 1.3 cannot use the key: %w", err)
	}
	return leaf, nil
}

func signed(cert, by *x509.Certificate) bool {
	return bytes.Equal(cert.RawIssuer, by.RawSubject) && by.CheckSignature(cert.SignatureAlgorithm, cert.RawTBSCertificate, cert.Signature) == nil
}

// pathFrom follows a certificate's issuers for as long as certs has them. Of an issuer's renewals it takes the one that lasts longest.
func pathFrom(leaf *x509.Certificate, certs []*x509.Certificate) []*x509.Certificate {
	path := []*x509.Certificate{leaf}
	for last := leaf; !signed(last, last); {
		issuers := slices.DeleteFunc(slices.Clone(certs), func(c *x509.Certificate) bool { return slices.ContainsFunc(path, c.Equal) || !signed(last, c) })
		if len(issuers) == 0 {
			break
		}
		last = issuers[0]
		for _, renewed := range issuers {
			if bytes.Equal(renewed.RawIssuer, last.RawIssuer) && renewed.NotAfter.After(last.NotAfter) {
				last = renewed
			}
		}
		path = append(path, last)
	}
	return path
}

// verifyPath judges a path as a client would, and returns the chain that it would use.
func verifyPath(path []*x509.Certificate, roots *x509.CertPool, now time.Time) ([]*x509.Certificate, error) {
	options, top := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool(), CurrentTime: now}, path[len(path)-1]
	for _, cert := range path[1:] {
		options.Intermediates.AddCert(cert)
	}
	if signed(top, top) {
		options.Roots = x509.NewCertPool()
		options.Roots.AddCert(top)
	}
	chains, err := path[0].Verify(options)
	if err == nil {
		return chains[0], nil
	}
	for _, cert := range path {
		if now.After(cert.NotAfter) {
			return nil, fmt.Errorf("the certificate for %s expired at %s", nameOf(cert), cert.NotAfter.UTC().Format(time.RFC3339))
		} else if now.Before(cert.NotBefore) {
			return nil, fmt.Errorf("the certificate for %s is not valid before %s", nameOf(cert), cert.NotBefore.UTC().Format(time.RFC3339))
		}
	}
	if _, unknown := errors.AsType[x509.UnknownAuthorityError](err); unknown && !signed(top, top) {
		return nil, fmt.Errorf("the chain is broken: it lacks the certificate of %q, which signed the one for %s. "+
			"Give the full chain, with its root too if that is not among the controller's public authorities", top.Issuer, nameOf(top))
	}
	return nil, fmt.Errorf("no client would accept the chain: %w", err)
}

func nameOf(cert *x509.Certificate) string {
	if names := NamesIn(cert); len(names) > 0 {
		return names[0]
	}
	return fmt.Sprintf("%q", cert.Subject)
}
