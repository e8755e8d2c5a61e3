package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/node/pki/pkitest"
)

func noPublic() (*tls.Certificate, error) { return nil, nil }

func block(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

func TestAChainIsTakenAsPeopleSaveIt(t *testing.T) {
	root := pkitest.Root()
	issuer := root.Authority("Issuer", pkitest.Valid(-day, 40*day))
	server := issuer.Server("api.example.com")
	full, key := server.PEM()+issuer.PEM(), server.KeyPEM()
	former := issuer.Server("api.example.com", pkitest.Valid(-90*day, -day), func(c *pkitest.Certificate) { c.Key = server.Key })
	formerIssuer := func(ends time.Duration) string {
		return root.Authority("Issuer", pkitest.Valid(-90*day, ends), func(c *pkitest.Certificate) { c.Key = issuer.Key }).PEM()
	}
	indent := strings.NewReplacer("\n", "\n    ").Replace
	for name, files := range map[string][2]string{
		"the full chain":       {full, key},
		"with its root":        {full + root.PEM(), key},
		"reversed":             {root.PEM() + issuer.PEM() + server.PEM(), key},
		"with repeats":         {full + full, key},
		"with a stranger":      {pkitest.Root().PEM() + full, key},
		"after its forerunner": {former.PEM() + full, key},
		"its issuer renewed":   {formerIssuer(-day) + formerIssuer(day) + full, key},
		"in one file":          {key + full, key + full},
		"from Windows":         {strings.ReplaceAll(full, "\n", "\r\n"), strings.ReplaceAll(key, "\n", "\r\n")},
		"indented":             {indent(full), indent(key)},
		"joined with no break": {strings.TrimSpace(server.PEM()) + issuer.PEM(), strings.TrimSpace(key)},
		"with comments":        {"subject=CN = api\n" + server.PEM() + "\nBag Attributes\n" + issuer.PEM(), key},
		"from openssl ecparam": {full, block("EC PARAMETERS", []byte{6}) + block("EC PRIVATE KEY", must(x509.MarshalECPrivateKey(server.Key.(*ecdsa.PrivateKey))))},
	} {
		p, err := ReadPublic([]byte(files[0]), []byte(files[1]), root.Pool(), time.Now())
		if err != nil || string(p.ChainPEM) != full || string(p.KeyPEM) != key || !p.NotAfter.Equal(issuer.NotAfter) {
			t.Errorf("%s: got %v, or another chain, key or end", name, err)
		}
	}
	if p, err := ReadPublic([]byte(full+root.PEM()), []byte(key), x509.NewCertPool(), time.Now()); err != nil || string(p.ChainPEM) != full {
		t.Errorf("with a private root: got %v, or another chain", err)
	}
}

func TestAChainThatNoClientWouldAcceptIsRefusedWithItsCause(t *testing.T) {
	root := pkitest.Root()
	issuer := root.Authority("Issuer")
	good := issuer.Server("api.example.com")
	with := func(edit pkitest.Edit) [2]string {
		c := issuer.Server("api.example.com", edit)
		return [2]string{c.PEM() + issuer.PEM(), c.KeyPEM()}
	}
	lapsed := root.Authority("Lapsed", pkitest.Valid(-9*day, -day))
	underLapsed, underServer := lapsed.Server("api.example.com"), good.Server("api.example.net")
	full := good.PEM() + issuer.PEM()
	for _, c := range []struct {
		cause string
		files [2]string
	}{
		{"key is not that of the certificate for api.example.com", [2]string{full, issuer.Server("x").KeyPEM()}},
		{"api.example.com expired at", with(pkitest.Valid(-9*day, -time.Minute))},
		{`"CN=Lapsed" expired at`, [2]string{underLapsed.PEM() + lapsed.PEM(), underLapsed.KeyPEM()}},
		{"not valid before", with(pkitest.Valid(day, 9*day))},
		{`lacks the certificate of "CN=Issuer"`, [2]string{good.PEM(), good.KeyPEM()}},
		{`lacks the certificate of "CN=Issuer"`, [2]string{good.PEM() + root.Authority("Issuer").PEM() + root.PEM(), good.KeyPEM()}},
		{"no client would accept", [2]string{underServer.PEM() + full + root.PEM(), underServer.KeyPEM()}},
		{"incompatible key usage", with(func(c *pkitest.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} })},
		{"no DNS name or address", with(func(c *pkitest.Certificate) { c.DNSNames = nil })},
		{"has 1024 bits", with(func(c *pkitest.Certificate) { c.Key = must(rsa.GenerateKey(rand.Reader, 1024)) })},
		{"TLS 1.3 cannot use the key", with(func(c *pkitest.Certificate) { c.Key = must(ecdsa.GenerateKey(elliptic.P224(), rand.Reader)) })},
		{"give the certificate first", [2]string{good.KeyPEM(), full}},
		{"has a passphrase", [2]string{full, block("ENCRYPTED PRIVATE KEY", []byte{1})}},
		{"key is damaged", [2]string{full, block("PRIVATE KEY", []byte{1})}},
		{"cut short", [2]string{full[:len(full)-80], good.KeyPEM()}},
		{"no certificate in PEM", [2]string{"", good.KeyPEM()}},
		{"no whole private key", [2]string{full, full}},
		{"at most 64 KiB", [2]string{strings.Repeat(full, 100), good.KeyPEM()}},
	} {
		if _, err := ReadPublic([]byte(c.files[0]), []byte(c.files[1]), root.Pool(), time.Now()); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("got %v, want %q", err, c.cause)
		}
	}
}

func TestEachClientGetsTheCertificateThatItTrusts(t *testing.T) {
	a, root := must(NewAuthority()), pkitest.Root()
	public := root.Server("api.example.com", func(c *pkitest.Certificate) {
		c.DNSNames, c.IPAddresses = append(c.DNSNames, "*.example.net"), []net.IP{net.ParseIP("192.0.2.1")}
	})
	pair := must(tls.X509KeyPair([]byte(public.PEM()), []byte(public.KeyPEM())))
	serving := func(address string) *tls.Config {
		return must(a.Credentials(Controller{1, 1}, []string{address, "api.example.com", "admin.example.com"})).APITLS(func() (*tls.Certificate, error) { return &pair, nil })
	}
	for _, c := range []struct {
		at, name string
		public   bool
	}{
		{"192.0.2.1", "api.example.com", true}, {"192.0.2.1", "eu.example.net", true}, {"192.0.2.1", "192.0.2.1", true},
		{"192.0.2.1", "admin.example.com", false}, {"192.0.2.2", "192.0.2.2", false},
	} {
		plain, pinned := &tls.Config{RootCAs: a.pool, ServerName: c.name}, must(client.ClusterTLS(a.CertificatePEM()))
		if pinned.ServerName = c.name; c.public {
			plain.RootCAs = root.Pool()
		}
		for _, config := range []*tls.Config{plain, pinned} {
			if _, err := handshake(t, config, serving(c.at)); err != nil {
				t.Errorf("calling %s, with protocols %v: %v", c.name, config.NextProtos, err)
			}
		}
	}
}
