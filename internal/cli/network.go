package cli

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

func networkCommand() *cobra.Command {
	type call = func(*client.Client, context.Context, string, ...client.WriteOption) (*client.Change, error)
	decide := func(verb, example, short string, send call) *cobra.Command {
		cmd := writeCommand(verb+" CIDR", short, func(s *Session, args []string) error {
			return s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
				return send(s.Client, ctx, args[0], opts...)
			})
		})
		cmd.Example = "  palisade network " + verb + " " + example
		return cmd
	}
	open := decide("open", "10.20.0.0/16", "Let tenants' rules reach a private network, but for any part that has been closed", (*client.Client).OpenNetwork)
	shut := decide("close", "198.51.100.0/24", "Keep every VM from a network, such as a public one that holds your machines", (*client.Client).CloseNetwork)
	forget := decide("forget", "10.20.0.0/16", "Take a network off the list, so that the one around it decides again", (*client.Client).ForgetNetwork)
	list := Command("list", "List the open and closed networks, and show the settings", listNetworks)
	list.Aliases = []string{"show"}
	return parent("network", "Open and close the networks around the VMs, and set the MTU and your DNS zones", list, open, shut, forget, setNetworkCommand())
}

func listNetworks(s *Session, _ []string) error {
	n, err := s.Client.Network(s.Context())
	if err != nil {
		return err
	}
	return s.Print(n, func(t Table) {
		t.header("NETWORK STATE BY")
		for _, o := range n.Networks {
			by := map[bool]string{true: "default", false: "operator"}[o.Default]
			if o.Suspended {
				by = "restore"
			}
			t.Row(o.CIDR, map[bool]string{true: "open", false: "closed"}[o.Open], by)
		}
		t.Line("The smallest network that holds an address decides, and all other addresses are open.")
		if len(n.Resolvers) > 0 {
			t.Line("Port 53 is open on the guests' resolvers: %s.", strings.Join(n.Resolvers, ", "))
		}
		if len(n.DNSZones) > 0 {
			t.Line("Your resolvers answer for %s, where VMs keep %d names from before.", strings.Join(n.DNSZones, ", "), len(n.KeptNames))
		}
		t.Line("The MTU is %d between hosts, and %d in VMs. A released floating address rests for %v.", n.MTU, n.GuestMTU, n.FloatingRest())
		if n.ReplacingSecret {
			t.Line("Hosts are moving to a new secret for the tunnel.")
		}
		if !n.Enforced {
			t.Line("Some hosts have yet to enforce the latest change.")
		}
	})
}

// DNSZones reads the values of a flag that lists zones. It is never nil.
func DNSZones(given []string) []string {
	zones := strings.Fields(strings.Join(given, " "))
	if len(zones) == 1 && strings.EqualFold(zones[0], "none") {
		return []string{}
	}
	return zones
}

func setNetworkCommand() *cobra.Command {
	var mtu int
	var rest time.Duration
	var zones []string
	cmd := writeCommand("set", "Change the network's settings", func(s *Session, _ []string) error {
		var settings client.NetworkSettings
		if s.Command.Flags().Changed("mtu") {
			settings.MTU = &mtu
		}
		if s.Command.Flags().Changed("floating-rest") {
			if rest%time.Second != 0 {
				return errors.New("--floating-rest takes whole seconds")
			}
			settings.FloatingRestSeconds = new(int(rest / time.Second))
		}
		if s.Command.Flags().Changed("dns-zones") {
			settings.DNSZones = new(DNSZones(zones))
		}
		if settings == (client.NetworkSettings{}) {
			return errors.New("nothing to set: give --mtu, --floating-rest or --dns-zones")
		}
		return s.write(func(ctx context.Context, opts []client.WriteOption) (*client.Change, error) {
			return s.Client.SetNetwork(ctx, settings, opts...)
		})
	})
	cmd.Example = "  palisade network set --mtu 9000\n  palisade network set --floating-rest 24h\n  palisade network set --dns-zones corp.internal,lab.internal"
	cmd.Flags().IntVar(&mtu, "mtu", 0, "the MTU between hosts, from 1280 to 9000; VMs get 50 less, and none may be running")
	cmd.Flags().DurationVar(&rest, "floating-rest", 0, "how long a released floating address is kept from other tenants")
	cmd.Flags().StringSliceVar(&zones, "dns-zones", nil, "all of your own `ZONE`s under .internal, which hosts pass on to --guest-dns, or none")
	return cmd
}
