package state

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

// Voters load their snapshots at different points of the log, and must still hand over the same bytes.
func TestTheRecordedLogsGiveTheRecordedSnapshotsWhereverTheyAreLoaded(t *testing.T) {
	file := must(os.Open("../importer/testdata/logs/0.6.0.cbor.gz"))
	defer file.Close()
	for logs := cbor.NewDecoder(must(gzip.NewReader(file))); ; {
		var log recordedLog
		if err := logs.Decode(&log); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		for _, loadAt := range []int{-1, len(log.Commands) / 3, len(log.Commands) - 1} {
			s := New()
			for i, command := range log.Commands {
				if i == loadAt {
					s = must(Load(bytes.NewReader(snapshot(t, s))))
				} else if loadAt < 0 && i%7 == 0 { // It must change nothing where nothing has drifted.
					s.Recount(nil)
				}
				if got := applyLogged(s, command); got != log.Refusals[i] {
					t.Fatalf("%s: command %d gives %q, and gave %q", log.Name, i, got, log.Refusals[i])
				}
			}
			if !bytes.Equal(snapshot(t, s), log.Snapshot) {
				t.Errorf("%s: with a load before command %d, it ends in another snapshot", log.Name, loadAt)
			}
		}
	}
}
