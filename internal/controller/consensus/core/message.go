package core

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Boot is a random number that names one run of a replica.
type Boot uint64

// Message goes from one replica to another. It may be lost, doubled or late, and is never changed once made.
type Message struct {
	From, To NodeID `cbor:"-"` // the transport vouches for these

	Boot           Boot   `cbor:"1,keyasint"`
	Sure           bool   `cbor:"2,keyasint,omitempty"` // when the message was made, which may be before it is sent
	MembersVersion uint64 `cbor:"3,keyasint,omitempty"`
	Leaving        bool   `cbor:"13,keyasint,omitempty"` // the sender is about to stop

	// Sent is the sender's uptime, and Echo the latest Sent that it has had from this term's leader.
	Sent time.Duration `cbor:"9,keyasint,omitempty"`
	Echo time.Duration `cbor:"10,keyasint,omitempty"`

	Raft      *pb.Message `cbor:"-"`
	Members   *Membership `cbor:"4,keyasint,omitempty"` // a committed list that the receiver may lack
	Probe     *Probe      `cbor:"11,keyasint,omitempty"`
	Recount   *Recount    `cbor:"12,keyasint,omitempty"`
	ReadIndex *ReadIndex  `cbor:"16,keyasint,omitempty"`
	Claim     *Claim      `cbor:"1100,keyasint,omitempty"`
	// AskClaim asks for the receiver's in return.
	AskClaim bool `cbor:"1101,keyasint,omitempty"`
	// SteppedDown is a term in which the sender no longer leads. One that hears nobody may still be heard.
	SteppedDown uint64 `cbor:"14,keyasint,omitempty"`

	// Requests to the leader.
	Commands [][]byte     `cbor:"5,keyasint,omitempty"`
	Read     *ReadRequest `cbor:"15,keyasint,omitempty"`
	Mark     bool         `cbor:"6,keyasint,omitempty"` // log a marker for Boot
	Change   *Membership  `cbor:"7,keyasint,omitempty"`
	HandTo   NodeID       `cbor:"8,keyasint,omitempty"`
}

// Snapshot returns the snapshot that must travel with the message, if any. The receiver stores it durably
// before it calls Receive, and the sender calls SnapshotSent afterwards.
func (m Message) Snapshot() (Position, bool) {
	meta := m.Raft.GetSnapshot().GetMetadata()
	return Position{meta.GetIndex(), meta.GetTerm()}, m.Raft.GetType() == pb.MsgSnap
}

// Append appends the encoded message to b: the envelope in CBOR, then Raft's part in protobuf.
func (m Message) Append(b []byte) []byte {
	envelope := bytes.NewBuffer(b)
	err := cbor.MarshalToBuffer(&m, envelope)
	b = must(envelope.Bytes(), err)
	return must(proto.MarshalOptions{}.MarshalAppend(b, m.Raft))
}

// DecodeMessage is the inverse of Append. The result shares no memory with b.
func DecodeMessage(from, to NodeID, b []byte) (Message, error) {
	m := Message{From: from, To: to}
	rest, err := cbor.UnmarshalFirst(b, &m)
	if err == nil && len(rest) > 0 {
		m.Raft = new(pb.Message)
		err = proto.Unmarshal(rest, m.Raft)
	}
	return m, err
}

// record is the content of one log entry.
type record struct {
	Commands [][]byte `cbor:"1,keyasint,omitempty"`
	Marker   Boot     `cbor:"2,keyasint,omitempty"`
	Check    Check    `cbor:"3,keyasint,omitzero"`
}

func decodeEntry(e *pb.Entry) (r record, members *Membership, err error) {
	switch {
	case e.GetType() == pb.EntryConfChange:
		var change pb.ConfChange
		err = errors.Join(proto.Unmarshal(e.GetData(), &change), cbor.Unmarshal(change.GetContext(), &members))
	case len(e.GetData()) > 0:
		err = cbor.Unmarshal(e.GetData(), &r)
	}
	if err != nil {
		err = fmt.Errorf("log entry %d is unreadable: %w", e.GetIndex(), err)
	}
	return r, members, err
}

// must is for encoding this package's own types, which cannot fail.
func must(b []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return b
}

// IsBeat reports whether the message may overtake entries, and must not wait for them. Probes keep the connection
// for these in use, so an election finds it open.
func (m Message) IsBeat() bool {
	switch m.Raft.GetType() {
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp:
		return true
	default:
		return m.Probe != nil || m.Claim != nil || m.Recount != nil || m.SteppedDown != 0
	}
}
