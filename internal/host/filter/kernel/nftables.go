package kernel

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

var (
	rulesTable = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "palisade_nat"}
	// spareTable belongs to the agent's socket, so `nft flush ruleset` leaves it, and masqueraded flows go on until the repair.
	spareTable = &nftables.Table{Family: nftables.TableFamilyIPv4, Name: "palisade_spare"}
	bothTables = []*nftables.Table{rulesTable, spareTable}
)

// natRules keeps the host's rules in place. No verdict rests on them.
type natRules struct {
	mu      sync.Mutex
	conn    *nftables.Conn
	host    *namespace.Net
	tunnel  policy.Endpoint
	uplinks []uplinkAddr
	claims  claims
	// installed is nil while the kernel's rules may be other than those that the fields above give.
	installed []chain
	refill    refill
	// written tells shareSets that a table may be new, and stopSharing ends the copy that it has under way.
	written     chan struct{}
	stopSharing func()
}

type chain struct {
	*nftables.Chain
	rules []rule
}

type rule = []expr.Any

func openNATRules(host *namespace.Net, tunnel policy.Endpoint) (*natRules, error) {
	conn, err := nftables.New(nftables.AsLasting(), nftables.WithSockOptions(widenBuffers, ownSpareTable))
	if err != nil {
		return nil, fmt.Errorf("the kernel filter needs nftables, for NAT: %w", err)
	}
	return &natRules{conn: conn, host: host, tunnel: tunnel, written: make(chan struct{}, 1), stopSharing: func() {}}, nil
}

func (r *natRules) close() { _ = r.conn.CloseLasting() } // Nothing is left to write.

// widenBuffers makes room for a transaction, which is one message, and for the kernel's answer to each of its rules.
func widenBuffers(c *netlink.Conn) error {
	const size = 64 << 20
	return errors.Join(c.SetWriteBuffer(size), c.SetReadBuffer(size))
}

// ownSpareTable sends the message itself, since the library sets no flag on a table.
func ownSpareTable(c *netlink.Conn) error {
	const owner = 2 // NFT_TABLE_F_OWNER
	attributes, err := netlink.MarshalAttributes([]netlink.Attribute{
		{Type: unix.NFTA_TABLE_NAME, Data: []byte(spareTable.Name + "\x00")}, {Type: unix.NFTA_TABLE_FLAGS, Data: []byte{0, 0, 0, owner}},
	})
	if err != nil {
		return err
	}
	batch := []byte{unix.AF_UNSPEC, 0, 0, unix.NFNL_SUBSYS_NFTABLES}
	if _, err = c.SendMessages([]netlink.Message{
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_BEGIN, Flags: netlink.Request}, Data: batch},
		{
			Header: netlink.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_NEWTABLE, Flags: netlink.Request | netlink.Create | netlink.Acknowledge},
			Data:   append([]byte{unix.NFPROTO_IPV4, 0, 0, 0}, attributes...),
		},
		{Header: netlink.Header{Type: unix.NFNL_MSG_BATCH_END, Flags: netlink.Request}, Data: batch},
	}); err == nil {
		_, err = c.Receive()
	}
	return err
}

func (r *natRules) install() (err error) {
	r.installed = nil
	r.conn.AddTable(rulesTable)
	for _, table := range bothTables {
		for _, set := range setsOf(table) {
			err = errors.Join(err, r.conn.AddSet(set, nil))
		}
	}
	if err = errors.Join(err, r.replaceClaims(), r.conn.Flush()); err == nil {
		err = r.findNewTable()
	}
	if err != nil {
		return fmt.Errorf("making the tables for NAT: %w", err)
	}
	// Either table steers by itself, so a new one must know the host's flows first.
	knows := r.refill.learning && r.shareFewHostsFlows()
	if knows {
		r.refill.learning = false
	}
	if err := r.writeChains(); err != nil {
		return err
	}
	if knows {
		r.shareFewHostsFlows() // Those that began meanwhile.
	}
	select {
	case r.written <- struct{}{}:
	default:
	}
	return nil
}

func (r *natRules) writeChains() error {
	r.installed = nil
	chains := r.buildChains()
	for _, c := range chains {
		r.conn.FlushChain(r.conn.AddChain(c.Chain))
	}
	for _, c := range chains {
		for _, each := range c.rules {
			r.conn.AddRule(&nftables.Rule{Table: c.Table, Chain: c.Chain, Exprs: each})
		}
	}
	if err := r.conn.Flush(); err != nil {
		return fmt.Errorf("writing the rules for NAT, which need the kernel's NFT_CT, NFT_NAT, NFT_SOCKET and NFT_FIB_IPV4: %w", err)
	}
	r.installed = chains
	return nil
}

// repair writes the rules unless the kernel has them, and for these addresses.
func (r *natRules) repair(uplinks []uplinkAddr) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	damaged := func(c chain) bool {
		rules, err := r.conn.GetRules(c.Table, c.Chain)
		return err == nil && len(rules) != len(c.rules) || errors.Is(err, unix.ENOENT)
	}
	if r.installed != nil && slices.Equal(uplinks, r.uplinks) && !slices.ContainsFunc(r.installed, damaged) {
		return nil
	}
	r.uplinks = uplinks
	return r.install()
}

// deleteTables deletes those that the calling thread's network namespace has.
func deleteTables(tables ...*nftables.Table) error {
	var conn nftables.Conn
	for _, t := range tables {
		conn.DelTable(conn.AddTable(t))
	}
	return conn.Flush()
}
