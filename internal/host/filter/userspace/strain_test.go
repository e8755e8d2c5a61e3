package userspace_test

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
)

func TestARefusedVerdictChangesNothing(t *testing.T) {
	t.Parallel()
	filtertest.CompareStrained(t, filtertest.Reference, 1)
}
