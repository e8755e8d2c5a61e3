package wire

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/fieldtest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// roundTrip gives send a value with every field set. That may clear what the encoding is not meant to carry.
func roundTrip[T any](t *testing.T, send func(sent, received *T) error) {
	t.Helper()
	sent, received := fieldtest.Filled[T](), new(T)
	if err := send(sent, received); err != nil {
		t.Errorf("%T: %v", sent, err)
	} else if diff := fieldtest.Diff(sent, received); diff != "" {
		t.Errorf("%T loses fields:\n%s", sent, diff)
	}
}

func TestPackedMessagesKeepEveryField(t *testing.T) {
	roundTrip(t, func(sent, received *Update) error { return received.Parse(sent.appendTo(nil)) })
	roundTrip(t, func(sent, received *Bundle) error { return received.Parse(sent.appendTo(nil)) })
	roundTrip(t, func(sent, received *Grant) error { return received.Parse(sent.appendTo(nil)) })
	roundTrip(t, func(sent, received *Ask) error { return received.Parse(sent.appendTo(nil)) })
	roundTrip(t, func(sent, received *Parts) error { return received.Parse(sent.appendTo(nil)) })
	roundTrip(t, func(sent, received *Pulled) error { return received.Decode(slices.Concat(sent.Encode()...)) })
	roundTrip(t, func(sent, received *Ack) error {
		sent.Shed, sent.Word = sent.Loading, LeaseWord{}
		return received.Parse(sent.appendTo(nil))
	})
	roundTrip(t, func(sent, received *Ack) error {
		sent.Shed, sent.Start = sent.Loading, Start{}
		return EachAck(AppendAck(nil, 1, sent), func(_ id.Host, a *Ack) { *received = *a })
	})
	roundTrip(t, func(sent, received *[1]Entry) error {
		list, err := ParseEntries(AppendEntry(nil, sent[0]))
		copy(received[:], list)
		return err
	})
	roundTrip(t, func(sent, received *[1]policy.Edit) error {
		list, err := ParseEdits(nil, AppendEdit(nil, sent[0]))
		copy(received[:], list)
		return err
	})
	roundTrip(t, func(sent, received *Via) error {
		*received, _, _ = ParseVia(sent.Append(nil, nil))
		return nil
	})
}
