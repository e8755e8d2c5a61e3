package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"net/http/httptest"
	"runtime"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// outcome is a client that keeps only the start of an answer, and what the request has cost.
type outcome struct {
	*httptest.ResponseRecorder
	memory             *share.Budget
	charged, allocated int
	// waited says that it was given up as it stood in line for a turn.
	waited bool
}

func (o *outcome) Write(p []byte) (int, error) {
	o.charged = max(o.charged, o.memory.Used())
	o.Body.Write(p[:min(len(p), 300)])
	return len(p), nil
}

// send makes a request while other tenants have all of some turns.
func (r *reader) send(q request, taken ...*share.Turns) *outcome {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	for _, turns := range taken {
		for end := turns.Pass(); end != nil; end = turns.Pass() {
			defer end()
		}
		for other := id.Tenant(1); ; other++ {
			end := turns.Take(ended, share.Holder{Tenant: other}, time.Hour)
			if end == nil {
				break
			}
			defer end()
		}
	}
	ctx, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	call := httptest.NewRequestWithContext(ctx, q.method, r.names.Replace(q.path), bytes.NewReader(q.body))
	call.Header.Set("Authorization", "Bearer "+q.secret)
	o, done := &outcome{ResponseRecorder: httptest.NewRecorder(), memory: r.Memory}, make(chan struct{})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	go func() {
		defer close(done)
		r.API.ServeHTTP(o, call)
	}()
	for tick := time.Tick(time.Millisecond); ; {
		select {
		case <-done:
			runtime.ReadMemStats(&after)
			o.allocated = int(after.TotalAlloc - before.TotalAlloc)
			return o
		case <-tick:
			if slices.ContainsFunc(taken, func(t *share.Turns) bool { return t.Waiting() > 0 }) {
				o.waited = true
				giveUp()
			}
		}
	}
}

// sendPoor makes a request of whose share of memory others have left 1 MiB.
func (r *reader) sendPoor(q request) *outcome {
	const left = 1 << 20
	for other := id.Tenant(1); r.Memory.Take(share.Holder{Tenant: other}, left); other++ {
		defer r.Memory.Return(share.Holder{Tenant: other}, left)
	}
	return r.send(q)
}

// try prints a line with the fields of the test's readCost.
func (r *reader) try(q request) {
	common, others := r.API.Turns()
	needsCommon := r.send(q, common).waited // This also pays for whatever is made only once.
	var served, turnless *outcome
	r.stir()
	count(q.name, func() { served = r.send(q) })
	count(q.name+"-turnless", func() { turnless = r.send(q, append(others, common)...) })
	// A slow machine may run out of time in the history. That can only make the read look cheaper.
	if served.Code != q.status && !bytes.Contains(served.Body.Bytes(), []byte("history in time")) {
		log.Fatalf("%s: got %d, want %d: %s", q.name, served.Code, q.status, served.Body)
	}
	fmt.Println(q.name, len(q.body), needsCommon, served.charged, served.allocated, turnless.charged, turnless.allocated, r.sendPoor(q).allocated)
}
