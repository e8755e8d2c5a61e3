package pki

import (
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

const day = 24 * time.Hour

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newHost(a *Authority, host id.Host) *HostCredentials {
	key := must(NewKey())
	cert := must(a.IssueHost(host, must(RequestedKey(must(NewRequest(key)))), a.now()))
	return must(LoadHost(a.CertificatePEM(), cert, KeyPEM(key)))
}

func newController(a *Authority, cluster Cluster, node uint64) *ControllerCredentials {
	return must(a.Credentials(Controller{cluster, node}, []string{"127.0.0.1", "api.example.com"}))
}

func pair(t *testing.T) (client, server net.Conn) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client = must(net.Dial("tcp", listener.Addr().String()))
	server = must(listener.Accept())
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

// handshake returns what the server learned, or the error of either end.
func handshake(t *testing.T, clientConfig, serverConfig *tls.Config) (tls.ConnectionState, error) {
	c, s := pair(t)
	done := make(chan error)
	go func() { done <- tls.Client(c, clientConfig).Handshake() }()
	server := tls.Server(s, serverConfig)
	err := server.Handshake()
	return server.ConnectionState(), errors.Join(err, <-done)
}

func TestEachLinkAdmitsOnlyItsRole(t *testing.T) {
	a, other := must(NewAuthority()), must(NewAuthority())
	c, host := newController(a, 1, 1), newHost(a, 7)
	hostAsServer := &tls.Config{Certificates: []tls.Certificate{*host.cert.Load()}}
	stranger := newHost(other, 7)
	stranger.pool = a.pool
	anonymous := host.TLS()
	anonymous.GetClientCertificate = nil

	for _, tc := range []struct {
		name           string
		client, server *tls.Config
		ok             bool
	}{
		{"host to controller", host.TLS(), c.HostsTLS(), true},
		{"controller to controller", newController(a, 1, 2).PeerTLS(), c.PeerTLS(), true},
		{"client to the API by name", &tls.Config{RootCAs: a.pool, ServerName: "api.example.com"}, c.APITLS(noPublic), true},
		{"client to the API by address", &tls.Config{RootCAs: a.pool, ServerName: "127.0.0.1"}, c.APITLS(noPublic), true},
		{"host to the peers' port", host.TLS(), c.PeerTLS(), false},
		{"host serving a host", newHost(a, 8).TLS(), hostAsServer, false},
		{"host serving a controller", c.PeerTLS(), hostAsServer, false},
		{"controller to the hosts' port", c.PeerTLS(), c.HostsTLS(), false},
		{"controller from before a restore", newController(a, 2, 2).PeerTLS(), c.PeerTLS(), false},
		{"host of another authority", stranger.TLS(), c.HostsTLS(), false},
		{"controller of another authority", host.TLS(), newController(other, 1, 1).HostsTLS(), false},
		{"no certificate", anonymous, c.HostsTLS(), false},
	} {
		if _, err := handshake(t, tc.client, tc.server); (err == nil) != tc.ok {
			t.Errorf("%s: err = %v, want success = %v", tc.name, err, tc.ok)
		}
	}
}

func TestPeersAreIdentified(t *testing.T) {
	a := must(NewAuthority())
	c, host := newController(a, 1<<63, 1), newHost(a, 1<<32-1)

	conn := must(handshake(t, host.TLS(), c.HostsTLS()))
	got, fingerprint, err := PeerHost(conn)
	if want := must(Fingerprint(host.cert.Load().Leaf.PublicKey)); err != nil || got != 1<<32-1 || fingerprint != want {
		t.Errorf("PeerHost = %v, %x, %v", got, fingerprint, err)
	}
	if conn.NegotiatedProtocol == RenewalProtocol {
		t.Error("an ordinary connection was taken for a renewal")
	}
	conn = must(handshake(t, newController(a, 1<<63, 1<<64-1).PeerTLS(), c.PeerTLS()))
	if got, err := PeerController(conn); err != nil || got != (Controller{1 << 63, 1<<64 - 1}) {
		t.Errorf("PeerController = %v, %v", got, err)
	}
}

func TestClocksMayBeMonthsApart(t *testing.T) {
	a := must(NewAuthority())
	c, host := newController(a, 1, 1), newHost(a, 7)
	for _, skew := range []time.Duration{-330 * day, 330 * day} {
		host.now = func() time.Time { return time.Now().Add(skew) }
		if _, err := handshake(t, host.TLS(), c.HostsTLS()); err != nil {
			t.Errorf("host's clock off by %v: %v", skew, err)
		}
	}
}

func TestAHostsClockMaySayAnything(t *testing.T) {
	a := must(NewAuthority())
	c, host := newController(a, 1, 1), newHost(a, 7)
	for _, now := range []time.Time{time.Unix(0, 0), time.Now().AddDate(-2, 0, 0), time.Now().AddDate(40, 0, 0)} {
		host.now = func() time.Time { return now }
		if _, err := handshake(t, host.TLS(), c.HostsTLS()); err != nil || !host.Due() {
			t.Errorf("in %d the host's certificate is due: %v, and the handshake gives %v", now.Year(), host.Due(), err)
		}
	}
}

func TestCertificatesRenewForYears(t *testing.T) {
	now := time.Now()
	a := must(NewAuthority())
	a.now = func() time.Time { return now }
	c, host, asleep := newController(a, 1, 1), newHost(a, 7), newHost(a, 8)
	host.now, asleep.now = a.now, a.now
	clientConfig, serverConfig := host.TLS(), c.HostsTLS() // made once, as in a process that never restarts
	key := must(Fingerprint(host.cert.Load().Leaf.PublicKey))

	saved := 0
	for range 30 {
		if host.Due() {
			t.Fatal("a fresh certificate is due")
		}
		now = now.Add(40 * day)
		if !host.Due() {
			t.Fatal("an old certificate is not due")
		}
		if err := host.Renew(renewer(t, a, serverConfig, now), func([]byte) error { saved++; return nil }); err != nil {
			t.Fatal(err)
		}
	}
	got, fingerprint, err := PeerHost(must(handshake(t, clientConfig, serverConfig)))
	if err != nil || got != 7 || fingerprint != key || saved != 30 {
		t.Errorf("after 30 renewals: host %v, same key %v, saved %d, err %v", got, fingerprint == key, saved, err)
	}
	if _, err := handshake(t, asleep.TLS(), serverConfig); err == nil {
		t.Error("a certificate that was never renewed still works after three years")
	}
}

// renewer returns a connection to a controller that dates certificates by an agreed time.
func renewer(t *testing.T, a *Authority, config *tls.Config, agreed time.Time) net.Conn {
	client, server := pair(t)
	go func() {
		conn := tls.Server(server, config)
		defer conn.Close()
		if conn.Handshake() == nil && conn.ConnectionState().NegotiatedProtocol == RenewalProtocol {
			_ = a.Renew(conn, agreed) // a failure shows at the other end
		}
	}()
	return client
}

func TestASlowClockShortensNoCertificate(t *testing.T) {
	a := must(NewAuthority())
	host, right := newHost(a, 7), time.Now().Add(31*day).Truncate(time.Second)
	a.now = func() time.Time { return right.Add(-validity) }
	config, had := newController(a, 1, 1).HostsTLS(), host.Expires()
	save := func([]byte) error { return nil }
	if err := host.Renew(renewer(t, a, config, a.now()), save); err == nil || !host.Expires().Equal(had) {
		t.Errorf("with most clocks slow, the certificate ends at %v: %v", host.Expires(), err)
	}
	if err := host.Renew(renewer(t, a, config, right), save); err != nil || !host.Expires().Equal(right.Add(validity)) {
		t.Errorf("with one clock slow, the certificate ends at %v: %v", host.Expires(), err)
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	tampered := must(NewRequest(must(NewKey())))
	if i := len(tampered) - 50; tampered[i] == 'A' { // inside the signature
		tampered[i] = 'B'
	} else {
		tampered[i] = 'A'
	}
	for name, request := range map[string][]byte{"empty": nil, "a key": KeyPEM(must(NewKey())), "tampered": tampered} {
		if _, err := RequestedKey(request); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestAHostIsToldThatItsOwnCertificateHasExpired(t *testing.T) {
	// The controller's certificate is from before the host's ended, or from after.
	for _, issuedAfter := range []time.Duration{360 * day, 366 * day} {
		a, began := must(NewAuthority()), time.Now()
		host := newHost(a, 7)
		a.now = func() time.Time { return began.Add(issuedAfter) }
		config := newController(a, 1, 1).HostsTLS()
		config.Time = func() time.Time { return began.Add(366 * day) }
		client, server := pair(t)
		go func() { _ = tls.Server(server, config).Handshake() }() // its failure shows at the other end
		if err := host.Renew(client, nil); err == nil || !strings.Contains(err.Error(), "this host's certificate") {
			t.Errorf("with a controller's certificate that is %v newer: %v", issuedAfter, err)
		}
	}
}
