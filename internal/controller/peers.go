package controller

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// messageKind is the first byte of a message between replicas. Kinds that a release does not know are ignored.
type messageKind byte

const (
	acksMessage   messageKind = 1
	callMessage   messageKind = 2
	answerMessage messageKind = 3
	loadMessage   messageKind = 4
	missedMessage messageKind = 5
)

func tagged(kind messageKind, body []byte) []byte { return append([]byte{byte(kind)}, body...) }

func encodeMessage(kind messageKind, v any) []byte {
	body, _ := cbor.Marshal(v) // plain data always encodes
	return tagged(kind, body)
}

// broadcast sends to every other replica.
func (c *controller) broadcast(payload []byte) {
	for _, m := range c.log.Status().Members {
		if m.ID != c.Node.ID {
			c.log.Send(m.ID, payload)
		}
	}
}

func (c *controller) onMessage(from consensus.NodeID, payload []byte) {
	<-c.opened
	if len(payload) == 0 {
		return
	}
	var err error
	switch body := payload[1:]; messageKind(payload[0]) {
	case acksMessage:
		err = c.replica.Hear(replica.Peer(from), body)
	case missedMessage:
		err = c.replica.HearMissed(c.Now(), body)
	case callMessage:
		err = decodeFor(body, func(m *relayedCall) { c.carry(from, m) })
	case answerMessage:
		err = decodeFor(body, c.calls.answer)
	case loadMessage:
		err = decodeFor(body, func(m *load) { c.balance.hear(from, *m) })
	}
	if err != nil {
		c.Log.Warn("cannot read another controller's message", "from", from, "err", err)
	}
}

func decodeFor[T any](body []byte, handle func(*T)) error {
	m := new(T)
	if err := wire.Unmarshal(body, m); err != nil {
		return err
	}
	handle(m)
	return nil
}
