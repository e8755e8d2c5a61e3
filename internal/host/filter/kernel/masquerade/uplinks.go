package masquerade

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/program"
)

// Uplinks keeps the host ready to masquerade. An uplink is a device by which masqueraded packets may leave, and answers come.
type Uplinks struct {
	// Shared says that the NAT address is one of the host's own, so that the uplinks must pick out the answers.
	// It stays set while the address is away, as in a restart of the host's networking.
	Shared bool
	// Known has the devices that have been uplinks since the agent started, so a route that flaps costs no packet. It is nil before the first look.
	Known map[int]bool
	// faults are those that the last repair left.
	faults []string
	// shadowed is what shadowedPorts said at ListedAt.
	shadowed string
	ListedAt time.Time
}

type uplinkPrograms struct{ in, floating, out *bpf.Loaded }

// hooks are those that an uplink needs. Every host's must check what leaves.
func (p uplinkPrograms) hooks(link netlink.Link, shared bool) (hooks []device.Hook) {
	isLoopback := link.Attrs().Index == program.LoopbackDevice
	if shared {
		hooks = append(hooks, device.Arriving(p.in))
	} else if !isLoopback {
		hooks = append(hooks, device.Arriving(p.floating))
	}
	if !isLoopback {
		hooks = append(hooks, device.Leaving(p.out))
	}
	return hooks
}

// SetMoving tells the uplinks which floating addresses are moving, around a change of the host's routes.
// The uplinks must know of an address before its route comes, and until that has gone.
func (t *Table) SetMoving(addrs map[policy.Addr]bool, reroute func() error) error {
	if t.moving != nil && maps.Equal(addrs, t.moving) {
		return reroute()
	}
	t.moving = nil
	err := errors.Join(addKeys(t.Moving, addrs), reroute(), setKeys(t.Moving, addrs))
	if err == nil {
		t.moving = addrs
	}
	return err
}

// linkLen is how many bytes a device's packets have before their IP header.
func linkLen(link netlink.Link) int {
	if kind := link.Attrs().EncapType; kind == "ether" || kind == "loopback" {
		return program.EthLen
	}
	return 0
}

// Repair lets masqueraded packets leave by the host's uplinks. If one of those cannot have its programs, it lets none leave:
// the host could send from a VM's port there, and the VM would get the answer.
func (u *Uplinks) Repair(t *Table, s *device.Switch, n device.HostNetwork, gate netlink.Link) (err error) {
	h := s.Host
	var faults []string
	first, wanted := u.Known == nil, n.Uplinks()
	maps.Copy(wanted, u.Known)
	u.Shared = u.Shared || !t.named || n.Has(t.Config.Addr)
	u.Known = map[int]bool{}
	t.Shared.Gate = uint32(gate.Attrs().Index)
	var tunnelPorts [len(t.Shared.TunnelPorts)]uint16
	copy(tunnelPorts[:], n.TunnelPorts())
	t.Shared.TunnelPorts = tunnelPorts
	for _, link := range n.Links {
		isUplink := wanted[link.Attrs().Index] && link.Attrs().Name != device.GateName
		var hooks []device.Hook
		if isUplink {
			hooks = t.uplinkPrograms[linkLen(link)].hooks(link, u.Shared)
		}
		var failed error
		if len(hooks) > 0 {
			failed = device.AttachBeside(h, link, hooks...)
		}
		if first {
			err = errors.Join(err, device.DetachBeside(h, link, hooks...))
		}
		if failed != nil && !errors.Is(failed, unix.ENODEV) {
			faults = append(faults, nat.Stopped+failed.Error())
		}
		if isUplink {
			u.Known[link.Attrs().Index] = true
		}
	}
	if !t.named && !n.Has(t.Config.Addr) {
		faults = append(faults, fmt.Sprintf("%sit no longer has its NAT address %s: restart its agent with another --nat-address", nat.Stopped, t.Config.Addr))
	}
	open := u.Known
	if len(faults) > 0 {
		open = nil
	}
	u.faults = faults
	if u.Shared && !n.Has(gateAddr) {
		err = errors.Join(err, h.AddrReplace(gate, &netlink.Addr{IPNet: netlink.NewIPNet(gateAddr.IP().AsSlice()), Scope: unix.RT_SCOPE_HOST}))
	}
	return errors.Join(err, setKeys(t.Uplinks, open))
}

// Survey keeps the host's settings as masquerading needs them. The faults are what the operator must mend.
func (u *Uplinks) Survey(t *Table, s *device.Switch) (faults []string, err error) {
	if u.Shared {
		err = s.HostNet.Do(func() error {
			u.findShadowed(t.Config)
			return errors.Join(admitOwnAddress(), reservePorts())
		})
	}
	faults = slices.Concat(u.faults, t.addressFaults())
	if u.shadowed != "" {
		faults = append(faults, u.shadowed)
	}
	return faults, err
}

// findShadowed does not look each time, since Linux walks the machine's tables of sockets to answer.
func (u *Uplinks) findShadowed(config nat.Config) {
	const every = 2 * time.Second
	if time.Since(u.ListedAt) < every {
		return
	}
	var err error
	u.ListedAt = time.Now()
	if u.shadowed, err = shadowedPorts(config); err != nil {
		u.shadowed = "its agent failed in " + err.Error()
	}
}

// gateAddr is no use to anyone. Linux checks a packet's source strictly on a device that has no address, whatever its settings.
const gateAddr policy.Addr = 169<<24 | 254<<16 | 2<<8 | 1

// admitOwnAddress has the host forward what comes from the gate with one of its own addresses as the source.
func admitOwnAddress() error {
	const loose = 2 // Linux goes by the higher of the device's rp_filter and the host's.
	return errors.Join(device.RaiseSetting("ipv4/conf/"+device.GateName+"/accept_local", 1), device.RaiseSetting("ipv4/conf/"+device.GateName+"/rp_filter", loose))
}

// reservePorts keeps the host's sockets from being given the VMs' ports, however wide its own range is.
func reservePorts() error {
	const path = "/proc/sys/net/ipv4/ip_local_reserved_ports"
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	reserved := strings.FieldsFunc(string(text), func(r rune) bool { return r == ',' || r == '\n' })
	missing := slices.DeleteFunc([]nat.Ports{nat.Shared, nat.Private}, func(ours nat.Ports) bool {
		return slices.ContainsFunc(reserved, func(text string) bool {
			r, _ := nat.ParsePorts(text) // Linux wrote it.
			return r.Has(ours.First) && r.Has(ours.Last)
		})
	})
	if len(missing) == 0 {
		return nil
	}
	for _, r := range missing {
		reserved = append(reserved, r.String())
	}
	return os.WriteFile(path, []byte(strings.Join(reserved, ",")), 0)
}
