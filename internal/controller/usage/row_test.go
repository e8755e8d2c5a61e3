package usage

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A failover at the end of a month leaves a sheet that lies in both. The first month may be billed before the merge, and the second after it.
func TestAMergeMovesNoBytesPastAWholeHour(t *testing.T) {
	r := row{counts: []count{
		{Period: Period{0, 10}, traffic: vm.Traffic{1e9}},
		{Period: Period{10, 20}, traffic: vm.Traffic{1e9}},
		{Period: Period{hour - 10, hour + 20}, traffic: vm.Traffic{30}},
		{Period: Period{hour + 20, hour + 30}, traffic: vm.Traffic{1e6}},
	}}
	r.joinCounts()
	first, _ := r.total(Period{0, hour})
	second, _ := r.total(Period{hour, 2 * hour})
	equal(t, "the first hour", first.Traffic, vm.Traffic{2e9 + 10})
	equal(t, "the second hour", second.Traffic, vm.Traffic{1e6 + 20})
	equal(t, "the counts that are kept", len(r.counts), 3)
}
