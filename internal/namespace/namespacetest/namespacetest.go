// Package namespacetest runs a package's tests away from the machine's own network.
package namespacetest

import (
	"fmt"
	"os"
	"testing"

	"github.com/palisade-cloud/palisade/internal/namespace"
)

// Required names the environment variable that makes a failure of a machine without namespaces.
const Required = "PALISADE_REQUIRE_KERNEL_TESTS"

// Main is the whole of a TestMain. Where namespaces are not allowed it says so, and runs no test.
func Main(m *testing.M) {
	if namespace.Isolated() {
		if err := namespace.LoopbackUp(); err != nil {
			skip(err)
		}
		os.Exit(m.Run())
	}
	status, err := namespace.Isolate()
	if err != nil {
		skip(err)
	}
	os.Exit(status)
}

func skip(why error) {
	fmt.Println("SKIPPED: the kernel tests need network namespaces:", why)
	if os.Getenv(Required) != "" {
		os.Exit(1)
	}
	os.Exit(0)
}
