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

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/release"
)

var recordLogs = flag.Bool("record-logs", false, "write the tests' histories to ../importer/testdata/logs, as this release applies them")

// maxRecordedLog, in bytes, leaves out the few tests that fill a limit, which would add megabytes to each release.
const maxRecordedLog = 512 << 10

var testsLogs logRecorder

// recordedLog is a history as a release applied it.
type recordedLog struct {
	Name     string
	Commands [][]byte
	Refusals []model.Code // one for each command, and empty where it was accepted
	Snapshot []byte       // what the release wrote after the last command
}

// applyLogged applies an encoded command. It returns the refusal's code, which is empty if there was none.
func applyLogged(s *Live, command []byte) model.Code {
	if err := s.Apply(must(apply.Decode(command))).Err; err != nil {
		return err.Code
	}
	return ""
}

// logRecorder gathers the histories with which later releases test that they open this one's data.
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
	return os.WriteFile("../importer/testdata/logs/"+release.Number+".cbor.gz", file.Bytes(), 0o644)
}
