package model

import (
	"net/netip"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Controller is a replica's record. The addresses are host:port.
type Controller struct {
	Node      uint64 `cbor:"1,keyasint"`
	Name      string `cbor:"2,keyasint"`
	APIAddr   string `cbor:"3,keyasint"`
	HostsAddr string `cbor:"4,keyasint"`
	PeerAddr  string `cbor:"5,keyasint"`
	// Key ties an enrolment to the request that made it. The controller clears it once it has its seat.
	Key [32]byte `cbor:"6,keyasint"`
	// Bound has the further addresses at which it listens, as it does behind NAT.
	Bound []policy.Addr `cbor:"50,keyasint,omitempty"`
	// Zone is that of its first record, until UpdateController sets another.
	Zone string `cbor:"840,keyasint,omitempty"`
}

// CheckControllerName refuses a name that no controller could announce itself by.
func CheckControllerName(name string) error {
	if _, err := CleanWord("name", name); err != nil {
		return err
	}
	return nil
}

func (c *Controller) IPs() []policy.Addr {
	ips := slices.Clone(c.Bound)
	for _, addr := range []string{c.APIAddr, c.HostsAddr, c.PeerAddr} {
		if parsed, err := netip.ParseAddrPort(addr); err == nil && policy.AddrFrom(parsed.Addr()) != 0 {
			ips = append(ips, policy.AddrFrom(parsed.Addr()))
		}
	}
	return ips
}

// Equal reports whether two records say the same of all that a controller decides itself, which its zone is not.
func (c *Controller) Equal(d *Controller) bool {
	return c.Node == d.Node && c.Name == d.Name && c.APIAddr == d.APIAddr && c.HostsAddr == d.HostsAddr && c.PeerAddr == d.PeerAddr &&
		c.Key == d.Key && slices.Equal(c.Bound, d.Bound)
}
