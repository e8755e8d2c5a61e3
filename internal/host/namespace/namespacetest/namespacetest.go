// Package namespacetest runs a package's tests away from the machine's own network.
package namespacetest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/features"

	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// Required names the environment variable that makes a failure of a machine without namespaces.
const Required = "PALISADE_REQUIRE_KERNEL_TESTS"

// Main is the whole of a TestMain. Where namespaces or eBPF are not allowed it says so, and runs no test.
func Main(m *testing.M) {
	if namespace.Isolated() {
		if err := errors.Join(namespace.LoopbackUp(), features.HaveProgramHelper(ebpf.SchedCLS, asm.FnLoop)); err != nil {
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
	fmt.Println("SKIPPED: the kernel tests cannot run:", why)
	if os.Getenv(Required) != "" {
		os.Exit(1)
	}
	os.Exit(0)
}

// Needs skips a test unless these programs are installed.
func Needs(t testing.TB, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil && os.Getenv(Required) != "" {
			t.Fatal(err)
		} else if err != nil {
			t.Skipf("this test needs the program %s, which is not installed", program)
		}
	}
}
