package receipt

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestHistoryIsBoundedAndFair(t *testing.T) {
	dropped, version := 0, id.Version(0)
	h := newHistory(Retention{Kept: 2, Share: 10, Budget: 20}, func(PackedEntry) { dropped++ })
	push := func(t id.Tenant, n int) {
		for range n {
			version++
			h.Push(t, PackedEntry{version, 1, fmt.Append(nil, "entry ", version)})
		}
	}
	push(1, 7)
	push(2, 1000)
	equal(t, "beside one runaway tenant", [2]int{len(h.Queues[1].Marks), len(h.Queues[2].Marks)}, [2]int{7, 12})
	push(3, 1000)
	push(4, 1000)
	equal(t, "beside three", fmt.Sprintf("%s %d", h.Queues[1].bytes, h.Spare), "entry 6entry 7 20")
	for v := range version + 2 {
		want := ""
		if v > version-12 && v <= version {
			want = fmt.Sprint("entry ", v)
		}
		equal(t, "found", string(h.Queues[4].find(v)), want)
	}
	equal(t, "dropped", dropped, int(version)-20-4*2)
	equal(t, "memory held", cap(h.Queues[4].Marks)+h.Queues[4].cut < 100, true)
	h.forget(4)
	equal(t, "spare after a tenant is gone", h.Spare, 10)
}
