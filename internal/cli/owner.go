package cli

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/when"
)

// A reportedTime is a moment that remembers how it was written.
type reportedTime struct {
	moment
	text string
}

func (t *reportedTime) Set(text string) error {
	t.text = strings.TrimSpace(text)
	return t.moment.Set(text)
}

// day gives the bounds of a date that came with no time.
func (t *reportedTime) day() (start, end time.Time, ok bool) {
	return when.Day(t.text, local(time.Now()))
}

// loggedEndpoint matches an address and port as tcpdump, BIND, sshd and mail servers write them.
var loggedEndpoint = regexp.MustCompile(`(?i)^\[?(?:::ffff:)?(\d+\.\d+\.\d+\.\d+)\]?(?:(?:[.:#]| port )(\d+))?$`)

// plainEndpoint gives ADDRESS or ADDRESS:PORT. It leaves any other text to be refused.
func plainEndpoint(text string) string {
	if m := loggedEndpoint.FindStringSubmatch(strings.ReplaceAll(strings.TrimSpace(text), "[.]", ".")); m != nil {
		return strings.TrimSuffix(m[1]+":"+m[2], ":")
	}
	return text
}

func ownerCommand() *cobra.Command {
	var at reportedTime
	var within Lifetime
	var q client.PortQuery
	cmd := Command("owner ADDRESS[:PORT]", "Say which tenant and VM has an address or a masqueraded port, or had it", func(s *Session, args []string) error {
		source := plainEndpoint(args[0])
		q.Within, q.Peer = time.Duration(within), plainEndpoint(q.Peer)
		if strings.Contains(source, ":") || q != (client.PortQuery{}) {
			return portOwners(s, source, at, q)
		}
		if _, _, ok := at.day(); ok {
			s.PrintErrln("That asks about the start of the day. Add --within 12h to see all of it.")
		}
		o, err := s.Client.AddressOwnerAt(s.Context(), client.Moment(at.moment), source)
		if err != nil {
			return err
		}
		return s.Print(o, func(t Table) {
			t.header(ownerHeader)
			t.Row(ownerCells(o)...)
			if o.Doubt != "" {
				drawGaps(t, []string{o.Doubt})
			}
		})
	})
	cmd.Example = "  palisade owner 10.64.0.7 --at 2d\n  palisade owner 192.0.2.1:20417 --at 2026-03-01T14:00:00Z --peer 198.51.100.7:25"
	cmd.Flags().Var(&at, "at", "a version, "+when.Forms)
	cmd.Flags().Var(&within, "within", "how far to look on each side of that time, up to 1d (default 1m with a port or a peer)")
	cmd.Flags().StringVar(&q.Peer, "peer", "", "only flows to this `ADDRESS[:PORT]`")
	cmd.Flags().StringVar((*string)(&q.Protocol), "protocol", "", "only flows of tcp, udp or icmp")
	return cmd
}

const ownerHeader = "ADDRESS FLOATING TENANT TENANT-ID VM VM-ID"

func ownerCells(o *client.AddressOwner) []any {
	return []any{o.Address, map[bool]string{true: "yes", false: "no"}[o.Floating], o.TenantName, o.Tenant, o.VMName, o.VM}
}

// portOwners fails if it finds nobody, as the question about a whole address does.
func portOwners(s *Session, text string, at reportedTime, q client.PortQuery) error {
	public, err := netip.ParseAddrPort(text)
	if !strings.Contains(text, ":") {
		public, err = netip.ParseAddrPort(text + ":0")
	}
	if err != nil {
		return fmt.Errorf("%q is not an IPv4 address, or one with a port such as 192.0.2.1:20000", text)
	}
	if start, end, ok := at.day(); ok {
		half := end.Sub(start) / 2
		q.At, q.Within = start.Add(half), max(half, q.Within)
	} else if at.moment != "" && q.At.UnmarshalText([]byte(at.moment)) != nil {
		return errors.New("a search of a period takes no version: give --at " + when.Forms)
	}
	o, err := s.Client.PortOwners(s.Context(), public.Addr().String(), public.Port(), q)
	if err != nil {
		return err
	}
	period := fmt.Sprintf("between %s and %s", local(o.From).Format(time.RFC3339), local(o.Until).Format(time.RFC3339))
	found := len(o.Masqueraded)+len(o.Holders) > 0
	err = s.Print(o, func(t Table) {
		if found {
			drawPortOwners(t, o)
			t.Line("That is for the time %s.", period)
		}
		drawGaps(t, o.Gaps)
	})
	switch {
	case err != nil || found:
		return err
	case len(o.Gaps) > 0:
		return fmt.Errorf("it is not known who sent from %s %s", text, period)
	case q.Peer != "" || q.Protocol != "":
		return fmt.Errorf("no VM sent such a packet from %s %s", text, period)
	}
	return fmt.Errorf("no VM sent from %s %s; if the report's clock may be off, see --within", text, period)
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
		t.header("TENANT TENANT-ID VM VM-ID VM-PORT PORT PROTOCOL PEER FIRST LAST")
	}
	for _, f := range o.Masqueraded {
		t.Row(f.TenantName, f.Tenant, f.VMName, f.VM, f.SourcePort, f.Port, f.Protocol, f.Peer, f.First, f.Last)
		tenants = append(tenants, f.Tenant)
	}
	if len(slices.Compact(tenants)) > 1 {
		t.Line("Several tenants had it in that period: tell them apart by the peer and the time.")
	}
}
