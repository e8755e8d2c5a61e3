package wire

import "github.com/palisade-cloud/palisade/internal/core/policy"

// Referral is both a host's question for a controller and another host's answer, so that no answer is larger than its question.
// It is not sealed, since the two may share no key. It proves nothing, and TLS tells the host whom it has been referred to.
type Referral struct {
	// Nonce keeps whoever cannot read the question from answering it.
	Nonce      uint64
	Controller policy.Endpoint // zero in a question
}

// Append adds the datagram, whose kind is KindInquiry or KindReferral.
func (m Referral) Append(b []byte, kind Kind) []byte {
	return appendEndpoint(le.AppendUint64(append(b, byte(kind)), m.Nonce), m.Controller)
}

// Parse reads a whole datagram.
func (m *Referral) Parse(datagram []byte) error {
	r := reader{rest: datagram[1:]}
	m.Nonce, m.Controller = r.fixed(8), r.endpoint()
	return r.err()
}
