package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

func vmProbe() *cobra.Command {
	var count int
	var interval time.Duration
	cmd := Command("probe FROM TO TRAFFIC", "Send a real packet from a simulated VM, and say what became of it", func(s *Session, args []string) error {
		if count < 1 || interval < time.Millisecond {
			return errors.New("--count must be at least 1, and --interval at least 1ms")
		}
		p, err := s.Tenant.Probe(s.Context(), client.ProbeRequest{
			From: client.VMID(args[0]), To: args[1], Traffic: args[2], Count: count, IntervalMS: int(interval.Milliseconds()),
		})
		if err != nil {
			return err
		}
		return s.printVerdict(p.Answered == p.Sent, p, func(t Table) { t.Line("%s from %s to %s: %s", args[2], args[0], args[1], p.Summary) })
	})
	cmd.Flags().IntVar(&count, "count", 1, "packets to send on the one flow, within 5 seconds in all")
	cmd.Flags().DurationVar(&interval, "interval", 10*time.Millisecond, "the time between packets")
	exitCodeFlag(cmd, "unless every packet is answered")
	cmd.Example = "  palisade vm probe web-1 db-1 tcp/5432\n  palisade vm probe web-1 10.0.0.7 icmp --count 100"
	return cmd
}
