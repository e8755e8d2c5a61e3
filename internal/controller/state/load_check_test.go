package state

import (
	"bytes"
	"hash/crc32"
	"slices"
	"testing"
)

func TestCheckSnapshotRefusesWhatLoadRefuses(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createGroup("g", tcp(80, "default")), createVMs("v", 1))
	f.Apply(&Command{Request: RequestID{Nonce: 1}, Actor: f.operator, IdempotencyKey: "key", Change: &Change{Tenant: f.tenant, Edits: []Edit{addRule("g", allowAll)}}})
	var whole bytes.Buffer
	must(0, f.Snapshot()(&whole))
	ledger, _, err := CheckSnapshot(bytes.NewReader(whole.Bytes()))
	equal(t, "version", must(ledger, err).Version(), f.ledger.Version())

	refused := 0
	for rest := whole.Bytes()[len(heading):]; len(rest) > 0; {
		var sound frame
		before := whole.Bytes()[:whole.Len()-len(rest)]
		rest = must(decoding.UnmarshalFirst(rest, &sound))
		for at := range sound.Part {
			part := slices.Clone(sound.Part)
			part[at] ^= 0x81
			damaged := slices.Concat(before, marshal(frame{Part: part, CRC: crc32.ChecksumIEEE(part)}), rest)
			_, loadErr := Load(bytes.NewReader(damaged))
			if _, _, err := CheckSnapshot(bytes.NewReader(damaged)); (err == nil) != (loadErr == nil) {
				t.Errorf("with byte %d of the part at %d changed, the check gives %v and a load %v", at, len(before), err, loadErr)
			}
			refused += set(loadErr != nil)
		}
	}
	if refused == 0 {
		t.Error("no damage was refused")
	}
}
