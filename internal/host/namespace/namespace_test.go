package namespace_test

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/namespace/namespacetest"
)

func TestMain(m *testing.M) { namespacetest.Main(m) }

func TestAThreadComesBackWithNoFileToSpare(t *testing.T) {
	other, err := namespace.New()
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	var limit unix.Rlimit
	before, err := namespace.Identity()
	if err := errors.Join(err, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)); err != nil {
		t.Fatal(err)
	}
	err = errors.Join(other.Do(func() error { return unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}) }), unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
	if after, afterErr := namespace.Identity(); err != nil || after != before {
		t.Errorf("it is in %s, and was in %s: %v, %v", after, before, err, afterErr)
	}
}
