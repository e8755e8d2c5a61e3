package resolver

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// To parse a message and pack it again would alter or lose some valid ones. So the host reads only what it needs, and passes the bytes on.

const (
	// largestDatagram is the size that resolvers have agreed on, since it needs no fragments on nearly any path.
	largestDatagram = 1232
	// These are the sizes of a message's header, and of what follows the name in a question and in a record's header.
	headerSize, questionTail, recordTail = 12, 4, 10
)

var be = binary.BigEndian

type query struct {
	raw []byte
	dns.MsgHdr
	// Question is zero if the query is malformed.
	dns.Question
	// ednsAt is where the OPT record has its size, which its extended code and its version follow. It is zero if there is none.
	ednsAt int

	asker names.Asker
	proto policy.Proto
	// room is the size of the largest answer.
	room int
}

// count is that of the entries in one of a message's four sections.
func count(raw []byte, section int) int { return int(be.Uint16(raw[4+2*section:])) }

func readHeader(raw []byte) (dns.MsgHdr, error) {
	var m dns.Msg
	err := m.Unpack(raw[:min(len(raw), headerSize)])
	return m.MsgHdr, err
}

var errMalformed = errors.New("a malformed message")

// readQuestion takes a message that has a header.
func readQuestion(raw []byte) (q dns.Question, end int, err error) {
	name, at, err := dns.UnpackDomainName(raw, headerSize)
	if err != nil || count(raw, 0) != 1 || at+questionTail > len(raw) {
		return q, 0, errMalformed
	}
	return dns.Question{Name: name, Qtype: be.Uint16(raw[at:]), Qclass: be.Uint16(raw[at+2:])}, at + questionTail, nil
}

// readQuery reports false for what deserves no answer at all.
func readQuery(raw []byte) (query, bool) {
	header, err := readHeader(raw)
	if err != nil || header.Response {
		return query{}, false
	}
	malformed := query{raw: raw, MsgHdr: header}
	question, at, err := readQuestion(raw)
	if err != nil {
		return malformed, true
	}
	q := query{raw: raw, MsgHdr: header, Question: question}
	const mostRecords = 4
	for n := range count(raw, 1) + count(raw, 2) + count(raw, 3) {
		if _, at, err = dns.UnpackDomainName(raw, at); err != nil || at+recordTail > len(raw) || n == mostRecords {
			return malformed, true
		}
		if be.Uint16(raw[at:]) == dns.TypeOPT {
			q.ednsAt = at + 2
		}
		if at += recordTail + int(be.Uint16(raw[at+recordTail-2:])); at > len(raw) {
			return malformed, true
		}
	}
	return q, true
}

// ednsSize and ednsVersion are zero without EDNS.
func (q query) ednsSize() int {
	if q.ednsAt == 0 {
		return 0
	}
	return int(be.Uint16(q.raw[q.ednsAt:]))
}

func (q query) ednsVersion() byte {
	if q.ednsAt == 0 {
		return 0
	}
	return q.raw[q.ednsAt+3]
}

// wantsDNSSEC reads the DO bit, which every answer must echo: RFC 3225.
func (q query) wantsDNSSEC() bool { return q.ednsAt != 0 && q.raw[q.ednsAt+4]&0x80 != 0 }

// forUpstream is the query under another id. It invites no larger answer than can reach the VM.
func (q query) forUpstream(id uint16) []byte {
	raw := slices.Clone(q.raw)
	be.PutUint16(raw, id)
	if q.ednsSize() > q.room {
		be.PutUint16(raw[q.ednsAt:], uint16(q.room))
	}
	return raw
}

// isAnsweredBy also accepts an error that repeats no question, as old servers send.
func (q query) isAnsweredBy(raw []byte, id uint16) bool {
	header, err := readHeader(raw)
	if err != nil || !header.Response || header.Id != id {
		return false
	}
	if count(raw, 0) == 0 {
		return header.Truncated || header.Rcode != dns.RcodeSuccess && header.Rcode != dns.RcodeNameError
	}
	about, _, err := readQuestion(raw)
	return err == nil && strings.EqualFold(about.Name, q.Name) && about.Qtype == q.Qtype && about.Qclass == q.Qclass
}

// relay gives an upstream answer the VM's id. In place of one that cannot reach the VM, it sends the VM to TCP.
func (q query) relay(raw []byte) []byte {
	if len(raw) > q.room {
		m := q.reply(dns.RcodeSuccess)
		m.Truncated = true
		return q.pack(m)
	}
	be.PutUint16(raw, q.Id)
	return raw
}

func (q query) reply(rcode int) *dns.Msg {
	m := new(dns.Msg).SetRcode(&dns.Msg{MsgHdr: q.MsgHdr}, rcode)
	m.RecursionAvailable = true
	if q.Name != "" {
		m.Question = []dns.Question{q.Question}
	}
	if q.ednsAt != 0 {
		m.SetEdns0(largestDatagram, q.wantsDNSSEC())
	}
	return m
}

// pack is for the host's own answers.
func (q query) pack(m *dns.Msg) []byte {
	m.Truncate(q.room)
	m.Compress = true
	raw, _ := m.Pack() // It has no name but one that has just been read.
	return raw
}

// fail gives the cause in an extended error, which dig shows.
func (q query) fail(rcode int, code uint16, cause string) []byte {
	m := q.reply(rcode)
	if edns := m.IsEdns0(); edns != nil {
		edns.Option = append(edns.Option, &dns.EDNS0_EDE{InfoCode: code, ExtraText: cause})
	}
	return q.pack(m)
}
