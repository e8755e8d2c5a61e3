package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/when"
)

func clockCommand() *cobra.Command {
	show := Command("show", "Show the cluster's date, and how far each machine's clock is from it", func(s *Session, _ []string) error {
		return s.printClock(s.Client.Clock(s.Context()))
	})
	start := Command("start TIME", "Give the date to a cluster whose clock has stopped", func(s *Session, args []string) error {
		date := time.Now()
		if !strings.EqualFold(strings.TrimSpace(args[0]), "now") {
			if err := (timeFlag{&date, when.Moment}).Set(args[0]); err != nil {
				return err
			}
		}
		return s.printClock(s.Client.StartClock(s.Context(), date))
	})
	start.Long = start.Short + `.

The clock stops after a restore, until two clocks agree on the time. It also stops if every machine has rebooted, and most do not
agree on how long they were off. TIME is the present time, and "now" takes it from this machine, so check that first.
Every rule, block and token that was to end by then ends for good.`
	start.Example = "  palisade clock start now"
	return parent("clock", "See the clock by which things end and are billed", show, start)
}

func (s *Session) printClock(c *client.Clock, err error) error {
	if err != nil {
		return err
	}
	return s.Print(c, func(t Table) {
		if c.Stopped {
			t.Row("clock", "stopped: see `palisade status`")
			return
		}
		t.Row("date", c.Date)
		for _, m := range c.Machines {
			switch off := (time.Duration(m.AheadSeconds) * time.Second).Abs().String(); {
			case m.AheadSeconds > 0:
				t.Row(m.Name, off+" ahead")
			case m.AheadSeconds < 0:
				t.Row(m.Name, off+" behind")
			default:
				t.Row(m.Name, "agrees")
			}
		}
	})
}
