// Package repositorytest runs S3 servers for tests.
package repositorytest

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const accessKey, secretKey = "palisade-test", "a-secret-that-must-not-show"

// Seaweed starts SeaweedFS on a loopback address that the test has to itself, and returns an empty bucket there.
func Seaweed(t testing.TB) vm.Location {
	loopback := netip.AddrFrom4([4]byte{127, 0, byte(1 + rand.N(254)), byte(1 + rand.N(254))}) // No local cluster takes one of these.
	program, err := exec.LookPath("weed")
	if err != nil && os.Getenv("PALISADE_REQUIRE_S3_TESTS") == "" {
		t.Skip("this needs SeaweedFS's program weed")
	}
	dir := t.TempDir()
	users := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, accessKey, secretKey)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "users.json"), []byte(users), 0o600))
	server := exec.Command(program, "-logtostderr", "server", "-dir=.", "-ip="+loopback.String(), "-ip.bind="+loopback.String(),
		"-master.telemetry=false", "-master.peers=none", "-volume.max=100", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config=users.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock")
	// The server also makes sockets in /tmp that are named by its ports, so no two servers may have the same.
	// Each service takes a second port 10,000 higher, and both are below those that the kernel hands out.
	port := 10_000 + 4*rand.N(2500)
	for i, service := range []string{"s3", "master", "volume", "filer"} {
		server.Args = append(server.Args, fmt.Sprintf("-%s.port=%d", service, port+i))
		t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, port+i+10_000)) })
	}
	var log strings.Builder
	server.Dir, server.Env, server.Stderr = dir, []string{}, &log
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, server.Start())
	t.Cleanup(func() {
		_, _ = server.Process.Kill(), server.Wait()
		if t.Failed() {
			t.Log("SeaweedFS ended with:\n", log.String()[max(0, log.Len()-3000):])
		}
	})
	address := netip.AddrPortFrom(loopback, uint16(port)).String()
	must(t, makeBucket(t.Context(), address, "snapshots"))
	return vm.Location{Address: "http://" + address + "/snapshots/a/prefix", AccessKey: accessKey, SecretKey: secretKey}
}

// KeepVersions turns on the versioning of Seaweed's bucket. The function that it returns lists the key of every version and marker.
func KeepVersions(t testing.TB, at vm.Location) func() []string {
	address, err := url.Parse(at.Address)
	must(t, err)
	client, err := minio.New(address.Host, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, "")})
	must(t, err)
	must(t, client.EnableVersioning(t.Context(), "snapshots"))
	return func() (keys []string) {
		for version := range client.ListObjectsIter(t.Context(), "snapshots", minio.ListObjectsOptions{Prefix: "a/prefix/", Recursive: true, WithVersions: true}) {
			must(t, version.Err)
			if !strings.HasSuffix(version.Key, "/") { // This server lists a folder for a while after it is emptied.
				keys = append(keys, strings.TrimPrefix(version.Key, "a/prefix/"))
			}
		}
		return keys
	}
}

// makeBucket returns once the server stores large objects. It takes small ones some seconds earlier.
func makeBucket(ctx context.Context, address, name string) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), MaxRetries: 1})
	if err != nil {
		return err
	}
	for ; ; time.Sleep(100 * time.Millisecond) {
		_ = client.MakeBucket(ctx, name, minio.MakeBucketOptions{}) // The next call shows whether it is there.
		_, err := client.PutObject(ctx, name, "ready", bytes.NewReader(make([]byte, 1<<20)), 1<<20, minio.PutObjectOptions{})
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
