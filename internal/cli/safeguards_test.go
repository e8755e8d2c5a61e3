package cli_test

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestATenantSavesProtectsAndRecoversItsVM(t *testing.T) {
	c, operator, acme := setUp(t)
	c.RunGuests("host-1", "host-2")
	operator.sees("image add debian https://images.example/d.qcow2 "+strings.Repeat("AB", 32), "registered")
	operator.sees("vm create db --image debian --host host-1 -t acme", "enforced")
	acme.fails("vm update db --snapshot-every 1h", "no place for snapshots")
	apitest.Must(c.Operator.SetRepository(t.Context(), client.RepositorySpec{Address: "/snapshots"}))
	c.ReachRepository()
	for flags, says := range map[string]string{
		"--snapshot-every 10": "such as 15m", "--snapshot-every 0s": "or off", "--snapshot-every 30s": "from a minute", "--keep 3": "no schedule",
		"--snapshot-every 1h --keep 0": "from 1 to 180", "--recover yes": "auto, off, or a time", "--recover auto": "needs a schedule",
	} {
		acme.fails("vm update db "+flags, says)
	}
	acme.sees("vm update db --snapshot-every 1D --keep 7 --protect --recover AUTO", "enforced")
	acme.sees("vm show db", `(?s)protected +yes.*lost for 10m.*every 1d, keeping 7.*last saved +never`)
	acme.fails("vm delete db", "is protected")

	tenant := c.Operator.Tenant("acme")
	c.MakeDisk(apitest.Must(tenant.VM(t.Context(), "db")))
	c.RunSchedules()
	saved := apitest.Must(client.All(tenant.Snapshots(t.Context(), "db")))[0]
	c.ReportTaken("host-1", saved.ID)
	acme.sees("snapshot list db", "ready,scheduled")
	c.Fence("host-1")
	c.Fence("host-1")
	acme.sees("vm show db", "recovery due")
	acme.sees("vm recover db --no-wait", `acme/db +goes back to .*`+string(saved.ID))
	acme.sees("vm show db", "recovered to")
	acme.sees("vm update db --snapshot-every off --recover off --protect=false", "enforced")
	acme.sees("vm delete db", "enforced")
}

func TestAVMShowsWhatARestoreOfTheClusterHasPaused(t *testing.T) {
	c, operator, _ := setUp(t)
	c.RunGuests("host-1", "host-2")
	operator.sees("image add debian https://images.example/d.qcow2 "+strings.Repeat("AB", 32), "registered")
	apitest.Must(c.Operator.SetRepository(t.Context(), client.RepositorySpec{Address: "/snapshots"}))
	c.ReachRepository()
	operator.sees("vm create db --image debian --snapshot-every 1h --recover auto -t acme", "enforced")
	c.Restore()
	operator.sees("vm show db -t acme", `(?s)recovery +PAUSED.*pruning +PAUSED`)
	operator.sees("vm list -t acme", ",schedule-paused")
	operator.sees("vm update db --keep 24 --recover auto --no-wait -t acme", "")
	operator.sees("vm show db -t acme", `(?s)lost for 10m\s+recovery due.*keeping 24\s+last saved`)
}
