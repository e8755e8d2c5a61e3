package node

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/access"
	"github.com/palisade-cloud/palisade/internal/node/pki"
	"github.com/palisade-cloud/palisade/internal/node/reachable"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

const (
	hostFile     = "host.json"
	hostCertFile = "host.crt"
	hostKeyFile  = "host.key"
)

// HostSpec is what a host tells the cluster of itself when it enrols.
type HostSpec struct {
	Name, Zone, Rack string
	CPUs, MemoryMiB  int
	// MakeStore, unless nil, is called once the host's folder exists. It returns the id of the store for its disks, if there is one.
	MakeStore func() (id.Store, error)
}

// HostNetwork is where a host is on the operator's network.
type HostNetwork struct {
	// Tunnel receives VM traffic from other hosts.
	Tunnel netip.AddrPort `json:"tunnel"`
	// Witness receives other hosts' requests to extend their leases.
	Witness netip.AddrPort `json:"witness"`
	// Source, if set, is the address that connections to controllers come from.
	Source netip.Addr `json:"source,omitzero"`
}

// Check refuses addresses that other hosts could not reach, or that are not this machine's. A host that
// enrolled with one could never run, so it is better told now.
func (n HostNetwork) Check() error {
	if n.Tunnel.Addr().IsUnspecified() || n.Tunnel.Addr().IsMulticast() {
		return fmt.Errorf("%v is not an address that other machines can reach", n.Tunnel.Addr())
	}
	if n.Witness.Port() == 0 || n.Witness == n.Tunnel {
		return fmt.Errorf("the witness needs a fixed port of its own, not %d", n.Witness.Port())
	}
	return checkLocal(n.Tunnel.Addr().String())
}

type hostSettings struct {
	Format int    `json:"format"`
	Name   string `json:"name"`
	HostID string `json:"id"`
	// Controllers are the addresses that served hosts at enrolment.
	Controllers []string `json:"controllers"`
	// Peers are the hosts that were witnesses then.
	Peers []netip.AddrPort `json:"peers,omitempty"`
	HostNetwork
	// EnrolledAt is the address that the cluster was given then. Releases before 0.7.0 did not note it.
	EnrolledAt netip.Addr `json:"enrolled_at,omitzero"`
}

// An Enrolment is a host's identity.
type Enrolment struct {
	ID id.Host
	// Controllers are the addresses that serve hosts.
	Controllers []string
	*pki.HostCredentials
}

// Enrol enrols a host and keeps nothing on disk. c is invitation.Client(), which many calls at once may share.
func Enrol(ctx context.Context, c *client.Client, invitation access.Access, spec HostSpec) (*Enrolment, error) {
	key, err := pki.NewKey()
	if err != nil {
		return nil, err
	}
	answer, err := enrol(ctx, c, spec, "", key)
	if err != nil {
		return nil, err
	}
	return newEnrolment(string(answer.Host), answer.Controllers, []byte(invitation.CA), []byte(answer.Certificate), pki.KeyPEM(key))
}

func enrol(ctx context.Context, c *client.Client, spec HostSpec, address string, key crypto.Signer) (*client.HostEnrolment, error) {
	request, err := pki.NewRequest(key)
	if err != nil {
		return nil, err
	}
	var store string
	if spec.MakeStore != nil {
		made, err := spec.MakeStore()
		if err != nil {
			return nil, fmt.Errorf("making the store for the host's disks: %w", err)
		} else if made != 0 {
			store = made.String()
		}
	}
	return c.EnrolHost(ctx, client.EnrolHostRequest{
		Name: spec.Name, Zone: spec.Zone, Rack: spec.Rack, CPUs: spec.CPUs, MemoryMiB: spec.MemoryMiB, Store: store, CSR: string(request), Address: address,
	})
}

func newEnrolment(hostID string, controllers []string, authority, cert, key []byte) (*Enrolment, error) {
	host, ok := id.ParseHost(hostID)
	if !ok {
		return nil, fmt.Errorf("%q is not a host's id", hostID)
	}
	credentials, err := pki.LoadHost(authority, cert, key)
	return &Enrolment{host, controllers, credentials}, err
}

// CreateHost enrols a host and writes its folder.
func CreateHost(ctx context.Context, dir string, invitation access.Access, spec HostSpec, network HostNetwork) (client.HostID, error) {
	if IsHost(dir) {
		return "", fmt.Errorf("%s is already set up; to enrol it again, remove its %s, %s and %s, and keep the rest, which holds its VMs and their disks",
			dir, hostFile, hostKeyFile, hostCertFile)
	}
	f, err := CreateFolder(dir, hostFile)
	if err != nil {
		return "", err
	}
	defer f.Close()
	// The key is on disk before the cluster hears of it. If the answer is lost, the next attempt
	// shows the same key, and so is not refused as another machine that wants the same name.
	key, err := f.hostKey()
	if err != nil {
		return "", err
	}
	c, err := invitation.Client()
	if err != nil {
		return "", err
	}
	defer c.Close()
	answer, err := enrol(ctx, c, spec, network.Tunnel.Addr().String(), key)
	if err != nil {
		return "", err
	}
	if err := errors.Join(f.WriteFile(AuthorityFile, []byte(invitation.CA)), f.WriteFile(hostCertFile, []byte(answer.Certificate))); err != nil {
		return "", err
	}
	s := hostSettings{Format: Format, Name: spec.Name, HostID: string(answer.Host), Controllers: answer.Controllers, HostNetwork: network, EnrolledAt: network.Tunnel.Addr()}
	for _, witness := range answer.Witnesses {
		peer, err := netip.ParseAddrPort(witness)
		if err != nil {
			return "", err
		}
		s.Peers = append(s.Peers, peer)
	}
	return answer.Host, settings.Write(f.Path(hostFile), s)
}

func (f Folder) hostKey() (crypto.Signer, error) {
	keyPEM, err := os.ReadFile(f.Path(hostKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		key, err := pki.NewKey()
		if err != nil {
			return nil, err
		}
		return key, f.WriteFile(hostKeyFile, pki.KeyPEM(key))
	} else if err != nil {
		return nil, err
	}
	return pki.ParseKey(keyPEM)
}

// A Host is an open host's folder.
type Host struct {
	Folder
	Name string
	// Peers are the hosts that were witnesses at its enrolment.
	Peers []netip.AddrPort
	// EnrolledAt is the address that it enrolled with, if that is known.
	EnrolledAt netip.Addr
	HostNetwork
	*Enrolment
}

// IsHost reports whether dir is the folder of an enrolled host.
func IsHost(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, hostFile))
	return err == nil
}

// OpenHost claims a host's folder until Close.
func OpenHost(dir string) (*Host, error) {
	var s hostSettings
	f, err := OpenFolder(dir, hostFile, "`palisade agent join`", &s)
	if err != nil {
		return nil, err
	}
	h := &Host{Folder: f, Name: s.Name, Peers: s.Peers, EnrolledAt: s.EnrolledAt, HostNetwork: s.HostNetwork}
	files, err := f.ReadFiles(AuthorityFile, hostCertFile, hostKeyFile)
	if err == nil {
		h.Enrolment, err = newEnrolment(s.HostID, s.Controllers, files[0], files[1], files[2])
	}
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return h, nil
}

// ReadHost returns what a host's folder says of it, without the lock that its agent holds.
func ReadHost(dir string) (name string, _ HostNetwork, _ error) {
	var s hostSettings
	err := settings.Read(filepath.Join(dir, hostFile), Format, &s)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s is not a host's folder: run this on a host, with its agent's --dir", dir)
	}
	return s.Name, s.HostNetwork, err
}

// Dial makes a TCP connection to a controller. The kernel ends it once the other end has acknowledged nothing
// for timing.DeadLink, and probes one that waits. So a slow controller keeps it, and a dead path does not.
func (h *Host) Dial(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: timing.Renew, Interval: timing.Renew},
		Control: func(network, address string, raw syscall.RawConn) error {
			var refused error
			err := raw.Control(func(fd uintptr) {
				refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timing.DeadLink.Milliseconds()))
			})
			return errors.Join(err, refused, reachable.FromAfar(network, address, raw))
		},
	}
	if h.Source.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(h.Source, 0))
	}
	return dialer.DialContext(ctx, "tcp", addr)
}

// RenewFrom gets a new certificate from the controller that serves hosts at addr, and stores it.
func (h *Host) RenewFrom(ctx context.Context, addr string) error {
	conn, err := h.Dial(ctx, addr)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	return h.Renew(conn, func(cert []byte) error { return h.WriteFile(hostCertFile, cert) })
}
