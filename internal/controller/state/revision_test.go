package state

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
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

func TestAKeyKeepsItsAnswerAcrossTheRevision(t *testing.T) {
	s := must(Load(bytes.NewReader(must(os.ReadFile(goldenSnapshot3)))))
	held := s.tokensOwnedBy(id.Fleet)
	operator := held[slices.IndexFunc(held, func(t *Token) bool { return t.Role == RoleOperator })]
	send := func(key string, query uint64) Result {
		c := &Command{Actor: operator.ID, IdempotencyKey: key, Digest: 7, QueryDigest: query, Settle: &Settle{Version: 1}}
		if !s.Revised() {
			equal(t, "refusal", c.Unrevise(), nil)
		}
		return s.Apply(must(Decode(c.Encode())))
	}
	equal(t, "the first answer", send("before", 1).Err, nil)
	s.Apply(&Command{Revise: true})
	equal(t, "replayed", send("before", 1).Replayed, true)
	equal(t, "a later answer", send("after", 0).Err, nil)
	equal(t, "with another query", send("after", 1).Err.Code, CodeKeyReused)
}
