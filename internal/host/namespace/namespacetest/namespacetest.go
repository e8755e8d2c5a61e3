// Package namespacetest runs a package's tests away from the machine's own network.
package namespacetest

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// Required names the environment variable that makes a failure of a machine without namespaces.
const Required = "PALISADE_REQUIRE_KERNEL_TESTS"

// Main is the whole of a TestMain. Where namespaces are not allowed it says so, and runs no test.
func Main(m *testing.M) {
	if namespace.Isolated() {
		if err := errors.Join(namespace.LoopbackUp(), mayRewritePackets()); err != nil {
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

// mayRewritePackets fails without root on kernels that keep this from user namespaces.
func mayRewritePackets() error {
	conn, err := nft.Dial()
	if err != nil {
		return err
	}
	defer conn.Close()
	table, port := nft.Table{Family: unix.NFPROTO_IPV4, Name: "trial"}, nft.Payload(unix.NFT_PAYLOAD_TRANSPORT_HEADER, 0, 2)
	chain := (&nft.Chain{Name: "trial"}).Rule(port.Becomes(port))
	var b nft.Batch
	b.AddTable(table)
	b.AddChains(table, chain)
	b.SetRules(table, chain)
	b.DeleteTable(table)
	if err := conn.Commit(&b); err != nil {
		return fmt.Errorf("nftables may not rewrite packets here (try as root): %w", err)
	}
	return nil
}

func skip(why error) {
	fmt.Println("SKIPPED: the kernel tests cannot run:", why)
	if os.Getenv(Required) != "" {
		os.Exit(1)
	}
	os.Exit(0)
}
