package usage

import (
	"os"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestSheetsOfEarlierReleasesOpenAndMerge(t *testing.T) {
	for _, release := range []string{"0.4.0", "0.5.0"} {
		t.Run(release, func(t *testing.T) { opensAndMerges(t, "testdata/"+release) })
	}
}

func opensAndMerges(t *testing.T, folder string) {
	dir := t.TempDir()
	must(0, os.CopyFS(dir, os.DirFS(folder)))
	s := Open(dir, quiet)
	must(0, s.write(sheet{Period: Period{120, 130}, recorded: 10, rank: rank{8, 1}}, nil, handover{}, func(func(*row)) error { return nil }))
	for _, merged := range []bool{false, true} {
		if merged {
			must(0, s.merge(t.Context(), tile(must(s.list()))))
		}
		sheets := tile(must(s.list()))
		page := must((&View{store: s, own: sheets, all: sheets, Through: 130}).Report(Query{Period: Period{100, 130}, Limit: 10}))
		equal(t, "the gaps", page.Gaps, []Period{{100, 105}})
		equal(t, "the totals", page.Totals, []Total{
			{Asset: model.Asset{VM: 1, Tenant: 2}, TenantName: "acme", Name: "db", Seconds: [len(model.Holds{})]uint64{10, 2560, 600, 15, 10}, Traffic: vm.Traffic{1, 2, 3, 4}, Incomplete: true},
			{Asset: model.Asset{VM: 2, Tenant: 2}, TenantName: "acme", Name: "web", Seconds: [len(model.Holds{})]uint64{15, 3840, 0, 15, 0}},
		})
	}
}
