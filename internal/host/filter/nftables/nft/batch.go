package nft

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// Table names a table.
type Table struct {
	Family byte // NFPROTO_*
	Name   string
}

// Type is a kind of key or value. The kernel reads only its size; the rest lets the nft program print it.
type Type struct {
	id   uint32
	Size int
}

// The types.
var (
	IPv4      = Type{7, 4}
	MAC       = Type{9, 6}
	Protocol  = Type{12, 1}
	Port      = Type{13, 2}
	Number    = Type{19, 4}
	Interface = Type{41, unix.IFNAMSIZ}
)

// Tuple is the type of a key that Join makes.
func Tuple(fields ...Type) (t Type) {
	for _, f := range fields {
		t = Type{t.id<<6 | f.id, t.Size + padded(f.Size)}
	}
	return t
}

// Set is a hash set or, if it has a Value, a map.
type Set struct {
	Name       string
	Key, Value Type
	Flags      uint32 // NFT_SET_TIMEOUT, NFT_SET_EVAL or both
	// Capacity, unless zero, gives the set a hash table that never grows, and is the most that it holds.
	Capacity uint32
}

// Element is a member of a set.
type Element struct {
	Key, Value []byte
	Timeout    time.Duration // whole milliseconds; zero is for ever
	Comment    string        // at most MaxComment bytes
}

// MaxComment is the longest comment that the nft program accepts.
const MaxComment = 128

// Hook attaches a chain to the packet path.
type Hook struct {
	Type     string // "filter", "route" or "nat"
	Number   uint32 // NF_INET_* or NF_NETDEV_*
	Priority int32
	Device   string // for the netdev family
}

// Chain is a list of rules. With a Hook, it accepts what no rule decides.
type Chain struct {
	Name  string
	Hook  *Hook
	rules []Step
}

// Rule appends a rule.
func (c *Chain) Rule(steps ...Step) *Chain {
	c.rules = append(c.rules, slices.Concat(steps...))
	return c
}

// Batch is a transaction: the kernel makes all of it or none.
type Batch struct {
	messages []netlink.Message
	// open is the set whose elements the last message lists, from the offset list on.
	open *Set
	list int
}

func message(kind uint16, flags netlink.HeaderFlags, family byte, body attrs) netlink.Message {
	return netlink.Message{
		Header: netlink.Header{Type: netlink.HeaderType(unix.NFNL_SUBSYS_NFTABLES<<8 | kind), Flags: netlink.Request | flags},
		Data:   append([]byte{family, unix.NFNETLINK_V0, 0, 0}, body...),
	}
}

// named starts a message's body. Every kind of message gives its table in attribute 1.
func (t Table) named() attrs { return attrs{}.string(unix.NFTA_TABLE_NAME, t.Name) }

func (b *Batch) add(kind uint16, flags netlink.HeaderFlags, t Table, body attrs) {
	b.messages, b.open = append(b.messages, message(kind, flags, t.Family, body)), nil
}

// AddTable makes sure that a table exists, and is not dormant.
func (b *Batch) AddTable(t Table) {
	b.add(unix.NFT_MSG_NEWTABLE, netlink.Create, t, t.named().u32(unix.NFTA_TABLE_FLAGS, 0))
}

// DeleteTable deletes a table, whether or not it exists.
func (b *Batch) DeleteTable(t Table) {
	b.add(unix.NFT_MSG_NEWTABLE, netlink.Create, t, t.named())
	b.add(unix.NFT_MSG_DELTABLE, 0, t, t.named())
}

// AddSet makes sure that a set exists.
func (b *Batch) AddSet(t Table, s *Set) {
	body := t.named().string(unix.NFTA_SET_NAME, s.Name).u32(unix.NFTA_SET_ID, uint32(len(b.messages))).
		u32(unix.NFTA_SET_KEY_TYPE, s.Key.id).u32(unix.NFTA_SET_KEY_LEN, uint32(s.Key.Size))
	flags := s.Flags
	if s.Value.Size > 0 {
		flags |= unix.NFT_SET_MAP
		body = body.u32(unix.NFTA_SET_DATA_TYPE, s.Value.id).u32(unix.NFTA_SET_DATA_LEN, uint32(s.Value.Size))
	}
	if s.Capacity > 0 {
		body = body.nest(unix.NFTA_SET_DESC, attrs{}.u32(unix.NFTA_SET_DESC_SIZE, s.Capacity))
	}
	// Without these notes the nft program prints numbers with their bytes reversed.
	const keyOrder, valueOrder, hostOrder = 0, 1, 1
	var notes []byte
	for kind, field := range [...]Type{keyOrder: s.Key, valueOrder: s.Value} {
		if field == Number {
			notes = append(append(notes, byte(kind), 4), U32(hostOrder)...)
		}
	}
	b.add(unix.NFT_MSG_NEWSET, netlink.Create, t, body.u32(unix.NFTA_SET_FLAGS, flags).bytes(unix.NFTA_SET_USERDATA, notes))
}

// AddChains makes sure that chains exist, and leaves the rules that they have.
func (b *Batch) AddChains(t Table, chains ...*Chain) {
	const accept = 1
	for _, c := range chains {
		body := t.named().string(unix.NFTA_CHAIN_NAME, c.Name)
		if h := c.Hook; h != nil {
			hook := attrs{}.u32(unix.NFTA_HOOK_HOOKNUM, h.Number).u32(unix.NFTA_HOOK_PRIORITY, uint32(h.Priority))
			if h.Device != "" {
				hook = hook.string(unix.NFTA_HOOK_DEV, h.Device)
			}
			body = body.nest(unix.NFTA_CHAIN_HOOK, hook).string(unix.NFTA_CHAIN_TYPE, h.Type).u32(unix.NFTA_CHAIN_POLICY, accept)
		}
		b.add(unix.NFT_MSG_NEWCHAIN, netlink.Create, t, body)
	}
}

// SetRules replaces the rules of chains that exist.
func (b *Batch) SetRules(t Table, chains ...*Chain) {
	for _, c := range chains {
		b.add(unix.NFT_MSG_DELRULE, 0, t, t.named().string(unix.NFTA_RULE_CHAIN, c.Name))
		for _, r := range c.rules {
			b.add(unix.NFT_MSG_NEWRULE, netlink.Create|netlink.Append, t,
				t.named().string(unix.NFTA_RULE_CHAIN, c.Name).nest(unix.NFTA_RULE_EXPRESSIONS, attrs(r)))
		}
	}
}

// Flush removes all of a set's elements.
func (b *Batch) Flush(t Table, s *Set) {
	b.add(unix.NFT_MSG_DELSETELEM, 0, t, t.named().string(unix.NFTA_SET_ELEM_LIST_SET, s.Name))
}

// Put adds an element whose key is not in the set.
func (b *Batch) Put(t Table, s *Set, e Element) {
	var buf [256]byte
	body := attrs(buf[:0]).data(unix.NFTA_SET_ELEM_KEY, e.Key)
	if s.Value.Size > 0 {
		body = body.data(unix.NFTA_SET_ELEM_DATA, e.Value)
	}
	if e.Timeout > 0 {
		body = body.bytes(unix.NFTA_SET_ELEM_TIMEOUT, binary.BigEndian.AppendUint64(nil, uint64(e.Timeout.Milliseconds())))
	}
	if e.Comment != "" {
		body = body.string(unix.NFTA_SET_ELEM_USERDATA, string([]byte{0, byte(len(e.Comment) + 1)})+e.Comment)
	}
	b.element(unix.NFT_MSG_NEWSETELEM, netlink.Create|netlink.Excl, t, s, body)
}

// Delete removes an element that is in the set.
func (b *Batch) Delete(t Table, s *Set, key []byte) {
	var buf [64]byte
	b.element(unix.NFT_MSG_DELSETELEM, 0, t, s, attrs(buf[:0]).data(unix.NFTA_SET_ELEM_KEY, key))
}

// element extends the last message's list if it can. An attribute's length has 16 bits.
func (b *Batch) element(kind uint16, flags netlink.HeaderFlags, t Table, s *Set, body attrs) {
	const longest = 60000
	last := len(b.messages) - 1
	if b.open != s || byte(b.messages[last].Header.Type) != byte(kind) || len(b.messages[last].Data) > longest {
		b.add(kind, flags, t, t.named().string(unix.NFTA_SET_ELEM_LIST_SET, s.Name).nest(unix.NFTA_SET_ELEM_LIST_ELEMENTS, nil))
		last++
		b.open, b.list = s, len(b.messages[last].Data)-unix.NLA_HDRLEN
	}
	m := &b.messages[last]
	m.Data = attrs(m.Data).nest(unix.NFTA_LIST_ELEM, body)
	binary.NativeEndian.PutUint16(m.Data[b.list:], uint16(len(m.Data)-b.list))
}
