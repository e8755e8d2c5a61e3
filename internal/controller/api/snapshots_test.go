package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestOnlyOperatorsSeeTheRepositoryAndNobodyItsSecret(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	acme := c.NewTenant("acme")
	c.RunGuests("host-1", "host-2")
	spec := client.RepositorySpec{Address: " HTTPS://s3.example/bucket/ ", AccessKey: "access", SecretKey: "hunter2\n"}
	_, setErr := acme.Client.SetRepository(ctx, spec)
	_, getErr := acme.Client.Repository(ctx)
	_, unsetErr := c.Operator.Repository(ctx)
	if got := fmt.Sprintln(client.CodeOf(setErr), client.CodeOf(getErr), client.CodeOf(unsetErr)); got != "forbidden forbidden not_found\n" {
		t.Errorf("the refusals are %s", got)
	}
	set := apitest.Must(c.Operator.SetRepository(ctx, spec))
	if set.Address != "https://s3.example/bucket" || set.HostsUnchecked != 2 || strings.Contains(fmt.Sprint(set), "hunter2") {
		t.Errorf("the repository is %+v", set)
	}
}

func TestRequestsAboutSnapshotsNameWhatIsWrong(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	acme := c.NewTenant("acme")
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "web"}))
	refusal := func(_ any, err error) error { return err }
	for says, err := range map[string]error{
		"and so no disk":            refusal(acme.CreateSnapshot(ctx, client.SnapshotSpec{VM: "web"})),
		`no VM called "db"`:         refusal(acme.CreateSnapshot(ctx, client.SnapshotSpec{VM: "db"})),
		"would be taken for an id":  refusal(acme.CreateSnapshot(ctx, client.SnapshotSpec{VM: "web", Name: "snap-0123456789abcdef"})),
		`no snapshot called "gone"`: acme.DeleteSnapshot(ctx, "gone"),
		"name the snapshot":         refusal(acme.RestoreVM(ctx, "web", "")),
		`no snapshot called ""`:     refusal(acme.CreateVM(ctx, client.VMSpec{FromSnapshot: " "})),
		"and not both":              refusal(acme.CreateVM(ctx, client.VMSpec{FromSnapshot: "a", Image: "b"})),
		"cannot be negative":        refusal(c.Operator.Tenant("acme").SetQuota(ctx, client.Quota{Snapshots: new(-1)})),
	} {
		if !strings.Contains(fmt.Sprint(err), says) {
			t.Errorf("got %v, want %q", err, says)
		}
	}
}
