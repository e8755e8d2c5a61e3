package fleet

import (
	"os"
	"testing"
	"time"
)

func TestAWatchReadsTheProductsUseOfCPU(t *testing.T) {
	const enough = 100 * time.Millisecond
	for OwnUsage().CPU < 2*enough {
		continue // What came before the watch must not count.
	}
	before, w := OwnUsage().CPU, WatchStalls(t.Context())
	w.product.Store(int64(os.Getpid()))
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		if used := w.Watched().Used; len(used) > 0 && used[len(used)-1].CPU >= enough {
			if read, real := used[len(used)-1].CPU, OwnUsage().CPU-before; read > real+enough {
				t.Errorf("it read %v of %v", read, real)
			}
			return
		}
	}
	t.Error("it saw no use")
}
