package node

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/client"
)

// The default ports. A controller takes three in a row, from APIPort.
const (
	APIPort     = client.DefaultPort
	WitnessPort = 7446
	TunnelPort  = 4789
)

// Addresses are a controller's three TCP endpoints, each as host:port.
type Addresses struct {
	API   string `json:"api"`
	Hosts string `json:"hosts"`
	Peers string `json:"peers"`
}

// ParseEndpoint reads an IPv4 address with an optional port. Names are refused: hosts keep VMs away
// from hosts and controllers by their addresses, and must find them while the DNS is down.
func ParseEndpoint(s string, defaultPort uint16) (netip.AddrPort, error) {
	text := strings.TrimSpace(s)
	if !strings.Contains(text, ":") {
		text = fmt.Sprintf("%s:%d", text, defaultPort)
	}
	endpoint, err := netip.ParseAddrPort(text)
	if err != nil || !endpoint.Addr().Is4() || endpoint.Port() == 0 {
		return netip.AddrPort{}, fmt.Errorf("%q is not an IPv4 address with an optional port, such as 192.0.2.1 or 192.0.2.1:%d", s, defaultPort)
	}
	return endpoint, nil
}

// ParseAddresses reads the API's endpoint. The next port is for hosts, and the one after it for other controllers.
func ParseAddresses(s string) (Addresses, error) {
	api, err := ParseEndpoint(s, APIPort)
	if err != nil {
		return Addresses{}, err
	}
	if api.Port() > math.MaxUint16-2 {
		return Addresses{}, fmt.Errorf("%q: the port is too high, as a controller takes three in a row", s)
	}
	return AddressesAt(api), nil
}

// AddressesAt gives a controller three ports in a row.
func AddressesAt(api netip.AddrPort) Addresses {
	at := func(n uint16) string { return netip.AddrPortFrom(api.Addr(), api.Port()+n).String() }
	return Addresses{API: at(0), Hosts: at(1), Peers: at(2)}
}

// CheckReachable refuses addresses that tell others nothing of where to connect.
func (a Addresses) CheckReachable() error {
	for _, addr := range []string{a.API, a.Hosts, a.Peers} {
		if host, _, err := net.SplitHostPort(addr); err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("%q is not an address that other machines can connect to", addr)
		}
	}
	return nil
}

// CheckLocal refuses addresses that this machine cannot bind.
func (a Addresses) CheckLocal() error {
	host, _, err := net.SplitHostPort(a.API)
	if err != nil {
		return err
	}
	return checkLocal(host)
}

// Bound lists the IPv4 addresses at which others could reach listeners on these. A wildcard stands for all of this machine's.
func (a Addresses) Bound() (bound []netip.Addr, _ error) {
	for _, addr := range []string{a.API, a.Hosts, a.Peers} {
		listener, err := net.ResolveTCPAddr("tcp", addr)
		if err != nil {
			return nil, err
		}
		blocks := []net.Addr{&net.IPNet{IP: listener.IP}}
		if listener.IP == nil || listener.IP.IsUnspecified() {
			if blocks, err = net.InterfaceAddrs(); err != nil {
				return nil, err
			}
		}
		for _, block := range blocks {
			if b, ok := block.(*net.IPNet); ok && b.IP.To4() != nil && b.IP.IsGlobalUnicast() {
				bound = append(bound, netip.AddrFrom4([4]byte(b.IP.To4())))
			}
		}
	}
	slices.SortFunc(bound, netip.Addr.Compare)
	return slices.Compact(bound), nil
}

func checkLocal(ip string) error {
	conn, err := net.ListenPacket("udp4", net.JoinHostPort(ip, "0"))
	if err != nil {
		return fmt.Errorf("%s is not an address of this machine: %w", ip, errors.Unwrap(err))
	}
	return conn.Close()
}

// IsWildcard reports whether a controller that listens here does so at every address of its machine.
func (a Addresses) IsWildcard() bool {
	return slices.ContainsFunc([]string{a.API, a.Hosts, a.Peers}, func(addr string) bool {
		host, _, _ := net.SplitHostPort(addr)
		return host == "" || net.ParseIP(host).IsUnspecified()
	})
}
