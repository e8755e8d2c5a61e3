package cli

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

func vmLimit() *cobra.Command {
	var patch client.LimitsPatch
	cmd := editCommand("limit VM...", "Change VMs' limits of bandwidth and disk, with no restart (operators only)", func(_ *Session, args []string) ([]client.Edit, error) {
		return each(args, func(v client.VMID) client.Edit {
			return client.Edit{LimitVM: &client.LimitVM{VM: v, LimitsPatch: patch}}
		}), nil
	})
	cmd.Example = "  palisade vm limit -t acme db-1 --bandwidth 2G --disk-iops 10000\n  palisade vm limit -t acme db-1 --bandwidth default"
	return withLimitFlags(cmd, &patch)
}

func defaultLimitsCommand() *cobra.Command {
	var patch client.LimitsPatch
	set := Command("set", "Change them, also for the VMs that run", func(s *Session, _ []string) error {
		return s.printLimits(s.Client.SetDefaultLimits(s.Context(), patch))
	})
	show := Command("show", "Show them", func(s *Session, _ []string) error { return s.printLimits(s.Client.DefaultLimits(s.Context())) })
	return parent("default-limits", "Limit the bandwidth and disk of VMs that have no limits of their own", withLimitFlags(set, &patch), show)
}

func (s *Session) printLimits(l *client.Limits, err error) error {
	if err != nil {
		return err
	}
	return s.Print(l, func(t Table) { drawLimits(t, *l, true) })
}

func drawLimits(t Table, l client.Limits, hasDisk bool) {
	t.Row("bandwidth", fmt.Sprintf("%d Mbit/s and %d packets a second, each way", l.BandwidthMbit, l.PacketsPerSecond))
	if hasDisk {
		t.Row("disk limit", fmt.Sprintf("%d operations and %d MiB a second", l.DiskIOPS, l.DiskMiBPerSecond))
	}
}

func withLimitFlags(cmd *cobra.Command, patch *client.LimitsPatch) *cobra.Command {
	f := cmd.Flags()
	f.Var(limitFlag{&patch.BandwidthMbit, parseMegabits}, "bandwidth", `each way, in Mbit/s or such as 2.5G, or "default"`)
	f.Var(limitFlag{&patch.DiskIOPS, parseOperations}, "disk-iops", `reads and writes in a second, or "default"`)
	f.Var(limitFlag{&patch.DiskMiBPerSecond, parseThroughput}, "disk-throughput", `in MiB/s or such as 1G, or "default"`)
	cmd.MarkFlagsOneRequired("bandwidth", "disk-iops", "disk-throughput")
	return cmd
}

// limitFlag is a flag for one field of a client.LimitsPatch.
type limitFlag struct {
	field **int
	parse func(string) (int, error)
}

func (limitFlag) Type() string   { return "limit" }
func (limitFlag) String() string { return "" }

func (f limitFlag) Set(text string) error {
	if fold.Text(text) == "default" {
		*f.field = new(0)
		return nil
	}
	n, err := f.parse(strings.TrimSpace(text))
	if err == nil && n < 1 { // Some would mean no limit by zero, and others no traffic.
		return errors.New(`give at least 1, or "default"; every VM has a limit, which may be as high as 1000000`)
	}
	*f.field = &n
	return err
}

// megabits leaves out a capital B, which means bytes.
var megabits = regexp.MustCompile(`^(\d{1,9}(?:\.\d{1,3})?) ?(?:((?i)[mg])(?:(?i:bits?)|b|bps)?(?:/s)?)?$`)

func parseMegabits(text string) (int, error) {
	if m := megabits.FindStringSubmatch(text); m != nil {
		if fold.Text(m[2]) == "g" {
			m[1] += "e3"
		}
		if n, err := strconv.ParseFloat(m[1], 64); err == nil && n == math.Trunc(n) {
			return int(n), nil
		}
	}
	return 0, errors.New("give a whole number of Mbit/s, such as 500, 500Mbit or 2.5G; these are bits, not bytes")
}

func parseOperations(text string) (int, error) {
	n, err := strconv.Atoi(text)
	if err != nil {
		return 0, errors.New("give a whole number, such as 10000")
	}
	return n, nil
}

func parseThroughput(text string) (int, error) {
	var m mebibytes
	err := m.Set(strings.TrimSuffix(text, "/s"))
	return int(m), err
}
