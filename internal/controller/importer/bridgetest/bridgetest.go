// Package bridgetest gives tests the bridge, and the states of earlier releases as it hands them over.
package bridgetest

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/importer/handover"
)

// Releases are those whose data must reach this one.
var Releases = []string{"0.2.3", "0.3.0", "0.3.1", "0.4.0", "0.5.0"}

// ClosedAt is the time, in Unix milliseconds, at which HandOver closes each log. The recorded logs begin a day before it.
const ClosedAt = 1_700_086_400_000

// Program builds the bridge, which needs the repository's history, and returns its path.
func Program(t testing.TB) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "palisade-bridge")
	build := exec.Command(filepath.Join(root(t), "bridge", "go.sh"), "build", "-o", path, "./cmd/palisade-bridge")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	output(t, build)
	return path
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
	var input bytes.Buffer
	for _, log := range logs {
		check(t, cbor.NewEncoder(&input).Encode(struct {
			Log
			ClosedAt int64
		}{log, ClosedAt}))
	}
	replay := exec.Command(Program(t), "replay")
	replay.Stdin = &input
	return decodeAll[[]byte](t, bytes.NewReader(output(t, replay)))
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
		t.Fatalf("%s: %v\n%s", cmd, err, &stderr)
	}
	return out
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
