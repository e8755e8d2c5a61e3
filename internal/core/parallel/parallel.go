// Package parallel spreads independent pieces of work over the cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// For calls work with each number below n, in no order, and returns when all are done. The caller takes part.
func For(n int, work func(i int)) {
	var next atomic.Int64
	var left sync.WaitGroup // counts pieces, so that no one waits for a helper that came too late to take any
	left.Add(n)
	take := func() {
		for i := next.Add(1) - 1; i < int64(n); i = next.Add(1) - 1 {
			work(int(i))
			left.Done()
		}
	}
	for range min(n, runtime.GOMAXPROCS(0)) - 1 {
		go take()
	}
	take()
	left.Wait()
}
