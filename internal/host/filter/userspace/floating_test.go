package userspace_test

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
)

func TestFloating(t *testing.T) { filtertest.RunFloating(t, filtertest.Reference) }
