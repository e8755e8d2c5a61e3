package cli_test

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestDisksAreSizedListedResetAndDeleted(t *testing.T) {
	c, operator, acme := setUp(t)
	operator.sees("image add debian https://images.example/d.qcow2 "+strings.Repeat("ab", 32), "registered")
	acme.fails("vm create db --image debian", "real guest")
	c.RunGuests("host-1")
	acme.fails("vm create db --image debian --disk 0", "at least 1")
	acme.sees("vm create db --image debian --disk 40G", "enforced")
	acme.fails("vm update db --disk 39G", "only grow")
	acme.sees("vm update db --disk 50G", "enforced")
	acme.sees("vm show db", `disk +50GiB`)
	acme.sees("audit -n 1", "grow the disk of VM db from 40960 to 51200 MiB")
	operator.sees("tenant quota acme --disk 60G", `disk +51200 +61440`)
	acme.fails("vm update db --disk 61G", "quota_exceeded")

	operator.sees("host show host-1", `qemu +50.05GiB/921.6GiB`)
	operator.fails("host update host-1 --disk 2T", "overcommitted")
	operator.sees("host update host-1 --disk 2T --overcommit --cpus 7", `1/7 .*/2TiB`)
	operator.sees("host update host-1 --disk auto", `/921.6GiB`)
	acme.fails("host update host-1 --cpus 1", "forbidden")

	operator.fails("disk accept db -t acme", "nothing to accept")
	acme.fails("disk accept db", "forbidden")
	acme.fails("disk reset db", "must be stopped")
	acme.sees("vm stop db", "enforced")
	acme.sees("disk reset db", "enforced")

	const stray = "d-0000000000000007"
	c.ReportDisk("host-1", vm.DiskStatus{ID: 7, Condition: vm.DiskPresent, Stray: true, VM: 9, SizeMiB: 1024})
	acme.sees("disk list", `^ID[^\n]*\nd-\w+ +new +50GiB +acme +db +- [^\n]*\n$`)
	acme.fails("disk list --all", "forbidden")
	acme.fails("disk delete "+stray, "there is no disk")
	operator.sees("status", `1 on host-1`)
	operator.sees("disk list --kept", `^ID[^\n]*\n`+stray+` +kept,stray +1GiB +- +vm-0000000009 +host-1 [^\n]*\n$`)
	operator.sees("disk cut-power "+stray, "told to cut the power")
	operator.sees("disk delete "+stray, "told to delete")
	operator.sees("disk list", stray+` +deleting.* db `)
}

func TestADrainLosesADiskOnlyIfItIsToldTo(t *testing.T) {
	c, operator, acme := setUp(t)
	c.RunGuests("host-1", "host-2")
	operator.sees("image add debian https://images.example/d.qcow2 "+strings.Repeat("AB", 32), "registered")
	operator.sees("vm create db --image debian --host host-1 -t acme", "enforced")
	listed, _, _ := acme.run("", "disk", "list")
	disk, ok := id.ParseDisk(regexp.MustCompile(`d-\w+`).FindString(listed))
	if !ok {
		t.Fatal(listed)
	}
	c.ReportDisk("host-1", vm.DiskStatus{ID: disk, Condition: vm.DiskPresent, Generation: 1, SizeMiB: 100})
	c.ReportDisk("host-1", vm.DiskStatus{ID: disk, Condition: vm.DiskUnusable, Reason: "it is cut short"})
	operator.fails("host drain host-1", `(?s)acme/db.*would_lose_disks`)
	acme.sees("disk list", disk.String())
	operator.sees("host drain host-1 --discard-disks", "enforced")
	operator.sees("vm list -t acme", `db .*failed.*host-2`)
	acme.sees("vm show db", "failed: its data is gone")
	acme.fails("vm start db", "its data is gone")
	acme.sees("disk reset db", "enforced")
	acme.sees("vm start db", "enforced")
}

func TestATenantSeesItsKeptDisksAndItsDeletionNamesThem(t *testing.T) {
	c, operator, acme := setUp(t)
	c.RunGuests("host-1", "host-2")
	operator.sees("image add debian https://images.example/d.qcow2 "+strings.Repeat("AB", 32), "registered")
	var disks []string
	for _, name := range []string{"db", "gone"} {
		operator.sees("vm create "+name+" --image debian --host host-1 -t acme", "enforced")
		listed, _, _ := acme.run("", "disk", "list")
		disk, _ := id.ParseDisk(regexp.MustCompile(`(d-\w+)[^\n]* ` + name + " ").FindStringSubmatch(listed)[1])
		c.ReportDisk("host-1", vm.DiskStatus{ID: disk, Condition: vm.DiskPresent, Generation: 1, SizeMiB: 100})
		disks = append(disks, disk.String())
	}
	c.Fence("host-1")
	c.Fence("host-1")
	operator.sees("host drain host-1 --discard-disks", "enforced")
	acme.sees("vm delete gone", "enforced")
	both := "(?s)" + disks[0] + ".*only copy.*" + disks[1] + ".*only copy"
	acme.sees("disk list", both)
	acme.sees("disk list --kept", `^ID[^\n]*\n([^\n]* kept [^\n]*\n){2}$`)
	acme.fails("disk delete "+disks[0], "only an operator")
	operator.sees("tenant create globex", "")
	for _, disk := range disks { // A host's are listed by their ids, which are random.
		operator.sees("disk list --kept --host host-1 -t acme", disk+"[^\n]*only copy")
	}
	operator.sees("disk list --kept --host host-1 -t globex", `^[^\n]*\n?$`)
	for _, command := range []string{"delete DISK", "cut-power DISK", "accept DISK", "export --kept DISK " + filepath.Join(t.TempDir(), "disk")} {
		operator.fails("disk -t globex "+strings.Replace(command, "DISK", disks[0], 1), "globex has no disk")
	}
	operator.fails("console --print -t globex", "no use for --tenant")
	operator.fails("vm moves -t globex", "no use for --tenant")
	operator.sees("tenant delete acme --with-vms", `^(disk d-\w+ of VM (db|gone) stays on host host-1: [^\n]*only copy[^\n]*\n){2}version`)
	c.Set(apitest.Faults{HostsSilent: true})
	operator.sees("host declare-off host-1", "off")
	operator.sees("host remove host-1", `removed host-1(; it still has the kept disk d-\w+ of VM (db|gone)){2}`)
}
