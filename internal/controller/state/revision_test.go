package state

import (
	"bytes"
	"os"
	"testing"
)

func TestTheRevisionIsLoggedOnceAndStored(t *testing.T) {
	s := must(Load(bytes.NewReader(must(os.ReadFile(goldenSnapshot3)))))
	equal(t, "revised as loaded", s.Revised(), false)
	equal(t, "records of the first command", len(s.Apply(must(Decode((&Command{Revise: true}).Encode()))).Records), 1)
	equal(t, "records of a second", len(s.Apply(&Command{Revise: true}).Records), 0)
	stored := snapshot(t, s)
	equal(t, "in format 4", bytes.HasPrefix(stored, []byte(snapshotMagic)), true)
	equal(t, "revised after a restart", must(Load(bytes.NewReader(stored))).Revised(), true)
}

func TestALateGenesisRevisesNothing(t *testing.T) {
	s := must(Load(bytes.NewReader(must(os.ReadFile(goldenSnapshot3)))))
	s.Apply(&Command{Genesis: &Genesis{Epoch: 99, Revised: true}})
	equal(t, "revised", s.Revised(), false)
}
