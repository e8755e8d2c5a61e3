package device

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
	"github.com/palisade-cloud/palisade/internal/host/nft"
)

// Linux forwards what arrives on a device either to anywhere or not at all. So before the agent turns that on for an uplink,
// it guards the device twice. Routing rules lead only to the host itself and to the gate, and no flush of a firewall touches them.
// An nftables rule drops the rest too, in case those are removed or passed, or the device is renamed, before the agent looks.
// A device that forwarded already is the operator's to guard.

const (
	// gateTable has a copy of each route to the gate.
	gateTable = 7704
	// guardPriority is that of a guard's first routing rule, unless it must go ahead of another's.
	guardPriority = 1100
	// guarded is what the agent sets a device's forwarding to. Linux takes any number but zero for on, so this one tells the next agent
	// whose doing it is. Whoever turns the device's forwarding or ip_forward on, as Docker does, overwrites it and so ends the guard.
	guarded = 7704
)

// guardTables are those of a guard's rules, of which the last drops.
// The host's own addresses come first, in case another program has moved their rule to a later place.
var guardTables = [...]int{unix.RT_TABLE_LOCAL, gateTable, unix.RT_TABLE_UNSPEC}

func guardRules(device string, priority int) []netlink.Rule {
	rules := make([]netlink.Rule, len(guardTables))
	for i, table := range guardTables {
		r := netlink.NewRule()
		// systemd-networkd deletes every rule that it did not make, but for the kernel's.
		r.Family, r.Priority, r.IifName, r.Table, r.Protocol = netlink.FAMILY_V4, priority+i, device, table, unix.RTPROT_KERNEL
		if table == unix.RT_TABLE_UNSPEC {
			r.Type = unix.FR_ACT_BLACKHOLE
		}
		rules[i] = *r
	}
	return rules
}

// guardChain drops what the host would forward from these devices to any other but the gate.
func guardChain(devices []int) chain {
	c := hook("guard", nftables.ChainHookForward, nft.Steps(nft.Meta(expr.MetaKeyOIFNAME).Is([]byte(GateName+"\x00")...), nft.Accept))
	for _, index := range devices {
		// With br_netfilter, what a bridge passes between its own ports comes here too, as from and to the bridge.
		device := nft.Native(uint32(index))
		c.rules = append(c.rules, nft.Steps(nft.Meta(expr.MetaKeyIIF).Is(device...), nft.Meta(expr.MetaKeyOIF).IsNot(device...), nft.Discard))
	}
	return c
}

func sameRule(a netlink.Rule) func(netlink.Rule) bool {
	return func(b netlink.Rule) bool {
		return a.Priority == b.Priority && a.IifName == b.IifName && a.Table == b.Table
	}
}

// presentGuards also returns the priority at which a guard is ahead of every rule that could route a packet.
// Linux puts a rule that is given no priority, as wg-quick's are, before all others.
func presentGuards(h *netlink.Handle) (guards []netlink.Rule, priority int, _ error) {
	rules, err := ListAgain(func() ([]netlink.Rule, error) { return h.RuleList(netlink.FAMILY_V4) })
	priority = guardPriority
	for _, r := range rules {
		switch {
		case r.Protocol == unix.RTPROT_KERNEL && r.IifName != "" && slices.Contains(guardTables[:], r.Table):
			guards = append(guards, r)
		case r.Goto > 0 || r.Table != unix.RT_TABLE_LOCAL && r.Table != unix.RT_TABLE_UNSPEC:
			priority = max(0, min(priority, r.Priority-len(guardTables)))
		}
	}
	return guards, priority, err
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
	present, priority, err := presentGuards(s.Host)
	router, routerErr := readSetting("ipv4/ip_forward")
	if err = errors.Join(err, routerErr); err != nil {
		return err
	}
	s.router.Store(int64(router))
	var (
		wanted  []netlink.Rule
		devices []int
		off     []string
	)
	for _, link := range links {
		index, name := link.Attrs().Index, link.Attrs().Name
		setting, gone := readSetting(forwardingOf(name))
		// To a rule, all that the host itself sends arrives on loopback.
		needed := gone == nil && setting == 0 && uplinks[index] && index != program.LoopbackDevice
		if needed {
			off = append(off, name)
		}
		if !needed && setting != guarded {
			continue
		}
		devices = append(devices, index)
		if link.Type() != "vrf" { // Its own addresses are in a table that the rules would hide.
			wanted = append(wanted, guardRules(name, priority)...)
		}
	}
	if err := errors.Join(s.Rules.guard(devices), replaceRules(s.Host, present, wanted)); err != nil {
		return fmt.Errorf("keeping the host from routing between its networks: %w", err)
	}
	err = forwardFrom(GateName, 1)
	for _, name := range off {
		err = errors.Join(err, forwardFrom(name, guarded))
	}
	return err
}

// forwardFrom turns a device's forwarding on, unless that is on already or the device has gone.
func forwardFrom(device string, value int) error {
	now, err := readSetting(forwardingOf(device))
	if err == nil && now == 0 {
		err = os.WriteFile(settingsDir+forwardingOf(device), []byte(strconv.Itoa(value)), 0)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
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
	var here netlink.Handle
	links, err := ListAgain(here.LinkList)
	present, _, rulesErr := presentGuards(&here)
	for _, link := range links {
		name := forwardingOf(link.Attrs().Name)
		if setting, _ := readSetting(name); setting == guarded { // A device that has gone forwards nothing.
			err = errors.Join(err, os.WriteFile(settingsDir+name, []byte("0"), 0))
		}
	}
	if err = errors.Join(err, rulesErr); err != nil {
		return err
	}
	return replaceRules(&here, present, nil)
}
