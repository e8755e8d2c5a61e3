package state

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/receipt"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// BenchmarkHalfAnHourOfKeys reports the memory that keys and request ids hold at 20,000 writes a second, from 100,000 tenants. Run it with -benchtime 1x.
func BenchmarkHalfAnHourOfKeys(b *testing.B) {
	const perSecond, perMinute = 20_000, 60 * 20_000
	for b.Loop() {
		r := rand.New(rand.NewPCG(1, 1))
		tenants, keys, requests := rand.NewZipf(r, 1.01, 1, 100_000), receipt.New(func(id.Tenant) bool { return true }), New().txn.Requests()
		for v := id.Version(1); v <= 30*perMinute; v++ {
			one := receipt.Receipt{Version: v, Digest: r.Uint64(), Applied: v, Answer: "\xa1\x06\x81\x1b12345678"}
			binary.LittleEndian.PutUint64(one.Key[:], r.Uint64())
			if err := requests.Admit(model.RequestID{After: v - 1, Nonce: one.Digest}, v); err != nil {
				b.Fatal(err)
			}
			keys.Recent.Date(v, model.Time(v*1000/perSecond))
			keys.AddRecent(id.Tenant(1+tenants.Uint64()), one)
			if minute := v / perMinute; v%perMinute == 0 && (minute == 3 || minute%5 == 0) {
				var memory runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&memory)
				b.ReportMetric(float64(memory.HeapAlloc)/1e6, fmt.Sprintf("MB-at-%02dm", uint64(minute)))
			}
		}
		b.ReportMetric(float64(keys.Recent.Count)/perSecond, "s-of-keys")
	}
}
