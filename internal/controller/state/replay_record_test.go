package state

import (
	"bytes"
	"compress/gzip"
	"flag"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/release"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

var recordLogs = flag.Bool("record-logs", false, "write the tests' histories to testdata/logs, as this release applies them")

// maxRecordedLog, in bytes, leaves out the few tests that fill a limit, which would add megabytes to each release.
const maxRecordedLog = 512 << 10

var testsLogs logRecorder

// logRecorder gathers the histories that every later release must replay to the same bytes.
type logRecorder struct {
	mu   sync.Mutex
	logs []recordedLog
}

// add applies the commands to a new state, because the test may have changed its own by other means too.
func (r *logRecorder) add(name string, commands [][]byte) error {
	if len(slices.Concat(commands...)) > maxRecordedLog {
		return nil
	}
	s, log := New(), recordedLog{Name: name, Commands: commands}
	for _, data := range commands {
		log.Refusals = append(log.Refusals, applyLogged(s, data))
	}
	// A snapshot of 0.4.0 lacks its maintenances, so it is whole only beside its trail. The tests of recall.go open such folders.
	if !s.holds(revision.MaintenanceHolds) && slices.ContainsFunc(s.Hosts("", s.hostNames.Len()+1).Items, func(h Host) bool { return h.Maintenance }) {
		return nil
	}
	var written bytes.Buffer
	if err := s.Snapshot()(&written); err != nil {
		return err
	}
	log.Snapshot = written.Bytes()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.logs = append(r.logs, log)
	return nil
}

func (r *logRecorder) save() error {
	slices.SortStableFunc(r.logs, func(a, b recordedLog) int { return strings.Compare(a.Name, b.Name) })
	var file bytes.Buffer
	zipped := gzip.NewWriter(&file)
	for _, log := range r.logs {
		if err := cbor.NewEncoder(zipped).Encode(log); err != nil {
			return err
		}
	}
	if err := zipped.Close(); err != nil {
		return err
	}
	return os.WriteFile(recordedLogFile(release.Number), file.Bytes(), 0o644)
}
