package usage

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/fieldtest"
)

func TestAStoredRowKeepsEveryField(t *testing.T) {
	want, got := fieldtest.Filled[row](), new(row)
	equal(t, "bytes left over", len(got.parse(want.append(nil, 0), 0, format3)), 0)
	equal(t, "lost fields", fieldtest.Diff(want, got), "")
}
