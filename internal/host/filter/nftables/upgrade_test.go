package nftables

import (
	"compress/gzip"
	"encoding/gob"
	"os"
	"testing"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/nftables/nft"
)

// releasedTables holds, for each host of a pair, every transaction that the agent of commit 933fd0a
// made up to the end of this test's first change, with a lease of a century. It must never be made anew.
const releasedTables = "testdata/933fd0a.gob.gz"

// replay leaves the host with another agent's tables, and with no agent.
func (h *testHost) replay(transactions [][]netlink.Message) {
	must(h.t, h.Close())
	must(h.t, h.net.Do(func() error {
		sock, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
		must(h.t, err)
		defer sock.Close()
		must(h.t, sock.SetWriteBuffer(1<<24))
		for _, messages := range transactions {
			_, err := sock.SendMessages(messages)
			must(h.t, err)
			_, err = sock.Receive()
			must(h.t, err)
		}
		// Tables count only in the boot that made them.
		conn, err := nft.Dial()
		must(h.t, err)
		defer conn.Close()
		r, _, err := readRecord(conn)
		must(h.t, err)
		r.boot = h.boot
		var b nft.Batch
		b.Delete(table, notes, nft.U32(noteLife))
		note(&b, noteLife, r.life())
		return conn.Commit(&b)
	}))
}

// releasedPair runs on the released tables, with no agents.
func releasedPair(t *testing.T) (p *pair, neighbour *guest) {
	p = newPair(t)
	neighbour = p.plug(0, greens)
	p.enforce(neighbour.in(greens, servers), add(servers, ingress(blues, policy.UDP, 50, 999)),
		add(servers, ingress(blues, policy.TCP, 80, 80)), add(servers, ingress(blues, policy.ICMP, 42<<8, 42<<8)))

	file, err := os.Open(releasedTables)
	must(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	must(t, err)
	var released [2][][]netlink.Message
	must(t, gob.NewDecoder(unzipped).Decode(&released))
	for i, h := range p.hosts {
		h.replay(released[i])
	}
	return p, neighbour
}

func (p *pair) upgrade() {
	for _, h := range p.hosts {
		h.open()
		if h.state().Head != p.head {
			p.t.Error("the tables were replaced")
		}
		must(p.t, h.Apply(p.snapshot()))
	}
}

func TestUpgradeDropsNothing(t *testing.T) {
	t.Parallel()
	p, neighbour := releasedPair(t)
	var open, closed []shot
	for i, server := range []*guest{p.server, neighbour} {
		label := byte(10 * i)
		request := aim(p.client, server, udp(4000, 53), label+1)
		call := aim(p.client, server, packet.Header{Proto: packet.TCP, SrcPort: 4000, DstPort: 80, Flags: packet.ACK}, label+2)
		p.passes(request, "a request under the released rules")
		p.passes(call, "a segment under the released rules")
		open = append(open, request, call, aim(server, p.client, udp(53, 4000), label+3), aim(p.client, server, lone(0), label+4),
			aim(server, p.client, packet.Header{Proto: packet.TCP, SrcPort: 80, DstPort: 4000, Flags: packet.ACK}, label+5))
		closed = append(closed, aim(p.client, server, udp(4000, 1000), label+6))
	}
	stop := p.stream(open, closed)
	p.upgrade()
	p.enforce(add(servers, ingress(blues, policy.UDP, 2000, 2000)))
	stop()
	p.passes(aim(p.client, p.server, udp(4000, 2000), 20), "what the new agents granted")
}

// The released rules do not note what turned a flow, and must be taken to have had no doubt.
func TestUpgradeKeepsACallsDirection(t *testing.T) {
	t.Parallel()
	p, _ := releasedPair(t)
	segment := func(from, to uint16, flags uint8) packet.Header {
		return packet.Header{Proto: packet.TCP, SrcPort: from, DstPort: to, Flags: flags}
	}
	p.dropped(aim(p.server, p.client, segment(80, 4000, packet.ACK), 1), "a stray segment")
	p.passes(aim(p.client, p.server, segment(4000, 80, packet.SYN), 2), "the call")
	p.passes(aim(p.server, p.client, segment(80, 4000, packet.SYN|packet.ACK), 3), "its answer")
	p.passes(aim(p.client, p.server, segment(4000, 80, packet.ACK), 4), "the end of the handshake")
	p.upgrade()
	p.passes(aim(p.server, p.client, segment(80, 4000, packet.ACK), 5), "a reply after the upgrade")
	p.enforce(remove(servers, ingress(blues, policy.TCP, 80, 80)), add(blues, ingress(servers, policy.TCP, 0, 65535)))
	p.dropped(aim(p.server, p.client, segment(80, 4000, packet.ACK), 6), "a reply after the revocation")
}
