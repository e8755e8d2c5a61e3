package state

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

func TestTheRevisionIsLoggedOnceAndStored(t *testing.T) {
	s := must(Load(bytes.NewReader(must(os.ReadFile(goldenSnapshot3)))))
	equal(t, "the revision as loaded", s.ledger.Revision(), revision.Release030)
	records := s.Apply(must(Decode((&Command{Revision: revision.Current}).Encode()))).Records
	equal(t, "records of the first command", len(records), 2)
	equal(t, "what the second says of a tenant's old token", records[1].Objects[0].Values[0], Value{Name: "maker_unknown", To: "yes"})
	equal(t, "records of a second", len(s.Apply(&Command{Revision: revision.Current}).Records), 0)
	stored := snapshot(t, s)
	equal(t, "in the newest format", bytes.HasPrefix(stored, []byte(format6.heading())), true)
	equal(t, "the revision after a restart", must(Load(bytes.NewReader(stored))).ledger.Revision(), revision.Current)
}

func TestALateGenesisRevisesNothing(t *testing.T) {
	s := must(Load(bytes.NewReader(must(os.ReadFile(goldenSnapshot3)))))
	s.Apply(&Command{Genesis: &Genesis{Epoch: 99, Revision: revision.Current}})
	equal(t, "the revision", s.ledger.Revision(), revision.Release030)
}

func TestAKeyKeepsItsAnswerAcrossTheRevision(t *testing.T) {
	s := must(Load(bytes.NewReader(must(os.ReadFile(goldenSnapshot3)))))
	held := s.tokensOwnedBy(id.Fleet)
	operator := held[slices.IndexFunc(held, func(t *Token) bool { return t.Role == RoleOperator })]
	send := func(key string, query uint64) Result {
		c := &Command{Actor: operator.ID, IdempotencyKey: key, Digest: 7, QueryDigest: query, Settle: &Settle{Version: 1}}
		return s.Apply(must(Decode(c.Encode())))
	}
	equal(t, "the first answer", send("before", 0).Err, nil)
	s.Apply(&Command{Revision: revision.Current})
	equal(t, "replayed", send("before", 1).Replayed, true)
	equal(t, "a later answer", send("after", 0).Err, nil)
	equal(t, "with another query", send("after", 1).Err.Code, CodeKeyReused)
}
