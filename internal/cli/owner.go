package cli

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

func ownerCommand() *cobra.Command {
	var at moment
	var within Lifetime
	var q client.PortQuery
	cmd := Command("owner ADDRESS[:PORT]", "Say which tenant and VM has an address or a masqueraded port, or had it", func(s *Session, args []string) error {
		q.Within = time.Duration(within)
		if strings.Contains(args[0], ":") {
			return portOwners(s, args[0], at, q)
		}
		if q != (client.PortQuery{}) {
			return errors.New("--peer, --protocol and --within need a port, as in 192.0.2.1:20000")
		}
		o, err := s.Client.AddressOwnerAt(s.Context(), client.Moment(at), args[0])
		if err != nil {
			return err
		}
		return s.Print(o, func(t Table) {
			t.header(ownerHeader)
			t.Row(ownerCells(o)...)
		})
	})
	cmd.Example = "  palisade owner 10.64.0.7 --at 2d\n  palisade owner 192.0.2.1:20417 --at 2026-03-01T14:00:00Z --peer 198.51.100.7:25"
	cmd.Flags().Var(&at, "at", "a version, "+timeForms)
	cmd.Flags().Var(&within, "within", "with a port: how far to look on each side of that time, up to 1d (default 1m)")
	cmd.Flags().StringVar(&q.Peer, "peer", "", "with a port: only flows to this `ADDRESS[:PORT]`")
	cmd.Flags().StringVar((*string)(&q.Protocol), "protocol", "", "with a port: only flows of tcp, udp or icmp")
	return cmd
}

const ownerHeader = "ADDRESS FLOATING TENANT TENANT-ID VM VM-ID"

func ownerCells(o *client.AddressOwner) []any {
	return []any{o.Address, map[bool]string{true: "yes", false: "no"}[o.Floating], o.TenantName, o.Tenant, o.VMName, o.VM}
}

// portOwners fails if it finds nobody, as the question about a whole address does.
func portOwners(s *Session, text string, at moment, q client.PortQuery) error {
	public, err := netip.ParseAddrPort(strings.TrimSpace(text))
	if err != nil {
		return fmt.Errorf("%q is not an IPv4 address with a port, such as 192.0.2.1:20000", text)
	}
	if at != "" && q.At.UnmarshalText([]byte(at)) != nil {
		return errors.New("with a port, --at takes no version: give " + timeForms)
	}
	o, err := s.Client.PortOwners(s.Context(), public.Addr().Unmap().String(), public.Port(), q)
	if err != nil {
		return err
	}
	err = s.Print(o, func(t Table) { drawPortOwners(t, o) })
	period := fmt.Sprintf("between %s and %s", o.From.Format(time.RFC3339), o.Until.Format(time.RFC3339))
	switch {
	case err != nil || len(o.Masqueraded)+len(o.Holders) > 0:
		return err
	case len(o.Gaps) > 0:
		return fmt.Errorf("it is not known who sent from %s %s", public, period)
	case q.Peer != "" || q.Protocol != "":
		return fmt.Errorf("no VM sent such a packet from %s %s", public, period)
	}
	return fmt.Errorf("no VM sent from %s %s; if the report's clock may be off, see --within", public, period)
}

func drawPortOwners(t Table, o *client.PortOwners) {
	var tenants []client.TenantID
	if len(o.Holders) > 0 {
		t.header(ownerHeader + " FROM UNTIL")
	}
	for _, h := range o.Holders {
		t.Row(append(ownerCells(&h.AddressOwner), h.From, h.Until)...)
		tenants = append(tenants, h.Tenant)
	}
	if len(o.Masqueraded) > 0 {
		t.header("TENANT TENANT-ID VM VM-ID VM-PORT PROTOCOL PEER FIRST LAST")
	}
	for _, f := range o.Masqueraded {
		t.Row(f.TenantName, f.Tenant, f.VMName, f.VM, f.SourcePort, f.Protocol, f.Peer, f.First, f.Last)
		tenants = append(tenants, f.Tenant)
	}
	if len(slices.Compact(tenants)) > 1 {
		t.Line("Several tenants had it in that period: tell them apart by the peer and the time.")
	}
	drawGaps(t, o.Gaps)
}
