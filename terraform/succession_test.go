package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

func vmCalled(resource, name, settings string) string {
	return fmt.Sprintf("\nresource \"palisade_vm\" %q {\n name = \"%s\"\n %s\n}\n", resource, name, settings)
}

// late makes terraform_data.late.output a value that is known only during the apply.
func late(value string) string {
	return fmt.Sprintf("resource \"terraform_data\" \"late\" { input = %q }\n", value)
}

// stop is a resource whose create fails.
const stop = "\nresource \"terraform_data\" \"stop\" {\n provisioner \"local-exec\" { command = \"exit 1\" }\n}"

const lateKey = "ssh_keys = [terraform_data.late.output]"

func (w *workspace) vm(ref client.VMID) *client.VM {
	w.t.Helper()
	v, err := w.VM(w.t.Context(), ref)
	if err != nil {
		w.t.Fatal(err)
	}
	return v
}

func (w *workspace) hasVMs(want ...string) {
	w.t.Helper()
	var got []string
	for _, v := range must(client.All(w.VMs(w.t.Context(), client.VMFilter{}))) {
		got = append(got, v.Name)
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		w.t.Fatalf("the tenant has the VMs %q, and not %q", got, want)
	}
}

func withVM(t *testing.T) (*workspace, client.VMID) {
	w := newWorkspace(t)
	w.apply(vmWith("a", ""))
	return w, w.vm("a").ID
}

// Terraform plans a tainted resource as a new one, so only the destroy can tie the new name to the old VM.
func TestATaintedVMThatIsRenamedKeepsRunningIfItsReplacementIsRefused(t *testing.T) {
	w, old := withVM(t)
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "taken"}))
	w.tofu("taint", "palisade_vm.a")
	w.fails("apply", vmCalled("a", "b", `groups = ["none"]`), "no group", "left as it is")
	w.fails("apply", vmCalled("a", "taken", ""), "called taken already")
	if v := w.vm(old); v.Stopped || len(v.Groups) != 1 {
		t.Errorf("the VM is %+v", v)
	}
	w.tofu("destroy") // it must not be taken for the start of the replacement that failed
	w.hasVMs("taken")
}

func TestAVMOutlastsTheRefusalOfAValueThatIsKnownLate(t *testing.T) {
	for name, next := range map[string]func(*workspace, client.VMID){
		"and is replaced": func(w *workspace, old client.VMID) {
			w.apply(late(key(0))+vmCalled("a", "b", lateKey), "1 destroyed")
			w.hasVMs("b")
		},
		"and is destroyed": func(w *workspace, _ client.VMID) {
			w.tofu("destroy")
			w.hasVMs()
		},
		"and runs again": func(w *workspace, old client.VMID) {
			w.tofu("untaint", "palisade_vm.a")
			w.apply(vmWith("a", ""))
			if v := w.vm(old); v.State != client.VMRunning || len(v.Groups) != 1 || v.Labels != nil {
				w.t.Errorf("the VM is %+v", v)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := withVM(t)
			w.fails("apply", late("no key")+vmWith("a", lateKey), "must be replaced", "not a whole public key", "has its disk")
			if v := w.vm("a"); v.ID != old || !v.Stopped || len(v.Groups) > 0 {
				t.Fatalf("the VM is %+v", v)
			}
			next(w, old)
		})
	}
}

func TestAVMOutlastsAReplacementWhoseQuotaTheSamePlanTakes(t *testing.T) {
	w, old := withVM(t)
	must(operator.Tenant(must(w.Get(t.Context())).ID).SetQuota(t.Context(), client.Quota{CPUs: new(4)}))
	w.fails("apply", vmWith("b", "cpus = 2")+vmWith("a", "cpus = 3\n user_data = \"new\"\n depends_on = [palisade_vm.b]"), "the quota is 4")
	w.vm(old)
}

func TestAReplacementThatNeverCameToItsCreateIsNotFinishedUnseen(t *testing.T) {
	config := func(command string) string {
		return fmt.Sprintf("resource \"terraform_data\" \"late\" {\n input = %q\n provisioner \"local-exec\" { command = %q }\n}\n", key(0), command) + vmWith("a", lateKey)
	}
	halfway := func(t *testing.T, next string) (*workspace, client.VMID) {
		w, old := withVM(t)
		w.fails("apply", config("exit 1"), "exit status 1", "palisade vm delete "+string(old))
		w.fails("apply", next, "A replacement is not finished", "did not show that the old VM would be deleted")
		return w, old
	}
	t.Run("it is finished", func(t *testing.T) {
		w, old := halfway(t, config("exit 0"))
		w.apply(config("exit 0"), "1 to destroy")
		w.hasVMs("a")
		if w.vm("a").ID == old {
			t.Error("the VM was not replaced")
		}
	})
	t.Run("it is called off", func(t *testing.T) {
		w, old := halfway(t, vmWith("a", ""))
		w.tofu("untaint", "palisade_vm.a")
		w.apply(vmWith("a", ""))
		if v := w.vm(old); v.State != client.VMRunning {
			t.Errorf("the VM is %+v", v)
		}
	})
}

func TestReplacedVMsGiveUpTheirNamesAndGroups(t *testing.T) {
	w := newWorkspace(t)
	w.apply(vmWith("a", "groups = [palisade_group.g.id]") + vmWith("b", "") + vmWith("c", "") + "\nresource \"palisade_group\" \"g\" { name = \"g\" }")
	w.tofu("taint", "palisade_vm.a")
	w.tofu("taint", "palisade_vm.b")
	const held = "depends_on = [terraform_data.stop]"
	w.fails("apply", vmCalled("a", "x", held)+vmCalled("b", "y", held)+vmWith("c", "")+stop, "palisade_group.g: Destruction complete")
	const last = "depends_on = [palisade_vm.c, palisade_vm.d]"
	next := vmCalled("a", "x", last) + vmCalled("b", "y", last) + vmCalled("c", "a", "") + vmCalled("d", "b", "")
	w.fails("apply", next, "palisade_vm.c: Modifications complete", "palisade_vm.d: Creation complete", "ended halfway")
	w.apply(next)
	w.hasVMs("a", "b", "x", "y")
}

func TestAVMWhoseNextNameIsKnownLateIsReplacedOnlyCreateFirst(t *testing.T) {
	w, old := withVM(t)
	const name = "${terraform_data.late.output}"
	w.fails("apply", late("b")+vmCalled("a", name, `user_data = "new"`), "create_before_destroy")
	if w.vm(old).Stopped {
		t.Error("the VM was stopped")
	}
	w.apply(late("c")+vmCalled("a", name, "user_data = \"new\"\n lifecycle { create_before_destroy = true }"), "1 destroyed")
	w.hasVMs("c")
}

func TestATokenThatIsLimitedToGroupsReplacesAVM(t *testing.T) {
	w, _ := withVM(t)
	token := must(operator.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleTenant, Tenant: must(w.Get(t.Context())).ID, Groups: []client.GroupID{defaultGroup}}))
	check(w.WithToken(token.Secret).Save(filepath.Join(w.dir, "config.json")))
	w.apply(vmWith("a", `user_data = "new"`), "1 destroyed")
	w.hasVMs("a")
}

func TestAReplacementThatGotNoAnswerIsSettled(t *testing.T) {
	for name, arrives := range map[string]bool{"the answer is lost": true, "the request is lost": false} {
		t.Run(name, func(t *testing.T) {
			w, old := withVM(t)
			var healed atomic.Bool
			sent := make(chan struct{}, 1)
			w.reroute(func(next http.RoundTripper) http.RoundTripper {
				return roundTripper(func(r *http.Request) (*http.Response, error) {
					if !isWrite(r) || healed.Load() {
						return next.RoundTrip(r)
					}
					body := must(io.ReadAll(r.Body))
					r.Body = io.NopCloser(bytes.NewReader(body))
					if !bytes.Contains(body, []byte("create_vm")) {
						return next.RoundTrip(r)
					}
					if arrives {
						if answer, err := next.RoundTrip(r); err == nil {
							check(answer.Body.Close())
						}
					}
					select {
					case sent <- struct{}{}:
					default:
					}
					return nil, io.ErrUnexpectedEOF
				})
			})
			w.write(vmWith("a", `user_data = "new"`))
			cmd := w.command("apply")
			check(cmd.Start())
			<-sent
			check(cmd.Process.Signal(os.Interrupt))
			_ = cmd.Wait() // it fails
			healed.Store(true)
			if !arrives {
				w.fails("apply", vmCalled("a", "b", `groups = ["none"]`), "left as it is")
				w.vm(old)
			}
			w.says(w.tofu("destroy"), unanswered)
			w.hasVMs()
		})
	}
}

// withGuest is withVM behind a proxy that shows that VM with an image, since this cluster runs no real guests.
// While failing is set, the proxy also ends every wait for a change with vm_failed. Any pairs of texts are replaced in its answers.
func withGuest(t *testing.T, failing *atomic.Bool, pairs ...string) (*workspace, client.VMID) {
	w, old := withVM(t)
	w.reroute(func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			r.Header.Del("Accept-Encoding")
			answer, err := next.RoundTrip(r)
			if err != nil {
				return nil, err
			}
			defer answer.Body.Close()
			id := `"id":"` + string(old) + `",`
			body := strings.NewReplacer(append([]string{id, id + `"image":"old",`}, pairs...)...).Replace(string(must(io.ReadAll(answer.Body))))
			if failing.Load() && r.Method == http.MethodPost && strings.Contains(body, `"address":`) { // a create that is done at once would have no wait
				body = strings.ReplaceAll(body, `"stage":"`+string(client.Enforced), `"stage":"`+string(client.Committed))
			}
			if failing.Load() && r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/changes/") {
				answer.StatusCode, body = http.StatusConflict, `{"code":"vm_failed","message":"its image cannot be fetched"}`
			}
			answer.Header.Del("Content-Length")
			answer.Body, answer.ContentLength = io.NopCloser(strings.NewReader(body)), -1
			return answer, nil
		})
	})
	return w, old
}

func TestADiskOutlastsASuccessorThatFailsToStart(t *testing.T) {
	var failing atomic.Bool
	w, old := withGuest(t, &failing)
	failing.Store(true)
	w.fails("apply", vmWith("a", ""), "must be replaced", "cannot be fetched")
	w.hasVMs("a")
	if v := w.vm("a"); v.ID != old {
		t.Fatalf("the VM is %+v", v)
	}
	failing.Store(false)
	w.apply(vmWith("a", ""), "1 destroyed")
	w.hasVMs("a")
}

func TestAGuestIsReplacedOnlyIfTheQuotaHoldsItBesideItsSuccessor(t *testing.T) {
	w, _ := withGuest(t, new(atomic.Bool))
	must(operator.Tenant(must(w.Get(t.Context())).ID).SetQuota(t.Context(), client.Quota{CPUs: new(1)}))
	w.fails("plan", vmWith("a", ""), "the quota is 1", "until the new one runs")
}

const createFirst = "\n lifecycle { create_before_destroy = true }"

// addSpare makes a VM that has never run.
func (w *workspace) addSpare() {
	must(w.Change(w.t.Context(), []client.Edit{{CreateVM: &client.VMSpec{Name: "spare"}}, {StopVM: "spare"}}))
}

func TestAStoppedSuccessorTakesADisksPlaceOnlyOnceItsOwnIsMade(t *testing.T) {
	var failing atomic.Bool
	w, old := withGuest(t, &failing)
	failing.Store(true)
	w.fails("apply", vmWith("a", "stopped = true"), "cannot be fetched")
	w.vm(old)
	failing.Store(false)
	w.apply(vmWith("a", "stopped = true"), "1 destroyed")
	w.hasVMs("a")
}

func TestADeposedVMGoesOnlyOnceASuccessorIsMade(t *testing.T) {
	var failing atomic.Bool
	w, old := withGuest(t, &failing)
	w.addSpare()
	failing.Store(true)
	for _, name := range []string{"b", "c"} {
		w.fails("apply", vmCalled("a", name, "stopped = true"+createFirst), "cannot be fetched")
		if w.vm(old).Stopped {
			t.Fatal("the old VM was stopped")
		}
	}
	failing.Store(false)
	w.write(vmCalled("a", "d", "stopped = true"+createFirst))
	w.says(w.tofu("plan", "-out=saved"), "3 to destroy")
	w.tofu("apply", "saved")
	w.hasVMs("d", "spare")
}

func TestASavedPlanDeletesAReplacedVMBesideOneThatHasNeverRun(t *testing.T) {
	w, _ := withGuest(t, new(atomic.Bool))
	w.addSpare()
	w.write(vmCalled("a", "b", createFirst))
	w.tofu("plan", "-out=saved")
	w.tofu("apply", "saved")
	w.hasVMs("b", "spare")
}

func TestADeposedVMStaysWhateverBecomesOfItsFailedSuccessor(t *testing.T) {
	var failing atomic.Bool
	w, old := withGuest(t, &failing)
	failing.Store(true)
	w.fails("apply", vmCalled("a", "b", "stopped = true"+createFirst), "cannot be fetched")
	must(w.DeleteVM(t.Context(), "b"))
	for _, config := range []string{vmCalled("a", "c", "stopped = true"+createFirst), vmCalled("a", "d", "stopped = true"), vmWith("a", "")} {
		w.fails("apply", config)
		if w.vm(old).Stopped {
			t.Fatalf("the old VM was stopped by %s", config)
		}
	}
}
