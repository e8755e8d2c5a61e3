package state

import (
	"bytes"
	"encoding/hex"
	"flag"
	"os"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite the golden files; once a format is released they must not change")

const goldenCommands, goldenSnapshot = "testdata/format1/commands.hex", "testdata/format1/snapshot"

// A log and a snapshot that format 1 wrote must mean the same for ever, or
// replicas would part during an upgrade.
func TestFormat1(t *testing.T) {
	if *update {
		writeGolden(t)
	}
	s := New()
	for line := range strings.FieldsSeq(string(must(os.ReadFile(goldenCommands)))) {
		data := must(hex.DecodeString(line))
		c := must(Decode(data))
		equal(t, "the command encoded again", hex.EncodeToString(c.Encode()), line)
		s.Apply(c)
	}
	want := must(os.ReadFile(goldenSnapshot))
	equal(t, "the log gives the snapshot", bytes.Equal(snapshot(t, s), want), true)
	equal(t, "the snapshot loads and saves alike", bytes.Equal(snapshot(t, must(Load(bytes.NewReader(want)))), want), true)
}

func writeGolden(t *testing.T) {
	r := newRandomCommands(t, 1)
	r.must(Command{Restore: &Restore{Epoch: r.ledger.Epoch()}})
	r.must(Command{RevokeToken: &RevokeToken{r.tenantToken(r.tenant)}})
	for range 400 {
		r.run(r.next())
	}
	r.run(Command{RemoveController: &RemoveController{2}})
	r.must(Command{RevokeHost: &HostCommand{r.host()}})
	var lines []byte
	for _, data := range r.log {
		lines = append(hex.AppendEncode(lines, data), '\n')
	}
	equal(t, "write", os.WriteFile(goldenCommands, lines, 0o644), nil)
	equal(t, "write", os.WriteFile(goldenSnapshot, snapshot(t, r.State), 0o644), nil)
}

func TestDamagedSnapshotsAreRefused(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"))
	good := snapshot(t, f.State)
	for i := range good {
		if _, err := Load(bytes.NewReader(good[:i])); err == nil {
			t.Fatalf("loaded the first %d of %d bytes", i, len(good))
		}
		bad := bytes.Clone(good)
		bad[i] ^= 0x10
		if _, err := Load(bytes.NewReader(bad)); err == nil {
			t.Fatalf("loaded with byte %d changed", i)
		}
	}
}

func TestUnknownCommandsAreNotSkipped(t *testing.T) {
	for _, data := range [][]byte{nil, {commandFormat + 1, 0xa0}, {commandFormat, 0xa1, 0x18, 99, 0xa0}} {
		if _, err := Decode(data); err == nil {
			t.Errorf("decoded %x", data)
		}
	}
}

func TestEmptyValuesSurviveEncoding(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(Edit{CreateVM: &CreateVM{Name: "a", Labels: map[string]string{"k": "v"}}})
	f.change(Edit{UpdateVM: &UpdateVM{VM: VMRef{Name: "a"}, Labels: new(map[string]string(nil)), Groups: new([]GroupRef(nil))}})
	equal(t, "labels and groups left", len(f.vm("a").Labels)+len(f.vm("a").Groups), 0)
}

func TestIdsDoNotRepeat(t *testing.T) {
	s, seen := newFixture(t, 0, "10.0.0.0/24").State, map[uint32]bool{}
	var counter uint64
	for range 1<<12 - 2 {
		next := issue(s, &counter, 12, func(uint32) bool { return false })
		equal(t, "new and in range", !seen[next] && next > 0 && next < 1<<12, true)
		seen[next] = true
	}
}
