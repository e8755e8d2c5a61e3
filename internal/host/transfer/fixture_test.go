package transfer

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
	"github.com/palisade-cloud/palisade/internal/host/vm/images"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var authority = sync.OnceValue(func() *pki.Authority {
	a, err := pki.NewAuthority()
	if err != nil {
		panic(err)
	}
	return a
})

// host is a service with its store, on the loopback address.
type host struct {
	*Service
	t     testing.TB
	dir   string
	addr  netip.AddrPort
	key   vm.HostKey
	spare atomic.Int64
	// sent counts what it has written to its connections. cutAt, if set, breaks the connection that passes it, once.
	sent, cutAt atomic.Int64
}

func newHost(t testing.TB) *host {
	diskfiletest.Needs(t)
	h := &host{t: t, dir: t.TempDir()}
	h.spare.Store(1 << 40)
	key, err := pki.NewKey()
	must(t, err)
	cert, err := authority().IssueHost(1, key.Public(), time.Now())
	must(t, err)
	credentials, err := pki.LoadHost(authority().CertificatePEM(), cert, pki.KeyPEM(key))
	must(t, err)
	h.key, err = pki.Fingerprint(key.Public())
	must(t, err)
	_, err = store.Create(h.dir)
	must(t, err)
	log := slog.New(slog.DiscardHandler)
	cache := images.Open(images.Config{Dir: store.ImagesDir(h.dir), Spare: h.spare.Load, Log: log})
	t.Cleanup(cache.Close)
	h.Service = New(Config{Store: store.Open(h.dir), Images: cache, UploadsDir: store.UploadsDir(h.dir), Credentials: credentials, Log: log})
	l, err := bulk.Listen(t.Context(), netip.MustParseAddrPort("127.0.0.1:0"))
	must(t, err)
	h.addr = l.Addr().(*net.TCPAddr).AddrPort()
	go func() { _ = h.serve(t.Context(), meteredListener{l, h}) }()
	return h
}

type meteredListener struct {
	net.Listener
	*host
}

func (l meteredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return meteredConn{conn, l.host}, err
}

type meteredConn struct {
	net.Conn
	host *host
}

func (c meteredConn) Write(p []byte) (int, error) {
	sent, cutAt := c.host.sent.Add(int64(len(p))), c.host.cutAt.Load()
	if cutAt != 0 && sent > cutAt && c.host.cutAt.CompareAndSwap(cutAt, 0) {
		c.Close()
	}
	return c.Conn.Write(p)
}

// give makes a disk of the files incoming.qcow2 and base that a script leaves in its folder.
func (h *host) give(disk id.Disk, image, script string) *store.Disk {
	h.t.Helper()
	d, err := h.Store.Stage(vm.DiskSpec{ID: disk, Tenant: 1, VM: 1})
	must(h.t, err)
	diskfiletest.Shell(h.t, d.Dir, script)
	must(h.t, h.Store.Commit(disk, image))
	h.Assign([]vm.DiskSpec{{ID: disk, Tenant: 1, VM: 1, State: vm.DiskReady}})
	return h.disk(disk)
}

func (h *host) disk(disk id.Disk) *store.Disk {
	h.t.Helper()
	d, err := h.Store.Find(disk)
	must(h.t, err)
	return d
}

// orderCopy gives both hosts the orders for a copy, as the log would.
func orderCopy(from *host, original id.Disk, to *host, staged id.Disk, frozen bool) *vm.Source {
	source := &vm.Source{Disk: original, Frozen: frozen, Addr: policy.EndpointFrom(from.addr), Key: from.key, Generation: 1}
	from.Assign([]vm.DiskSpec{{ID: original, Tenant: 1, VM: 1, State: vm.DiskReady, Reader: to.key}})
	to.Assign([]vm.DiskSpec{{ID: staged, Tenant: 1, VM: 1, State: vm.DiskStaged, Source: source}})
	return source
}

// asController calls the host as a controller does.
func (h *host) asController() bulk.Peer {
	credentials, err := authority().Credentials(pki.Controller{Cluster: 1, ID: 1}, nil)
	must(h.t, err)
	return h.peer(credentials.DiskClientTLS(h.key))
}

func (h *host) peer(config *tls.Config) bulk.Peer { return bulk.Peer{Addr: h.addr, TLS: config} }

// chain is how QEMU is told of a disk.
func chain(d *store.Disk) string {
	file := func(name string) string { return `"driver":"qcow2","file":{"filename":"` + d.Path(name) + `"}` }
	if d.Standalone() {
		return `'json:{` + file(store.LayerFile) + `}'`
	}
	return `'json:{` + file(store.LayerFile) + `,"backing":{` + file(store.BaseFile) + `}}'`
}

func same(t *testing.T, a, b string) {
	t.Helper()
	diskfiletest.Shell(t, "/", "qemu-img compare "+a+" "+b)
}

// made returns the path of the file "out" that a script makes.
func made(t *testing.T, script string) string {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "disk.raw"), diskfiletest.Raw(1, 4<<20), 0o600))
	diskfiletest.Shell(t, dir, script)
	return filepath.Join(dir, "out")
}
