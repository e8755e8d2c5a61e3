package main

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

// The proxy plays a restored cluster.
func TestAnAddressThatIsToBeDetachedDoesNotReturnToItsVM(t *testing.T) {
	w := newWorkspace(t)
	const config = `resource "palisade_floating_address" "a" {}`
	w.apply(config)
	var detached atomic.Bool
	w.reroute(func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(r *http.Request) (*http.Response, error) {
			r.Header.Del("Accept-Encoding")
			if isWrite(r) {
				body := must(io.ReadAll(r.Body))
				r.Body = io.NopCloser(bytes.NewReader(body))
				detached.CompareAndSwap(false, bytes.Contains(body, []byte("detach_address")))
			}
			answer, err := next.RoundTrip(r)
			if err == nil && !detached.Load() {
				defer answer.Body.Close()
				replace(answer, strings.ReplaceAll(string(must(io.ReadAll(answer.Body))), `"taken":`, `"returns_to":"vm-0123456789","taken":`))
			}
			return answer, err
		})
	})
	w.apply(config, "1 changed")
}
