package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

// rolloutsShown is how many of the oldest rollouts the table has room for.
const rolloutsShown = 10

func statusCommand() *cobra.Command {
	var wait time.Duration
	cmd := Command("status", "Say whether the cluster is healthy, and what is holding what up", func(s *Session, _ []string) error {
		return ShowStatus(s, wait)
	})
	cmd.Flags().DurationVar(&wait, "wait", 0, "how long to wait for the cluster to become healthy")
	return cmd
}

// ShowStatus prints the cluster's status, once it is healthy or the wait is over, and fails unless it is healthy.
func ShowStatus(s *Session, wait time.Duration) error {
	giveUp := time.Now().Add(wait)
	status, err := s.Client.Status(s.Context())
	for time.Now().Before(giveUp) && s.Context().Err() == nil && (err == nil && !status.Healthy || client.CodeOf(err) == client.CodeUnavailable) {
		time.Sleep(200 * time.Millisecond)
		status, err = s.Client.Status(s.Context())
	}
	if err != nil {
		return err
	}
	if err := s.Print(status, func(t Table) { drawStatus(t, status) }); err != nil || status.Healthy {
		return err
	}
	return errors.New("the cluster is not healthy")
}

func drawStatus(t Table, status *client.Status) {
	drawVerdict(t, status)
	t.Line("")
	t.Row("version", status.Version)
	drawControllers(t, status.Controllers)
	if status.Withheld {
		t.Line("")
		t.Line("Without a quorum your token cannot be checked. For the rest, run `palisade controller status` as root on a controller.")
		return
	}
	t.Row("host leases", counted(status.Hosts, "%d %s"))
	t.Row("host releases", counted(status.HostReleases, "%d on %s"))
	t.Row("witnesses", strings.Join(status.Witnesses, ", "))
	t.Row("tenants", status.Tenants)
	t.Row("VMs", status.VMs)
	t.Row("addresses", fmt.Sprintf("%d of %d free, %d waiting for reuse", status.Addresses.Free, status.Addresses.Total, status.Addresses.Waiting))
	t.Row("changes in flight", status.Pending)
	if len(status.Zones) > 0 {
		t.Line("")
		t.header("ZONE HOSTS LEASED VMS VOTERS WITNESSES")
	}
	for _, z := range status.Zones {
		t.Row(z.Name, z.Hosts, z.Leased, z.VMs, z.Voters, z.Witnesses)
	}
	if len(status.Rollouts) == 0 {
		return
	}
	t.Line("")
	t.header("TENANT VERSION AGE CHANGES PROGRESS")
	for _, r := range status.Rollouts[:min(len(status.Rollouts), rolloutsShown)] {
		t.Row(r.Name, r.Version, time.Duration(r.AgeMS)*time.Millisecond, r.Pending, &r.Progress)
	}
}

func drawVerdict(t Table, status *client.Status) {
	if status.Healthy {
		t.Line("healthy")
	}
	for _, problem := range status.Problems {
		t.Line("problem: %s", problem)
	}
	for _, warning := range status.Warnings {
		t.Line("warning: %s", warning)
	}
	if len(status.KeptDisks) > 0 {
		t.Line("note: hosts keep disks that no VM has (see `palisade disk list --kept`): %s", counted(status.KeptDisks, "%d on %s"))
	}
	if status.FailedVMs > 0 {
		t.Line("note: VMs that have crashed or failed (see `palisade host failed-vms`): %d", status.FailedVMs)
	}
	if status.OldTokens > 0 {
		t.Line("note: tokens that have no recorded maker (keep or revoke each that `palisade review list` shows): %d", status.OldTokens)
	}
}

func drawControllers(t Table, all []client.Controller) {
	var controllers, releases []string
	for _, c := range all {
		releases = append(releases, c.Name+" "+cmp.Or(c.Release, unknown))
		switch {
		case c.Unreachable:
			c.Name += " (unreachable)"
		case c.Leader:
			c.Name += " (leader)"
		case !c.Voter:
			c.Name += " (no vote)"
		}
		controllers = append(controllers, c.Name)
	}
	t.Row("controllers", strings.Join(controllers, ", "))
	t.Row("their releases", strings.Join(releases, ", "))
}

func counted[K ~string](counts map[K]int, format string) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf(format, counts[key], key))
	}
	return strings.Join(parts, ", ")
}
