package device

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
)

// Linux forwards what arrives on a device either to anywhere or not at all. So before the agent turns that on for an uplink,
// it gives the device a guard: routing rules that lead only to the host itself and to the gate, and which no flush of a firewall touches.
// A device that forwarded already is the operator's to guard.

// gateTable has a copy of each route to the gate.
const gateTable = 7704

// A guard is the priority of its first rule, which also tells the next agent why it is there.
type guard int

const (
	// untilRouter is for a host that forwarded nothing. It ends if ip_forward is turned on, as Docker does, since the host is then meant to route.
	untilRouter guard = 1100
	// lasting is for a device that the operator kept from forwarding on a host that does route.
	lasting guard = 1110
)

func (g guard) rules(device string) []netlink.Rule {
	// The host's own addresses come first, in case another program has moved their rule to a later place.
	rules := make([]netlink.Rule, 3)
	for i, table := range []int{unix.RT_TABLE_LOCAL, gateTable, unix.RT_TABLE_UNSPEC} {
		r := netlink.NewRule()
		// systemd-networkd deletes every rule that it did not make, but for the kernel's.
		r.Family, r.Priority, r.IifName, r.Table, r.Protocol = netlink.FAMILY_V4, int(g)+i, device, table, unix.RTPROT_KERNEL
		if table == unix.RT_TABLE_UNSPEC {
			r.Type = unix.FR_ACT_BLACKHOLE
		}
		rules[i] = *r
	}
	return rules
}

func sameRule(a netlink.Rule) func(netlink.Rule) bool {
	return func(b netlink.Rule) bool {
		return a.Priority == b.Priority && a.IifName == b.IifName && a.Table == b.Table
	}
}

// guardOf returns the guard that a rule belongs to, or zero.
func guardOf(r netlink.Rule) guard {
	for _, g := range []guard{untilRouter, lasting} {
		if r.Protocol == unix.RTPROT_KERNEL && slices.ContainsFunc(g.rules(r.IifName), sameRule(r)) {
			return g
		}
	}
	return 0
}

func forwardingOf(device string) string { return "ipv4/conf/" + device + "/forwarding" }

// Forward has the host forward between its uplinks and the gate, for so many VMs.
func (s *Switch) Forward(n HostNetwork, uplinks map[int]bool, vms int) error {
	return s.HostNet.Do(func() error {
		// A namespace that only stands for a host lacks the machine's limit on neighbours.
		err := RaiseSetting("ipv4/neigh/default/gc_thresh3", program.HostsNeighbours+program.NeighboursOfAVM*vms)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
			err = nil
		}
		return errors.Join(err, s.forwardForGate(n.Links, uplinks))
	})
}

func (s *Switch) forwardForGate(links []netlink.Link, uplinks map[int]bool) error {
	present, err := ListAgain(func() ([]netlink.Rule, error) { return s.Host.RuleList(netlink.FAMILY_V4) })
	router, routerErr := readSetting("ipv4/ip_forward")
	if err = errors.Join(err, routerErr); err != nil {
		return err
	}
	s.router.Store(int64(router))
	present = slices.DeleteFunc(present, func(r netlink.Rule) bool { return guardOf(r) == 0 })
	guards, devices := map[int]guard{}, []string{GateName}
	var wanted []netlink.Rule
	for _, link := range links {
		index, name := link.Attrs().Index, link.Attrs().Name
		g := s.guards[index] // This outlasts the removal of its rules, and a new name.
		if i := slices.IndexFunc(present, func(r netlink.Rule) bool { return r.IifName == name }); i >= 0 && g == 0 {
			g = guardOf(present[i])
		}
		if g == untilRouter && router != 0 {
			g = 0
		}
		// To a rule, all that the host itself sends arrives on loopback.
		if uplinks[index] && index != program.LoopbackDevice {
			if on, gone := readSetting(forwardingOf(name)); gone == nil && on == 0 {
				g, devices = map[bool]guard{false: untilRouter, true: lasting}[router != 0], append(devices, name)
			}
		}
		if g != 0 {
			guards[index], wanted = g, append(wanted, g.rules(name)...)
		}
	}
	s.guards = guards
	if err := replaceRules(s.Host, present, wanted); err != nil {
		return fmt.Errorf("keeping the host from routing between its networks: %w", err)
	}
	for _, name := range devices {
		if failed := RaiseSetting(forwardingOf(name), 1); !errors.Is(failed, fs.ErrNotExist) {
			err = errors.Join(err, failed)
		}
	}
	return err
}

// RoutingChanged reports whether ip_forward has been switched since the last look. Until the next, the wrong packets are dropped.
func (s *Switch) RoutingChanged() (changed bool) {
	_ = s.HostNet.Do(func() error { // The next look reports any error.
		router, err := readSetting("ipv4/ip_forward")
		changed = err == nil && int64(router) != s.router.Load()
		return err
	})
	return changed
}

// replaceRules adds in order and removes in reverse, so that no guard drops packets while it lacks its exceptions.
func replaceRules(h *netlink.Handle, present, wanted []netlink.Rule) error {
	for _, r := range wanted {
		if !slices.ContainsFunc(present, sameRule(r)) {
			if err := h.RuleAdd(&r); err != nil {
				return err
			}
		}
	}
	for _, r := range slices.Backward(present) {
		if !slices.ContainsFunc(wanted, sameRule(r)) {
			if err := h.RuleDel(&r); err != nil {
				return err
			}
		}
	}
	return nil
}

// stopForwarding undoes forwardForGate in the calling thread's namespace.
func stopForwarding() error {
	rules, err := ListAgain(func() ([]netlink.Rule, error) { return netlink.RuleList(netlink.FAMILY_V4) })
	for _, r := range slices.Backward(rules) {
		if guardOf(r) == 0 {
			continue
		}
		if failed := os.WriteFile(settingsDir+forwardingOf(r.IifName), []byte("0"), 0); failed != nil && !errors.Is(failed, fs.ErrNotExist) {
			return failed
		}
		err = errors.Join(err, netlink.RuleDel(&r))
	}
	return err
}
