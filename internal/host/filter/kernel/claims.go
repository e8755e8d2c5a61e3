package kernel

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strings"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Nothing in a packet with no ports says whether it is for the host or answers a VM. So the agent reads what the host is set up to receive.

// A claim is a protocol in which the host waits for a peer, or for any if that is zero. No masqueraded VM may speak it to that peer.
type claim struct {
	peer  policy.Addr
	proto uint8
}

type claims map[claim]bool

// add ignores a peer of IPv6.
func (c claims) add(peer net.IP, proto uint8) {
	if len(peer) == 0 {
		peer = net.IPv4zero
	}
	if peer.To4() != nil && !slices.Contains([]uint8{unix.IPPROTO_TCP, unix.IPPROTO_UDP, unix.IPPROTO_ICMP, unix.IPPROTO_RAW}, proto) {
		c[claim{addrOf(peer), proto}] = true
	}
}

// readClaims gives those of the calling thread's network namespace.
func readClaims() (claims, error) {
	c := claims{}
	return c, errors.Join(c.addRawSockets(), c.addTunnels(), c.addIPsec())
}

func (c claims) addRawSockets() error {
	table, err := os.ReadFile("/proc/thread-self/net/raw")
	for line := range strings.Lines(string(table)) {
		var slot, own, proto, peer uint32
		if _, heading := fmt.Sscanf(line, "%d: %x:%x %x", &slot, &own, &proto, &peer); heading == nil {
			c.add(binary.NativeEndian.AppendUint32(nil, peer), uint8(proto))
		}
	}
	return err
}

func (c claims) addTunnels() error {
	links, err := netlink.LinkList()
	for _, link := range links {
		add := func(peer net.IP, proto uint8) {
			// Each kind's module makes a device for any peer, which is down.
			if link.Attrs().Flags&net.FlagUp != 0 || peer.IsGlobalUnicast() {
				c.add(peer, proto)
			}
		}
		switch tunnel := link.(type) {
		case *netlink.Gretun:
			add(tunnel.Remote, unix.IPPROTO_GRE)
		case *netlink.Gretap:
			add(tunnel.Remote, unix.IPPROTO_GRE)
		case *netlink.Iptun:
			add(tunnel.Remote, unix.IPPROTO_IPIP)
		case *netlink.Sittun:
			add(tunnel.Remote, unix.IPPROTO_IPV6)
		}
	}
	return err
}

func (c claims) addIPsec() error {
	states, err := netlink.XfrmStateList(netlink.FAMILY_V4)
	if errors.Is(err, unix.EPROTONOSUPPORT) { // The kernel has no IPsec.
		return nil
	}
	for _, s := range states {
		if s.Encap == nil {
			c.add(s.Src, uint8(s.Proto))
		}
	}
	return err
}

// followClaims runs beside all other work, since a host may have thousands of peers.
func (f *Filter) followClaims(ctx context.Context) {
	for pause.For(ctx, glancesPerLook*glanceEvery) == nil {
		f.noteClaims()
	}
}

// noteClaims gives up no claim unless it has read them all.
func (f *Filter) noteClaims() {
	err := f.net.hostNet.Do(func() error {
		now, err := readClaims()
		return errors.Join(err, f.net.rules.setClaims(now, err == nil))
	})
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		f.cfg.Log.Error("cannot keep the host's own tunnels from its VMs", "err", err)
	}
}

func (r *natRules) setClaims(now claims, whole bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !whole {
		maps.Copy(now, r.claims)
	}
	if maps.Equal(now, r.claims) {
		return nil
	}
	if r.claims = now; r.installed == nil {
		return nil // The next repair writes them with the rules.
	}
	err := errors.Join(r.replaceClaims(), r.conn.Flush())
	if err != nil {
		r.installed = nil
	}
	return err
}

// replaceClaims adds to the transaction.
func (r *natRules) replaceClaims() (err error) {
	var elements []nftables.SetElement
	for c := range r.claims {
		elements = append(elements, nftables.SetElement{Key: slices.Concat(addrBytes(c.peer), []byte{c.proto, 0, 0, 0})})
	}
	for _, table := range bothTables {
		set := setOf(table, claimedSet)
		r.conn.FlushSet(set)
		err = errors.Join(err, inMessages(set, elements, r.conn.SetAddElements))
	}
	return err
}
