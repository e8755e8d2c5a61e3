package kernel

import (
	"encoding/binary"
	"testing"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

func TestEchoesThatTrackingCannotMoveTakeNoVMsReplies(t *testing.T) {
	for name, operators := range map[string]chain{
		"untracked": {&nftables.Chain{Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityRaw}, []rule{untracked}},
		"masqueraded by another table": {
			&nftables.Chain{Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityNATSource}, []rule{{&expr.Masq{}}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.h1.do(func() error {
				var conn nftables.Conn
				operators.Name, operators.Table = "out", conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "operators"})
				conn.AddRule(&nftables.Rule{Table: operators.Table, Exprs: operators.rules[0], Chain: conn.AddChain(operators.Chain)})
				return conn.Flush()
			})
			send := func(from machine, to policy.Addr, identifier uint16, text string) {
				s.inject(from, packet.Header{Src: policy.AddrFrom(from.addr), Dst: to, Proto: packet.ICMP, Type: packet.EchoRequest, EchoID: identifier}.Append(nil, []byte(text)))
			}
			ping := func(from machine, identifier uint16, text string) (seen uint16) {
				requests, replies := s.raw(s.world, packet.ICMP), s.raw(from, packet.ICMP)
				send(from, policy.AddrFrom(s.world.addr), identifier, text)
				_, request := hears(requests, text, patience)
				if _, reply := hears(replies, text, patience); request == nil || reply == nil || binary.BigEndian.Uint16(reply[echoIDAt:]) != identifier {
					t.Fatalf("%s: the request %x had the reply %x", text, request, reply)
				}
				return binary.BigEndian.Uint16(request[echoIDAt:])
			}
			vms := ping(s.neighbour, 1, "the VM's first")
			for _, identifier := range []uint16{vms, vms ^ flippedBit, vms, privatePorts.last} {
				ping(s.host(), identifier, "the host's")
				ping(s.neighbour, 1, "the VM's next")
			}
			errs := s.raw(s.host(), packet.ICMP)
			send(s.host(), policy.AddrFrom(namespace.MachineAddr(100)), vms, "to nowhere")
			if _, report := hears(errs, "to nowhere", patience); report == nil || binary.BigEndian.Uint16(report[quotedEchoIDAt:]) != vms {
				t.Errorf("an echo with the identifier %x had the error %x", vms, report)
			}
		})
	}
}
