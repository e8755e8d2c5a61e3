package main

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/access"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

func TestJoinTokens(t *testing.T) {
	r := newRig(t, 1, 2)
	address := local.LoopbackBlock().Next().String()
	host := func(name string) []string {
		return []string{"agent", "join", "--dir", r.path(name), "--name", name, "--address", address}
	}
	controller := []string{"controller", "join", "--dir", r.path("ctl"), "--name", "ctl", "--address", address}
	brief, once := r.run("join-token", "--ttl", "1s"), r.run("join-token", "--uses", "1")

	r.refused("standard input", "", append(host("a"), once)...)
	r.refused("not the token itself", "", append(host("a"), "--token-file", once)...)
	r.refused("cut short", once[:100], host("a")...)
	r.refused("not open to a token", once, controller...)
	r.refused("host-1 already", once, host("HOST-1")...)

	stranger, err := access.ReadJoinToken(strings.NewReader(once))
	r.ok(err)
	other, err := pki.NewAuthority()
	r.ok(err)
	stranger.CA = string(other.CertificatePEM())
	r.refused("not trusted", stranger.JoinToken(), host("a")...)

	r.feed(once, host("a")...)
	r.refused("already set up", once, host("a")...)
	r.refused("used up", once, host("b")...)
	// As if the answer had been lost: the key is there, and the settings are not.
	r.ok(os.Remove(r.path("a/host.json")))
	r.feed(once, host("a")...)

	time.Sleep(time.Second)
	r.refused("expired", brief, host("b")...)
	if hosts, err := client.All(r.Client.Hosts(r.ctx)); err != nil || len(hosts) != 3 {
		t.Errorf("%d hosts, want 3: %v", len(hosts), err)
	}

	// A controller's id and addresses are no secret, so repeating them must not get a spent token the authority's key.
	spent := r.run("join-token", "--controller")
	r.feed(spent, controller...)
	invitation, err := access.ReadJoinToken(strings.NewReader(spent))
	r.ok(err)
	controllers, err := client.All(r.Client.Controllers(r.ctx))
	r.ok(err)
	for _, c := range controllers {
		request := client.EnrolControllerRequest{ID: c.ID, Name: c.Name, Addresses: c.Addresses}
		if _, err := r.Client.WithToken(invitation.Token).EnrolController(r.ctx, request); client.CodeOf(err) != client.CodeConflict {
			t.Errorf("enrolling %s again: %v", c.Name, err)
		}
	}
	// ctl has joined and was never started. The only voter must still serve.
	r.run("tenant", "create", "globex")
	r.refused("ctl has yet to finish joining", "", "status")
	r.run("controller", "remove", "ctl")
	if left, err := client.All(r.Client.Controllers(r.ctx)); err != nil || len(left) != 1 {
		t.Errorf("after removing it: %v, %v", left, err)
	}
}

// age replaces a stopped host's certificate with one that has so many days left, and returns it.
func (r *rig) age(h *local.Host, days int) []byte {
	dir, path := r.Controllers[0].Dir, filepath.Join(h.Dir, "host.crt")
	authority, err := tls.LoadX509KeyPair(filepath.Join(dir, "ca.crt"), filepath.Join(dir, "ca.key"))
	r.ok(err)
	host, err := tls.LoadX509KeyPair(path, filepath.Join(h.Dir, "host.key"))
	r.ok(err)
	host.Leaf.NotAfter = time.Now().AddDate(0, 0, days)
	der, err := x509.CreateCertificate(rand.Reader, host.Leaf, authority.Leaf, host.Leaf.PublicKey, authority.PrivateKey)
	r.ok(err)
	old := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	r.ok(os.WriteFile(path, old, 0o600))
	return old
}

func TestAgentsRenewTheirCertificatesUnlessRevoked(t *testing.T) {
	r := newRig(t, 1, 4)
	r.run("host", "revoke", "host-4")
	for _, h := range r.Hosts[2:] {
		r.ok(h.Stop())
		old := r.age(h, 7)
		if h.Name == "host-3" {
			r.ok(h.Start())
			r.eventually("host-3 renews", func() bool {
				log, _ := os.ReadFile(h.LogPath())
				return bytes.Contains(log, []byte("renewed the certificate"))
			})
		} else { // An agent asks only a controller that has served it, so the test asks in its place.
			revoked, err := node.OpenHost(h.Dir)
			r.ok(err)
			if err := revoked.RenewFrom(r.ctx, revoked.Controllers[0]); err == nil || !strings.Contains(err.Error(), "revoked") {
				t.Errorf("renewing a revoked host's certificate: %v", err)
			}
			revoked.Close()
		}
		now, err := os.ReadFile(filepath.Join(h.Dir, "host.crt"))
		if err != nil || bytes.Equal(now, old) != (h.Name == "host-4") {
			t.Errorf("%s: certificate unchanged = %v, %v", h.Name, bytes.Equal(now, old), err)
		}
	}
	r.ok(r.Hosts[2].Stop())
	r.ok(r.Hosts[2].Start())
	r.eventually("host-3 runs a VM on its new certificate", func() bool {
		_, err := r.try("", "-t", "acme", "vm", "create", "new", "--host", "host-3")
		return err == nil
	})
}

func TestAHostReportsItsCertificatesEndAndLogsItsExpiry(t *testing.T) {
	r := newRig(t, 1, 3)
	r.eventually("host-3 says when its certificate expires", func() bool {
		h, err := r.Client.Host(r.ctx, "host-3")
		return err == nil && h.CertificateExpires != nil && h.CertificateExpires.After(time.Now().AddDate(0, 11, 0))
	})
	h := r.Hosts[2]
	r.ok(h.Stop())
	r.age(h, -1)
	r.ok(h.Start())
	r.eventually("host-3 names its certificate", func() bool {
		log, _ := os.ReadFile(h.LogPath())
		return bytes.Contains(log, []byte("this host's certificate is out of date"))
	})
}

// BenchmarkEnrol enrols hosts through three controllers, 64 at a time. Run it with -benchtime 4000x.
func BenchmarkEnrol(b *testing.B) {
	cluster, err := local.Start(b.Context(), local.Config{Dir: b.TempDir(), Binary: self, Voters: 3})
	check(err)
	defer func() { check(cluster.Stop()) }()
	token, err := cluster.Client.CreateToken(b.Context(), client.TokenSpec{Role: client.RoleHostJoin})
	check(err)
	invitation := cluster.Access.WithToken(token.Secret)
	c, err := invitation.Client()
	check(err)
	var all errgroup.Group
	all.SetLimit(64)
	b.ResetTimer()
	for i := range b.N {
		all.Go(func() error {
			_, err := node.Enrol(b.Context(), c, invitation, node.HostSpec{Name: fmt.Sprint("host-", i), CPUs: 64, MemoryMiB: 1 << 18})
			return err
		})
	}
	check(all.Wait())
	b.StopTimer()
}
