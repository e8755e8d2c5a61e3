package state

import (
	"bytes"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/save"
)

func TestCheckSnapshotRefusesWhatLoadRefuses(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createGroup("g", tcp(80, "default")), createVMs("v", 1))
	f.Apply(&apply.Command{Request: model.RequestID{Nonce: 1}, Actor: f.operator, IdempotencyKey: "key", Change: &change.Change{Tenant: f.tenant, Edits: []change.Edit{addRule("g", allowAll)}}})
	var whole bytes.Buffer
	must(0, f.Snapshot()(&whole))
	ledger, _, err := save.CheckSnapshot(bytes.NewReader(whole.Bytes()))
	equal(t, "version", must(ledger, err).Version(), f.Ledger().Version())

	refused := 0
	for rest := whole.Bytes()[len(save.Heading):]; len(rest) > 0; {
		var sound save.Frame
		before := whole.Bytes()[:whole.Len()-len(rest)]
		rest = must(model.Decoding.UnmarshalFirst(rest, &sound))
		for at := range sound.Part {
			part := slices.Clone(sound.Part)
			part[at] ^= 0x81
			damaged := slices.Concat(before, model.Marshal(save.Frame{Part: part, CRC: crc32.ChecksumIEEE(part)}), rest)
			_, loadErr := Load(bytes.NewReader(damaged))
			if _, _, err := save.CheckSnapshot(bytes.NewReader(damaged)); (err == nil) != (loadErr == nil) {
				t.Errorf("with byte %d of the part at %d changed, the check gives %v and a load %v", at, len(before), err, loadErr)
			}
			refused += model.CountTrue(loadErr != nil)
		}
	}
	if refused == 0 {
		t.Error("no damage was refused")
	}
}
