package main

import (
	"crypto/tls"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/node/pki/pkitest"
)

func TestEveryControllerShowsTheOperatorsCertificateAndConfigFilesKeepWorking(t *testing.T) {
	r := newRig(t, 3, 3)
	root := pkitest.Root()
	issuer := root.Authority("Example Issuer")
	write := func(name, text string) string {
		r.ok(os.WriteFile(r.path(name), []byte(text), 0o600))
		return r.path(name)
	}
	// It covers the controllers' own address too, so each client below works only if it gets the certificate that it trusts.
	ownAddresses := func(c *pkitest.Certificate) {
		for _, controller := range r.Controllers {
			host, _, _ := net.SplitHostPort(controller.Advertise.API)
			c.IPAddresses = append(c.IPAddresses, net.ParseIP(host))
		}
	}
	set := func(c *pkitest.Certificate) []string {
		return []string{"api-certificate", "set", write("chain.pem", c.PEM()+issuer.PEM()+root.PEM()), write("key.pem", c.KeyPEM())}
	}
	allShow := func(want *pkitest.Certificate) {
		for _, c := range r.Controllers {
			r.run("--endpoint", c.Advertise.API, "api-certificate", "show") // which waits until that controller has the change
			dialer := tls.Dialer{Config: &tls.Config{RootCAs: root.Pool(), ServerName: "api.example.com"}}
			conn, err := dialer.DialContext(r.ctx, "tcp", c.Advertise.API)
			r.ok(err)
			if !conn.(*tls.Conn).ConnectionState().PeerCertificates[0].Equal(want.Certificate) {
				t.Fatalf("%s shows another certificate", c.Name)
			}
			r.ok(conn.Close())
		}
	}

	r.refused("no certificate is set", "", "api-certificate", "show")
	first := issuer.Server("api.example.com", ownAddresses)
	r.run(set(first)...)
	allShow(first)
	r.run("status", "--wait", "1m") // Controllers also call each other's API.

	r.run("token", "create", "--tenant", "acme", "--save", r.path("acme.json"), "--public-endpoint", r.Controllers[0].Advertise.API)
	saved, err := os.ReadFile(r.path("acme.json"))
	r.ok(err)
	customer := exec.CommandContext(r.ctx, self, "--config", r.path("acme.json"), "vm", "list")
	customer.Env = append(os.Environ(), "SSL_CERT_FILE="+write("root.pem", root.PEM()))
	if out, err := customer.CombinedOutput(); err != nil || !strings.Contains(string(out), "web") || strings.Contains(string(saved), "CERTIFICATE") {
		t.Fatalf("with only the public root: %v\n%s", err, out)
	}
	r.refused("is not trusted", "", "--config", r.path("acme.json"), "vm", "list")

	// Such a file can neither invite a machine nor call a controller by its own address.
	r.run("token", "create", "--operator", "--save", r.path("remote.json"), "--public-endpoint", r.Controllers[0].Advertise.API)
	for _, command := range [][]string{{"join-token"}, {"controller", "list", "--save"}} {
		remote := exec.CommandContext(r.ctx, self, append([]string{"--config", r.path("remote.json")}, command...)...)
		remote.Env = customer.Env
		if out, err := remote.CombinedOutput(); err == nil || !strings.Contains(string(out), "lacks the cluster's authority") {
			t.Errorf("%s with only the public root: %v", command, err)
		}
	}

	r.refused("expired at", "", set(issuer.Server("api.example.com", pkitest.Valid(-48*time.Hour, -time.Hour)))...)
	r.refused("key is not that of", "", append(set(first)[:3], write("other.pem", issuer.Server("x").KeyPEM()))...)
	r.refused("chain is broken", "", "api-certificate", "set", write("alone.pem", first.PEM()), write("key.pem", first.KeyPEM()))
	r.refused("is not in PEM", "", "api-certificate", "set", write("chain.der", string(first.Raw)), r.path("key.pem"))
	r.ok(r.Controllers[1].Stop())
	r.revive(r.Controllers[1])
	r.run("status", "--wait", "1m")
	allShow(first)

	ending := issuer.Server("api.example.com", pkitest.Valid(-80*24*time.Hour, 10*24*time.Hour))
	r.run(set(ending)...)
	allShow(ending)
	r.refused("the API's certificate expires at", "", "status")
	if trail := r.run("audit", "-o", "json"); !strings.Contains(trail, "Example Issuer") || secret.MatchString(trail) {
		t.Fatalf("the trail lacks the certificate, or has its key:\n%s", trail)
	}
	r.run("api-certificate", "remove")
	r.run("status", "--wait", "1m")
}
