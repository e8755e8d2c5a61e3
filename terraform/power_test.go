package main

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

// The proxy plays a guest that ignores its power button, since this cluster runs no real ones.
func TestWhatAGuestHasIgnoredIsAskedForAgain(t *testing.T) {
	for _, c := range []struct{ setting, shown, asked string }{
		{"memory_mib = 320", `"state":"running","resize_pending":true`, `"memory_mib":320`},
		{"stopped = true", `"state":"running"`, `"stop_vm"`},
	} {
		t.Run(c.setting, func(t *testing.T) {
			w := newWorkspace(t)
			config := vmWith("a", c.setting)
			w.apply(config)
			var asked atomic.Bool
			w.reroute(func(next http.RoundTripper) http.RoundTripper {
				return roundTripper(func(r *http.Request) (*http.Response, error) {
					r.Header.Del("Accept-Encoding")
					if isWrite(r) {
						body := must(io.ReadAll(r.Body))
						r.Body = io.NopCloser(bytes.NewReader(body))
						asked.CompareAndSwap(false, bytes.Contains(body, []byte(c.asked)))
					}
					answer, err := next.RoundTrip(r)
					if err == nil && !asked.Load() {
						defer answer.Body.Close()
						replace(answer, regexp.MustCompile(`"state":"(running|stopped)"`).ReplaceAllString(string(must(io.ReadAll(answer.Body))), c.shown))
					}
					return answer, err
				})
			})
			w.apply(config, "1 changed")
		})
	}
}

func TestAPlanThatOnlyAwaitsAGuestUndoesNothingLater(t *testing.T) {
	for setting, shown := range map[string]string{"memory_mib = 320": `"state":"running","resize_pending":true`, "stopped = true": `"state":"running"`} {
		t.Run(setting, func(t *testing.T) {
			w := newWorkspace(t)
			w.apply(vmWith("a", setting))
			w.reroute(func(next http.RoundTripper) http.RoundTripper {
				return roundTripper(func(r *http.Request) (*http.Response, error) {
					r.Header.Del("Accept-Encoding")
					answer, err := next.RoundTrip(r)
					if err == nil {
						defer answer.Body.Close()
						replace(answer, regexp.MustCompile(`"state":"(running|stopped)"`).ReplaceAllString(string(must(io.ReadAll(answer.Body))), shown))
					}
					return answer, err
				})
			})
			w.says(w.tofu("plan", "-out=saved"), "1 to change")
			must(w.Change(t.Context(), []client.Edit{{UpdateVM: &client.UpdateVM{VM: "a", VMPatch: client.VMPatch{CPUs: 2, MemoryMiB: 640}}}, {StartVM: "a"}}))
			w.tofu("apply", "saved")
			if v := w.vm("a"); v.CPUs != 2 || v.MemoryMiB != 640 || v.Stopped {
				t.Errorf("the VM is %+v", v)
			}
		})
	}
}

func TestARefreshNamesAVMInQuarantine(t *testing.T) {
	w, vm := withVM(t)
	must(w.Change(t.Context(), []client.Edit{{Quarantine: &client.AddQuarantine{QuarantineTarget: client.QuarantineTarget{VM: vm}}}}))
	w.says(w.tofu("plan"), "VM a is in quarantine")
}
