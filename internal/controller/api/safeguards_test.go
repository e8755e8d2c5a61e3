package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// withRepository has two hosts of real guests that reach a repository, and the image debian.
func withRepository(t *testing.T) (*apitest.Cluster, *apitest.Tenant) {
	c := apitest.Start(t)
	c.RunGuests("host-1", "host-2")
	apitest.Must(c.Operator.AddImage(t.Context(), client.Image{Name: "debian", URL: "https://images.example/debian", SHA256: strings.Repeat("ab", 32)}))
	apitest.Must(c.Operator.SetRepository(t.Context(), client.RepositorySpec{Address: "/snapshots"}))
	c.ReachRepository()
	return c, c.NewTenant("acme")
}

func TestAFailingScheduleShowsInItsVMTheStatusAndTheTrail(t *testing.T) {
	c, acme := withRepository(t)
	ctx := t.Context()
	hourly := client.Safeguards{SnapshotEverySeconds: new(3600)}
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "db", Image: "debian", Safeguards: hourly}, client.NoWait()))
	db := apitest.Must(acme.VM(ctx, "db"))
	if s := db.SnapshotSchedule; s.EverySeconds != 3600 || s.Keep != 24 || s.Late || s.Failing || !s.Saved.IsZero() {
		t.Errorf("the new schedule is %+v", s)
	}
	c.MakeDisk(db)
	apitest.Must(c.Operator.Tenant("acme").SetQuota(ctx, client.Quota{Snapshots: new(0)}))
	c.RunSchedules()
	c.RunSchedules()
	if s := apitest.Must(acme.VM(ctx, "db")).SnapshotSchedule; !s.Failing || !strings.Contains(s.Problem, "the quota is 0") {
		t.Errorf("the schedule is %+v", s)
	}
	problems := apitest.Must(c.Operator.Status(ctx)).Problems
	if !slices.ContainsFunc(problems, func(p string) bool {
		return strings.Contains(p, "failing or late: acme/db (tenant acme has 0 snapshots")
	}) {
		t.Errorf("the problems are %q", problems)
	}
	if trail := fmt.Sprint(apitest.Must(client.All(acme.Audit(ctx, client.AuditQuery{})))); !strings.Contains(trail, "snapshot_every_seconds") || !strings.Contains(trail, "are failing") {
		t.Errorf("the trail is %s", trail)
	}
}
