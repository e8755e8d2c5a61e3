// Package bridgetest gives tests the bridge, and the states of earlier releases as it hands them over.
package bridgetest

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
)

// Releases are those whose data reaches this one through the first bridge and the importer.
var Releases = []string{"0.2.3", "0.3.0", "0.3.1", "0.4.0", "0.5.0"}

// ClosedAt is the time, in Unix milliseconds, at which HandOver closes each log. The recorded logs begin a day before it.
const ClosedAt = 1_700_086_400_000

// Program builds both bridges, has this process and its children use them, and returns the path of the first.
func Program(t testing.TB) string {
	t.Helper()
	build(t, "palisade-bridge-0.6", `bridge/go.sh 0.6 build -o "$0" ./cmd/palisade-handover`)
	path := build(t, "palisade-bridge", `bridge/go.sh 0.5 build -o "$0" ./cmd/palisade-bridge`)
	check(t, os.Setenv(handover.BridgeVariable, path)) //nolint:usetesting // It is the same for all tests, which may run in parallel.
	return path
}

// Release builds the own program of 0.5.0 or 0.6.0, and returns its path.
func Release(t testing.TB, release string) string {
	t.Helper()
	return build(t, "palisade-"+release, `src=$(mktemp -d); trap 'rm -rf "$src"' EXIT; git archive `+commits[release]+` | tar -xC "$src"
		go build -C "$src" -trimpath -buildvcs=false -o "$0" ./cmd/palisade`)
}

var commits = map[string]string{"0.5.0": "c38107fe", "0.6.0": "9538fb6a"}

var (
	building sync.Mutex
	built    = map[string]string{}
)

// build runs a script once in a process. Other packages' tests share its output, which Go leaves alone while it is up to date.
func build(t testing.TB, name, script string) string {
	t.Helper()
	building.Lock()
	defer building.Unlock()
	if built[name] != "" {
		return built[name]
	}
	dir := root(t)
	if exec.Command("git", "-C", dir, "cat-file", "-e", commits["0.5.0"]).Run() != nil {
		t.Skip("it needs the repository's history")
	}
	// Go caches a test's result until a file changes that the test itself has looked at.
	for _, source := range []string{"bridge", "cmd/palisade-handover", "internal/controller/closing"} {
		check(t, filepath.WalkDir(filepath.Join(dir, source), func(path string, _ fs.DirEntry, _ error) error { _, err := os.Stat(path); return err }))
	}
	path := filepath.Join(dir, "bin", "test", name)
	check(t, os.MkdirAll(filepath.Dir(path), 0o750))
	cmd := exec.Command("flock", path+".lock", "bash", "-euo", "pipefail", "-c", script, path)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "CGO_ENABLED=0")
	output(t, cmd)
	built[name] = path
	return path
}

// Unpack returns a new folder with what an earlier release wrote, by the name of its archive in the importer's testdata.
func Unpack(t testing.TB, name string) string {
	t.Helper()
	Program(t)
	content, dir := File(t, "folders/"+name+".zip"), t.TempDir()
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	check(t, err)
	check(t, os.CopyFS(dir, archive))
	return dir
}

func root(t testing.TB) string {
	return filepath.Dir(strings.TrimSpace(string(output(t, exec.Command("go", "env", "GOMOD")))))
}

// File returns the content of a file that an earlier release wrote, by its path in the importer's testdata.
func File(t testing.TB, name string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(root(t), "internal/controller/importer/testdata", name))
	check(t, err)
	return content
}

// Log is what a controller's folder would hold: a snapshot, unless that is empty, and the encoded commands that follow.
type Log struct {
	Name     string
	Snapshot []byte
	Commands [][]byte
}

// Recorded returns the histories of a release's own tests, each both as its commands and as the snapshot that they led to.
func Recorded(t testing.TB, release string) (commands, snapshots []Log) {
	t.Helper()
	unzipped, err := gzip.NewReader(bytes.NewReader(File(t, "logs/"+release+".cbor.gz")))
	check(t, err)
	for _, log := range decodeAll[Log](t, unzipped) {
		commands, snapshots = append(commands, Log{Name: log.Name, Commands: log.Commands}), append(snapshots, Log{Name: log.Name, Snapshot: log.Snapshot})
	}
	return commands, snapshots
}

// HandOver returns the file that the bridge writes for each log.
func HandOver(t testing.TB, logs ...Log) [][]byte {
	t.Helper()
	type closedLog struct {
		Log
		ClosedAt int64
	}
	var closed []closedLog
	for _, log := range logs {
		closed = append(closed, closedLog{log, ClosedAt})
	}
	request, err := cbor.Marshal(closed)
	check(t, err)
	replay := exec.Command(Program(t), "replay")
	replay.Stdin = bytes.NewReader(request)
	var files [][]byte
	check(t, cbor.Unmarshal(output(t, replay), &files))
	return files
}

// States returns the last state of each of a release's recorded histories, by the name of the test that made it.
// Where a test made several, it is the last.
func States(t testing.TB, release string) map[string]*handover.State {
	t.Helper()
	_, logs := Recorded(t, release)
	states := map[string]*handover.State{}
	for i, file := range HandOver(t, logs...) {
		old, _, err := handover.Read(bytes.NewReader(file))
		check(t, err)
		states[logs[i].Name] = old
	}
	return states
}

func decodeAll[T any](t testing.TB, from io.Reader) (items []T) {
	for decoder := cbor.NewDecoder(from); ; {
		var item T
		err := decoder.Decode(&item)
		if errors.Is(err, io.EOF) {
			return items
		}
		check(t, err)
		items = append(items, item)
	}
}

func output(t testing.TB, cmd *exec.Cmd) []byte {
	t.Helper()
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", cmd, err, out, &stderr)
	}
	return out
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
