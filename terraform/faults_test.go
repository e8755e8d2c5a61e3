package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

// intercept shows each of the provider's successful answers to alter, on its way back.
func (w *workspace) intercept(alter func(*http.Response)) {
	w.reroute(func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			answer, err := next.RoundTrip(r)
			if err == nil && answer.StatusCode == http.StatusOK {
				alter(answer)
			}
			return answer, err
		})
	})
}

// reroute puts a proxy between the provider and the cluster.
func (w *workspace) reroute(through func(http.RoundTripper) http.RoundTripper) {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(w.CA))
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse("https://" + strings.TrimPrefix(w.Endpoints[0], "https://"))))
	proxy.ErrorLog = log.New(io.Discard, "", 0) // The tests cause its errors.
	proxy.Transport = through(&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}})
	server := httptest.NewTLSServer(proxy)
	w.t.Cleanup(server.Close)
	w.Endpoints, w.CA = []string{server.URL}, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	w.use(w.Access)
}

func isWrite(r *http.Request) bool { return r.Header.Get("Idempotency-Key") != "" }

func lose(r *http.Response) {
	r.StatusCode, r.Body, r.Header = http.StatusGatewayTimeout, http.NoBody, nil
}

func replace(r *http.Response, body string) {
	r.Body, r.ContentLength = io.NopCloser(strings.NewReader(body)), -1
	r.Header.Del("Content-Length")
}

// interrupter returns a function that applies a configuration, loses the answers to its writes, and
// sends Ctrl-C once so many are committed. If the network heals, it does so as soon as OpenTofu is stopping.
func (w *workspace) interrupter() func(config string, writes int, heals bool) {
	var lossy atomic.Bool
	var seen sync.Map
	committed := make(chan struct{}, 100)
	w.intercept(func(r *http.Response) {
		if isWrite(r.Request) && lossy.Load() {
			if _, again := seen.LoadOrStore(r.Request.Header.Get("Idempotency-Key"), true); !again {
				committed <- struct{}{}
			}
			lose(r)
		}
	})
	return func(config string, writes int, heals bool) {
		w.write(config)
		lossy.Store(true)
		defer lossy.Store(false)
		cmd := w.command("apply")
		out := must(cmd.StdoutPipe())
		check(cmd.Start())
		for range writes {
			<-committed
		}
		check(cmd.Process.Signal(os.Interrupt))
		for lines := bufio.NewScanner(out); lines.Scan(); {
			if heals && strings.HasPrefix(lines.Text(), "Stopping operation") {
				lossy.Store(false)
			}
		}
		_ = cmd.Wait() // it may fail
	}
}

func TestWhatAnInterruptedApplyMadeIsInTheState(t *testing.T) {
	for name, heals := range map[string]bool{"answered late": true, "never answered": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			must(w.CreateGroup(t.Context(), client.GroupSpec{Name: "db"}))
			group := "\nresource \"palisade_group\" \"g\" {\n name = \"g\"\n lifecycle { create_before_destroy = " + strconv.FormatBool(heals) + " }\n}"
			kept := group + vmWith("a", "") + fmt.Sprintf("\nresource \"palisade_floating_address\" \"f\" { pool = %q }", floatingPool)
			w.interrupter()(kept+"\nresource \"palisade_rules\" \"db\" {\n group = \"db\"\n rules = { \""+openRule+"\" = \"\" }\n}", 4, heals)
			w.apply(kept)
			w.hasRules("db")
			if used := must(w.Get(t.Context())).Usage; used.VMs != 1 || used.Groups != 3 || used.Floating != 1 {
				t.Errorf("the tenant has %+v", used)
			}
		})
	}
}

func TestRulesThatAnInterruptedUpdateMovedAreFound(t *testing.T) {
	w := newWorkspace(t)
	w.apply(opened("r", `["a"]`, ""))
	w.interrupter()(opened("r", `["b"]`, ""), 1, false)
	w.apply(opened("r", `["a"]`, ""))
	w.areOpen("a")
}

func TestNoChangesIsSaidOnlyOfWhatIsEnforced(t *testing.T) {
	w := newWorkspace(t)
	var behind atomic.Int32 // for so many more answers
	w.intercept(func(r *http.Response) {
		if strings.HasSuffix(r.Request.URL.Path, "/enforcement") && behind.Add(-1) >= 0 {
			replace(r, `{"committed": 1, "enforced": 0}`)
		}
	})
	w.apply(vmWith("a", ""))
	for _, command := range []string{"plan", "destroy"} {
		behind.Store(3)
		w.tofu(command)
		if behind.Load() >= 0 {
			t.Errorf("%s did not wait", command)
		}
		if command == "plan" {
			must(w.DeleteVM(t.Context(), "a"))
		}
	}
}

func TestARefreshWaitsForAVMThatIsStopping(t *testing.T) {
	for _, seen := range []string{`"state":"stopping"`, `"state":"unknown","last_report":"stopping"`} {
		t.Run(seen, func(t *testing.T) {
			w := newWorkspace(t)
			var stopping atomic.Int32 // for so many more answers
			w.intercept(func(r *http.Response) {
				if strings.Contains(r.Request.URL.Path, "/vms/") && stopping.Add(-1) >= 0 {
					replace(r, strings.Replace(string(must(io.ReadAll(r.Body))), `"state":"stopped"`, seen, 1))
				}
			})
			w.apply(vmWith("a", "stopped = true"))
			stopping.Store(3)
			w.tofu("plan", "-detailed-exitcode")
			if stopping.Load() >= 0 {
				t.Error("the plan did not wait")
			}
		})
	}
}

func TestAnUpdateWithNoRefreshSettlesWhatAnInterruptedOneAskedFor(t *testing.T) {
	w := withGroups(t)
	w.apply(vmWith("v", `groups = ["a"]`))
	interrupt := w.interrupter()
	for _, step := range [][2]string{{"b", "a"}, {"b", "c"}} {
		interrupt(vmWith("v", fmt.Sprintf("groups = [%q]", step[0])), 1, false)
		w.write(vmWith("v", fmt.Sprintf("groups = [%q]", step[1])))
		w.tofu("apply", "-refresh=false")
		if got := must(w.VM(t.Context(), "v")).GroupNames; len(got) != 1 || got[0] != step[1] {
			t.Errorf("the VM is in %v, not %s", got, step[1])
		}
	}
}

func TestAnInterruptedTakeReleasesNoLaterHolding(t *testing.T) {
	for name, heals := range map[string]bool{"answered late": true, "never answered": false} {
		t.Run(name, func(t *testing.T) {
			w, ctx := newWorkspace(t), t.Context()
			address := poolOfOne(t)
			w.interrupter()(fmt.Sprintf(`resource "palisade_floating_address" "f" { pool = %q }`, address), 1, heals)
			must(w.ReleaseAddress(ctx, address))
			must(w.TakeAddress(ctx, client.FloatingSpec{Pool: address}))
			w.tofu("destroy")
			must(w.FloatingAddress(ctx, address))
		})
	}
}

// Someone else releases the address and takes it again, while the answer to the provider's check is on its way.
func TestAnAddressThatIsTakenAgainAfterTheCheckStays(t *testing.T) {
	w, ctx := newWorkspace(t), t.Context()
	address := poolOfOne(t)
	var armed atomic.Bool
	var oneByOne sync.Mutex // A provider that tires of waiting asks again, and must not see the address released.
	w.reroute(func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			oneByOne.Lock()
			defer oneByOne.Unlock()
			answer, err := next.RoundTrip(r)
			if strings.HasSuffix(r.URL.Path, address) && armed.Swap(false) {
				must(w.ReleaseAddress(ctx, address))
				must(w.TakeAddress(ctx, client.FloatingSpec{Pool: address}))
			}
			return answer, err
		})
	})
	w.apply(fmt.Sprintf(`resource "palisade_floating_address" "f" { pool = %q }`, address))
	w.tofu("plan", "-destroy", "-out=saved")
	armed.Store(true)
	w.tofu("apply", "saved")
	if held := must(w.Get(ctx)).Usage.Floating; armed.Load() || held != 1 {
		t.Errorf("the tenant holds %d addresses; the provider never checked: %v", held, armed.Load())
	}
}

// vmProcesses returns the simulated VMs that descend from a process.
func vmProcesses(pid int) (found []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		children, _ := os.ReadFile(list) // the thread may have ended
		for child := range strings.FieldsSeq(string(children)) {
			if args, _ := os.ReadFile("/proc/" + child + "/cmdline"); strings.HasSuffix(string(args), "\x00vm-process\x00") {
				found = append(found, must(strconv.Atoi(child)))
			}
			found = append(found, vmProcesses(must(strconv.Atoi(child)))...)
		}
	}
	return found
}

// crashing returns a workspace, and a function that applies the VM a and kills it.
func crashing(t *testing.T) (w *workspace, crash func()) {
	w = newWorkspace(struct{ testing.TB }{t}) // not in parallel, so the only new process is its VM's
	others := vmProcesses(os.Getpid())
	return w, func() {
		w.apply(vmWith("a", ""))
		own := slices.DeleteFunc(vmProcesses(os.Getpid()), func(pid int) bool { return slices.Contains(others, pid) })
		if len(own) != 1 {
			t.Fatalf("the VM's processes are %v", own)
		}
		check(syscall.Kill(own[0], syscall.SIGKILL))
		check(await(t.Context(), "the VM has not crashed", func() (bool, error) { return must(w.VM(t.Context(), "a")).State == client.VMCrashed, nil }))
	}
}

const ignoresStopped = "lifecycle { ignore_changes = [stopped] }"

func TestAnApplyStartsAVMThatHasCrashedOnlyIfItIsToRun(t *testing.T) {
	w, crash := crashing(t)
	crash()
	for _, settings := range []string{"stopped = true", ignoresStopped} {
		w.apply(vmWith("a", settings), "No changes", "The state of VM a is crashed")
	}
	w.apply(vmWith("a", "")+"\noutput \"seen\" { value = palisade_vm.a.state }", "0 added, 1 changed, 0 destroyed", `seen = "running"`)
}

func TestASavedPlanKeepsThePowerThatItDidNotShow(t *testing.T) {
	w, crash := crashing(t)
	crash()
	for _, c := range []struct {
		settings  string
		meanwhile client.Edit
		want      client.VMState
	}{
		{"stopped = true\n" + ignoresStopped, client.Edit{StartVM: "a"}, client.VMRunning},
		{"cpus = 2", client.Edit{StopVM: "a"}, client.VMStopped},
		{"cpus = 3\n stopped = true", client.Edit{StartVM: "a"}, client.VMRunning},
	} {
		w.write(vmWith("a", c.settings))
		w.tofu("plan", "-out=saved")
		must(w.Change(t.Context(), []client.Edit{c.meanwhile}))
		w.tofu("apply", "saved")
		if got := must(w.VM(t.Context(), "a")).State; got != c.want {
			t.Errorf("with %q the VM is %s", c.settings, got)
		}
	}
}

func TestARefreshWarnsOfAVMThatIsNotSeenToRun(t *testing.T) {
	w := newWorkspace(t)
	var failed atomic.Bool
	w.intercept(func(r *http.Response) {
		if failed.Load() && strings.Contains(r.Request.URL.Path, "/vms/") {
			replace(r, strings.Replace(string(must(io.ReadAll(r.Body))), `"state":"running"`, `"state":"failed","reason":"no room"`, 1))
		}
	})
	config := vmWith("a", "") + "\noutput \"seen\" { value = palisade_vm.a.state }"
	w.apply(config, `seen = "running"`)
	failed.Store(true)
	w.apply(config, "The state of VM a is failed: no room", `seen = "failed"`, "0 changed")
}

func TestEveryPlanShowsAVMWhoseDataIsGone(t *testing.T) {
	w := newWorkspace(t)
	config := vmWith("a", "stopped = true")
	w.apply(config)
	w.intercept(func(r *http.Response) {
		if strings.Contains(r.Request.URL.Path, "/vms/") {
			replace(r, strings.Replace(string(must(io.ReadAll(r.Body))), `"state":"stopped"`, `"state":"failed","disk_lost":true`, 1))
		}
	})
	w.tofu("apply")
	w.fails("plan -detailed-exitcode", config, "data is gone", "disk_lost = true")
}
