package state

import (
	"cmp"
	"fmt"
	"net" //nolint:depguard // only to split an address
	"net/netip"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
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

// Controllers returns the replicas' records, by node id. The caller must not modify them.
func (s *fleet) Controllers() []*Controller { return s.controllers }

// HostsAddrs returns where hosts can reach the replicas, or nil unless that has changed since a version.
func (s *fleet) HostsAddrs(since id.Version) []string {
	if s.controllersChanged <= since {
		return nil
	}
	return hostsAddrs(s.controllers)
}

func hostsAddrs(controllers []*Controller) (addrs []string) {
	for _, c := range controllers {
		addrs = append(addrs, c.HostsAddr)
	}
	return addrs
}

// CheckControllerName refuses a name that no controller could announce itself by.
func CheckControllerName(name string) error {
	if _, err := cleanWord("name", name); err != nil {
		return err
	}
	return nil
}

func (w *write) putController(c Controller) *Error {
	var err *Error
	if c.Name, err = cleanWord("name", c.Name); err != nil {
		return err
	}
	if c.Zone, err = cleanZone(c.Zone); err != nil {
		return err
	}
	if c.Node == 0 {
		return refuse(CodeInvalid, "node", "a controller's node id cannot be zero")
	}
	for _, addr := range []string{c.APIAddr, c.HostsAddr, c.PeerAddr} {
		clean, err := cleanText("address", addr, MaxTextLength)
		if _, _, notHostPort := net.SplitHostPort(addr); err != nil || notHostPort != nil || clean != addr {
			return refuse(CodeInvalid, "address", "%q is not of the form host:port", shown(addr))
		}
	}
	others := []*Controller{&c}
	for _, old := range w.controllers {
		switch {
		case old.Equal(&c):
			return nil
		case old.Node == c.Node && w.actor != nil && w.actor.Role.Joins():
			return refuse(CodeConflict, "node", "node %d is controller %s already", c.Node, old.Name)
		case old.Node == c.Node:
			c.Zone = old.Zone
		case fold.Text(old.Name) == fold.Text(c.Name):
			return refuse(CodeNameTaken, "name", "there is a controller called %s already; choose another name, or remove that one first", c.Name)
		case old.PeerAddr == c.PeerAddr && w.actor != nil:
			return refuse(CodeConflict, "addresses", "the controller %s has that address; remove it first", old.Name)
		default:
			others = append(others, old)
		}
	}
	if err := w.checkOutsidePools(&c); err != nil {
		return err
	}
	if err := w.spendJoinToken(); err != nil {
		return err
	}
	slices.SortFunc(others, func(a, b *Controller) int { return cmp.Compare(a.Node, b.Node) })
	barred := w.controllerIPs()
	gains := slices.ContainsFunc(c.Bound, func(a policy.Addr) bool { return !slices.Contains(barred, a) })
	w.setControllers(others)
	if gains || w.actor != nil && len(c.ips()) > 0 {
		// The machine takes calls there only once this is enforced. Its addresses may be listed already, but not yet on every host.
		w.ledger.AwaitNetwork()
	}
	w.record(id.Fleet, fmt.Sprintf("record controller %s at %s", c.Name, c.APIAddr))
	return nil
}

func (w *write) removeController(node uint64) *Error {
	i := slices.IndexFunc(w.controllers, func(c *Controller) bool { return c.Node == node })
	if i < 0 {
		return nil // the leader and the operator both see to it
	}
	if i < 0 {
		return refuse(CodeNotFound, "controller", "there is no controller with node id %d", node)
	}
	name := w.controllers[i].Name
	w.setControllers(slices.Concat(w.controllers[:i], w.controllers[i+1:]))
	w.record(id.Fleet, "remove controller "+name)
	return nil
}

func (w *write) setControllers(controllers []*Controller) {
	if !slices.Equal(hostsAddrs(w.controllers), hostsAddrs(controllers)) {
		w.controllersChanged = w.version
	}
	was := w.controllerIPs()
	w.controllers = controllers
	if now := w.controllerIPs(); !slices.Equal(was, now) {
		w.ledger.SetControllers(now)
		w.recordMachines(withoutPorts(was), withoutPorts(now))
	}
}

// controllerIPs returns the addresses that VMs must not reach. A DNS name gives none.
func (s *fleet) controllerIPs() (ips []policy.Addr) {
	for _, c := range s.controllers {
		ips = append(ips, c.ips()...)
	}
	return sortedSet(ips)
}

// OpenToVMs returns an address of a controller that some host would let its VMs reach.
func (s *State) OpenToVMs(c *Controller) (policy.Addr, bool) {
	fleet := s.asHostsSeeIt()
	for _, a := range c.ips() {
		if s.hostNames.Len() > 0 && fleet.Bars(a, policy.AnyProto, 0) == policy.Allow {
			return a, true
		}
	}
	return 0, false
}

func (c *Controller) ips() []policy.Addr {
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
