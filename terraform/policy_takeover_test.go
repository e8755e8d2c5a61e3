package main

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

const officeList = `office = { entries = { "192.0.2.0/24" = "" } }`

func TestAPolicyTakesOverOnlyWhatItsPlanShowed(t *testing.T) {
	admin := `admin = { rules = { "` + sshRule + `" = "" } }`
	group := client.Edit{CreateGroup: &client.GroupSpec{Name: "admin"}}
	list := client.Edit{PutAddressList: &client.PutAddressList{Name: "office", AddressListSpec: client.AddressListSpec{Entries: []string{}}}}
	for name, c := range map[string]struct {
		before, after string
		byHand        client.Edit
		// late makes the edit after the apply has planned again.
		late bool
	}{
		"a group, in a create":  {"", policyWith(admin), group, false},
		"a group, in an update": {policyWith(""), policyWith(admin), group, false},
		"a group, late":         {"", policyWith(admin), group, true},
		"a list":                {policyWith(""), policyWithLists(officeList, ""), list, false},
		"a list, late":          {"", policyWithLists(officeList, ""), list, true},
		"a group whose name the plan did not know": {
			"", late("admin") + policyWith(strings.Replace(admin, "admin", "(terraform_data.late.output)", 1)), group, false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.write(c.before)
			w.tofu("apply")
			w.write(c.after)
			w.tofu("plan", "-out=saved")
			edit := sync.OnceFunc(func() { must(w.Change(t.Context(), []client.Edit{c.byHand})) })
			if !c.late {
				edit()
			}
			w.intercept(func(r *http.Response) {
				if r.Request.Method == http.MethodPost { // The dry run ends the plan.
					edit()
				}
			})
			w.fails("apply saved", c.after, map[bool]string{false: "taken_over", true: "which the plan did not show"}[c.late])
			if used := must(w.Get(t.Context())).Usage; used.Rules != 1 || used.ListEntries != 0 {
				t.Errorf("the tenant has %+v", used)
			}
			w.apply(c.after, "takes over")
		})
	}
}

func TestAGroupThatLosesItsMembersArgumentKeepsItsVMs(t *testing.T) {
	w := newWorkspace(t)
	w.apply(policyWith("db = {}") + vmWith("a", "groups = [palisade_policy.p.group_ids.db]"))
	vm := vmWith("a", `groups = ["db"]`)
	w.apply(vm + policyWith("db = { members = [palisade_vm.a.id] }"))
	w.fails("plan", vm+policyWith(`db = { rules = { "`+openRule+`" = "" } }`), "an apply of its own")
	w.apply(vm+policyWith("db = {}"), "keeps its VMs")
	w.isIn("a", "db")
}

func TestAVMIsUpdatedThoughAGroupThatItLeavesGoesMeanwhile(t *testing.T) {
	w := newWorkspace(t)
	must(w.CreateGroup(t.Context(), client.GroupSpec{Name: "g"}))
	w.apply(vmWith("a", `groups = ["g"]`))
	deleteGroup := sync.OnceFunc(func() {
		must(w.Change(t.Context(), []client.Edit{{RemoveMember: &client.Member{Group: "g", VM: "a"}}, {DeleteGroup: "g"}}))
	})
	w.reroute(func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			if isWrite(r) {
				deleteGroup()
			}
			return next.RoundTrip(r)
		})
	})
	w.apply(vmWith("a", ""))
	w.isIn("a", "default")
}

func TestALastingRuleBesideItsTimedTwinFailsThePlan(t *testing.T) {
	w := newWorkspace(t)
	timed := `"` + sshRule + ` until ` + time.Now().Add(time.Hour).UTC().Format(time.RFC3339) + `" = ""`
	w.apply(policyWith("g = { rules = { " + timed + " } }"))
	w.fails("plan", policyWith("g = { rules = { "+timed+`, "`+sshRule+`" = "" } }`), "Cannot plan palisade_policy")
}

func TestAPolicyIsImportedByAnAddressList(t *testing.T) {
	w := newWorkspace(t)
	config := policyWithLists(officeList, "")
	w.apply(config)
	check(os.Remove(filepath.Join(w.dir, "terraform.tfstate")))
	w.fails("plan", config, "as @office")
	w.tofu("import", "palisade_policy.p", "@office")
	w.tofu("plan", "-detailed-exitcode")
	w.tofu("destroy")
	w.isBare()
}
