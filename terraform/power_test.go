package main

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"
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
