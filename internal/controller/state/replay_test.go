package state

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// recordedLog is a history as a release applied it. testdata/logs has each release's, from its own unit and property tests.
type recordedLog struct {
	Name     string
	Commands [][]byte
	Refusals []Code // one for each command, and empty where it was accepted
	Snapshot []byte // what the release wrote after the last command
}

func recordedLogFile(release string) string { return "testdata/logs/" + release + ".cbor.gz" }

func eachRecordedLog(t *testing.T, visit func(*testing.T, *recordedLog)) {
	for _, release := range []string{"0.2.3", "0.3.0", "0.3.1", "0.4.0", "0.5.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			file := must(os.ReadFile(recordedLogFile(release)))
			logs := cbor.NewDecoder(must(gzip.NewReader(bytes.NewReader(file))))
			for {
				var log recordedLog
				err := logs.Decode(&log)
				if errors.Is(err, io.EOF) {
					return
				}
				equal(t, "reading a log", err, nil)
				t.Run(log.Name, func(t *testing.T) { visit(t, &log) })
			}
		})
	}
}

// applyLogged applies an encoded command. It returns the refusal's code, which is empty if there was none.
func applyLogged(s *State, command []byte) Code {
	if err := s.Apply(must(Decode(command))).Err; err != nil {
		return err.Code
	}
	return ""
}

func (log *recordedLog) replay(t *testing.T) *State {
	s := New()
	for i, data := range log.Commands {
		checkCapacity := watchCapacity(t, s, must(Decode(data)))
		if code := applyLogged(s, data); code != log.Refusals[i] {
			t.Fatalf("command %d was answered with %q, and now with %q: %s", i+1, log.Refusals[i], code, must(cbor.Diagnose(marshal(must(Decode(data))))))
		}
		checkCapacity()
	}
	return s
}

// When this fails, a command has changed its meaning. Put the change behind a row in package revision.
func TestEveryReleasesLogReplaysToTheSameState(t *testing.T) {
	eachRecordedLog(t, func(t *testing.T, log *recordedLog) {
		replayed, want := snapshot(t, log.replay(t)), log.Snapshot
		loaded := snapshot(t, must(Load(bytes.NewReader(want))))
		if must(readFormat(bytes.NewReader(want))) < format3 { // that format is only read
			want = loaded
		}
		equal(t, "the snapshot loads whole", bytes.Equal(loaded, want), true)
		equal(t, "the log gives the snapshot", bytes.Equal(replayed, want), true)
	})
}

// Controllers take their snapshots at different points of the log, and must still agree once they are upgraded.
func TestAnUpgradeGivesOneStateFromALogAndFromItsSnapshot(t *testing.T) {
	eachRecordedLog(t, func(t *testing.T, log *recordedLog) {
		replayed, loaded := log.replay(t), must(Load(bytes.NewReader(log.Snapshot)))
		for _, s := range []*State{replayed, loaded} {
			equal(t, "refusal", s.Apply(&Command{Revision: revision.Current}).Err, nil)
		}
		upgraded := snapshot(t, replayed)
		equal(t, "the two agree", bytes.Equal(snapshot(t, loaded), upgraded), true)
		equal(t, "it loads whole", bytes.Equal(snapshot(t, reload(t, replayed)), upgraded), true)
		checkIndexes(t, replayed)
	})
}
