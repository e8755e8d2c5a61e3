package shield

import (
	"errors"
	"fmt"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/mdlayher/netlink"
	"go4.org/netipx"
	"golang.org/x/sys/unix"
)

// The rules stand in two tables, and a packet must pass both. A reload of the firewall removes the lasting one, and the end of
// the shield's process the owned one. Only from Linux 6.9 on can one table outlast both.
const lastingTable, ownedTable = "palisade_shield", "palisade_shield_owned"

type tables struct {
	// owner is the socket to which the owned table belongs, or nil if there is no such table.
	owner *nftables.Conn
}

// write replaces each table's rules and addresses in one transaction. A table that is made anew takes the other's calls.
func (t *tables) write(open, management *netipx.IPSet) error {
	lasting, owned := newRuleset(lastingTable), newRuleset(ownedTable)
	conn, err := nftables.New(nftables.WithSockOptions(roomForLongLists))
	if err != nil {
		return err
	}
	conn.AddTable(lasting.table)
	if err := lasting.write(conn, open, management, owned); err != nil {
		return err
	}
	if t.owner == nil {
		if t.owner, err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(roomForLongLists, createOwned)); err != nil {
			return fmt.Errorf("making the table %s, which another shield may hold: %w", ownedTable, err)
		}
	}
	if err := owned.write(t.owner, open, management, lasting); err != nil {
		return errors.Join(err, t.release()) // The socket may hold answers that nobody has read.
	}
	return nil
}

func (t *tables) release() error {
	if owner := t.owner; owner != nil {
		t.owner = nil
		return owner.CloseLasting()
	}
	return nil
}

// intact reports whether the kernel has both tables' rules.
func (t *tables) intact() bool { return t.owner != nil && newRuleset(lastingTable).intact() }

// createOwned makes the table by hand, since the library sends no table's flags.
func createOwned(c *netlink.Conn) error {
	const flagOwner = 2
	attributes, err := netlink.MarshalAttributes([]netlink.Attribute{
		{Type: unix.NFTA_TABLE_NAME, Data: []byte(ownedTable + "\x00")},
		{Type: unix.NFTA_TABLE_FLAGS, Data: binaryutil.BigEndian.PutUint32(flagOwner)},
	})
	if err != nil {
		return err
	}
	edge := func(kind netlink.HeaderType) netlink.Message {
		return netlink.Message{Header: netlink.Header{Type: kind, Flags: netlink.Request}, Data: []byte{0, 0, 0, unix.NFNL_SUBSYS_NFTABLES}}
	}
	create := netlink.Message{
		Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_NEWTABLE, Flags: netlink.Request | netlink.Acknowledge | netlink.Create | netlink.Excl},
		Data:   append([]byte{unix.NFPROTO_IPV4, 0, 0, 0}, attributes...),
	}
	if _, err = c.SendMessages([]netlink.Message{edge(unix.NFNL_MSG_BATCH_BEGIN), create, edge(unix.NFNL_MSG_BATCH_END)}); err == nil {
		_, err = c.Receive()
	}
	if err != nil {
		_ = c.Close() // The library would leave it open.
	}
	return err
}

func (r ruleset) write(conn *nftables.Conn, open, management *netipx.IPSet, twin ruleset) error {
	var calls []nftables.SetElement
	if !r.intact() && twin.intact() {
		noted, err := new(nftables.Conn).GetSetElements(twin.calls)
		if err != nil {
			return err
		}
		for _, call := range noted {
			calls = append(calls, nftables.SetElement{Key: call.Key})
		}
	}
	for set, all := range map[*nftables.Set][]nftables.SetElement{r.open: elements(open), r.management: elements(management), r.calls: calls} {
		if err := conn.AddSet(set, nil); err != nil {
			return err
		}
		if set != r.calls {
			conn.FlushSet(set)
		}
		for some := range slices.Chunk(all, elementsInMessage) {
			if err := conn.SetAddElements(set, some); err != nil {
				return err
			}
		}
	}
	for c, rules := range r.rules() {
		conn.FlushChain(conn.AddChain(c))
		for _, rule := range rules {
			conn.AddRule(&nftables.Rule{Table: r.table, Chain: c, Exprs: rule})
		}
	}
	if err := conn.Flush(); err != nil {
		return fmt.Errorf("writing the table %s, which takes root and the kernel's NFT_FIB_IPV4: %w", r.table.Name, err)
	}
	return nil
}

// elementsInMessage keeps a list within the 64 KiB of a netlink attribute. It is even, so that a range's two ends stay together.
const elementsInMessage = 1500

// roomForLongLists lets one transaction hold as many addresses as Linux can give a machine in practice.
func roomForLongLists(c *netlink.Conn) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 16<<20) // Without the right, the write fails too, and says so.
	})
}

func elements(addresses *netipx.IPSet) (all []nftables.SetElement) {
	for _, r := range addresses.Ranges() {
		all = append(all, nftables.SetElement{Key: r.From().AsSlice()})
		if after := r.To().Next(); after.IsValid() {
			all = append(all, nftables.SetElement{Key: after.AsSlice(), IntervalEnd: true})
		}
	}
	return all
}

func (r ruleset) intact() bool {
	var conn nftables.Conn
	for c, want := range r.rules() {
		if rules, err := conn.GetRules(r.table, c); err != nil || len(rules) != len(want) {
			return false
		}
	}
	return true
}

// Lower removes the lasting table.
func Lower() error {
	var conn nftables.Conn
	conn.DelTable(conn.AddTable(newRuleset(lastingTable).table))
	return conn.Flush()
}
