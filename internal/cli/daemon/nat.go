package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// natFlags say how a kernel host masquerades.
type natFlags struct {
	address   string
	hostPorts []string
}

func (f *natFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.address, "nat-address", "",
		"the `IP` that VMs are masqueraded as: one of this host's, or a second that your network routes to it (default: the one that the host called the Internet from at its first start)")
	cmd.Flags().StringSliceVar(&f.hostPorts, "host-ports", nil,
		fmt.Sprintf("`PORTS` within %s and %s that stay the host's own, such as 27017,30000-32767", nat.Shared, nat.Private))
}

// natFile keeps the address that a host chose for itself, so that it follows no later change of route.
const natFile = "nat.json"

type natChoice struct {
	Format int `json:"format"`
	// Address is left out if it is the tunnel's, which it then follows.
	Address netip.Addr `json:"address,omitzero"`
}

// config is how the host of a folder masquerades. keep says whether a first choice of address is written there.
func (f natFlags) config(dir string, network node.HostNetwork, keep bool) (config nat.Config, _ error) {
	witness := network.Witness.Port()
	config.HostPorts = []nat.Ports{{First: witness, Last: witness}, {First: network.Tunnel.Port(), Last: network.Tunnel.Port()}}
	for _, text := range f.hostPorts {
		ports, err := nat.ParsePorts(text)
		if err != nil {
			return config, fmt.Errorf("--host-ports: %w", err)
		}
		config.HostPorts = append(config.HostPorts, ports)
	}
	if err := config.Check(); err != nil {
		return config, fmt.Errorf("--host-ports: %w", err)
	}
	if f.address != "" {
		addr, err := netip.ParseAddr(f.address)
		if err != nil || !addr.Is4() || !addr.IsGlobalUnicast() {
			return config, fmt.Errorf("--nat-address: %q is not a unicast IPv4 address, such as 192.0.2.7", f.address)
		}
		config.Addr = policy.AddrFrom(addr)
		return config, nil
	}

	path, choice := filepath.Join(dir, natFile), natChoice{Format: node.Format}
	err := settings.Read(path, node.Format, &choice)
	if errors.Is(err, fs.ErrNotExist) {
		if source := device.DefaultSource(); source != network.Tunnel.Addr() {
			choice.Address = source
		}
		err = nil
		if keep {
			// A full disk must not keep the agent from starting. The next start then chooses again.
			_ = settings.Write(path, choice)
		}
	}
	config.Addr = policy.AddrFrom(network.Tunnel.Addr())
	if choice.Address.IsValid() {
		config.Addr = policy.AddrFrom(choice.Address)
	}
	return config, err
}
