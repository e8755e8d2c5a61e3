package transfer

import (
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/store"
)

var benchGiB = flag.Int64("gib", 1, "how much data the disk of BenchmarkCopy holds")

// BenchmarkCopy times a move's copy, and a plain copy of the same file over TLS, in turns. Both read the file from its disk,
// and end once the copy is synced. The memory is the most that the process has had, so it covers both hosts.
func BenchmarkCopy(b *testing.B) {
	from, to := newHost(b), newHost(b)
	layer := from.give(1, "", fmt.Sprintf("qemu-img create -q -f qcow2 incoming.qcow2 %dG; seq -f 'write -q -P 7 %%gM 16M' 0 16 %d | qemu-io -t unsafe incoming.qcow2",
		2**benchGiB, *benchGiB<<10-1)).Path(store.LayerFile)
	var plain, move time.Duration
	for b.Loop() {
		path := filepath.Join(to.dir, "plain")
		plain += timedFromDisk(b, layer, func() error { return copyPlainly(from, layer, to, path) })
		must(b, os.Remove(path))
		orderCopy(from, 1, to, 2, true)
		move += timedFromDisk(b, layer, func() error { return to.Fill(b.Context(), 2) })
		must(b, to.Store.Delete(2))
	}
	megabytes := float64(int64(b.N)**benchGiB<<30) / 1e6
	b.ReportMetric(megabytes/plain.Seconds(), "plain-MB/s")
	b.ReportMetric(megabytes/move.Seconds(), "move-MB/s")
	b.ReportMetric(100*plain.Seconds()/move.Seconds(), "%-of-plain")
	reportPeak(b)
}

// timedFromDisk times work that reads a file, none of which is cached.
func timedFromDisk(b *testing.B, layer string, do func() error) time.Duration {
	file, err := os.Open(layer)
	must(b, err)
	defer file.Close()
	unix.Sync()
	must(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	began := time.Now()
	must(b, do())
	return time.Since(began)
}

func reportPeak(b *testing.B) {
	var usage unix.Rusage
	must(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss<<10)/1e6, "peak-MB")
}

func copyPlainly(from *host, source string, to *host, target string) error {
	l, err := tls.Listen("tcp4", "127.0.0.1:0", from.Credentials.DiskServerTLS())
	if err != nil {
		return err
	}
	defer l.Close()
	// The wrappers hide the methods by which io.CopyBuffer would fall back to a small buffer.
	pipe := func(w io.Writer, r io.Reader) error {
		_, err := io.CopyBuffer(struct{ io.Writer }{w}, struct{ io.Reader }{r}, make([]byte, 1<<20))
		return err
	}
	var sender errgroup.Group
	sender.Go(func() error {
		conn, errAccept := l.Accept()
		file, errOpen := os.Open(source)
		if err := errors.Join(errAccept, errOpen); err != nil {
			return err
		}
		return errors.Join(pipe(conn, file), file.Close(), conn.Close())
	})
	conn, errDial := tls.Dial("tcp4", l.Addr().String(), to.Credentials.DiskClientTLS(from.key))
	file, errCreate := os.Create(target)
	if err := errors.Join(errDial, errCreate); err != nil {
		return err
	}
	return errors.Join(pipe(file, conn), file.Sync(), file.Close(), conn.Close(), sender.Wait())
}
