package masquerade

import (
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// Public is nat.Table.Public, for the flow whose record is at a place. The place's mapping may still be an earlier flow's.
func (t *Table) Public(vm id.VM, place uint32, c flow.Carried) policy.Endpoint {
	var k layout.MappingKey
	var m layout.Mapping
	at := layout.PlaceKey{Bits: layout.PlaceKeyBits, Place: bpf.NewBE32(place)}
	if t.Places.Lookup(unsafe.Pointer(&at), unsafe.Pointer(&k)) != nil || t.Mappings.Lookup(unsafe.Pointer(&k), unsafe.Pointer(&m)) != nil {
		return policy.Endpoint{}
	}
	peer := nat.PeerOf(&c)
	sameService := k.Peer == bpf.NewBE32(uint32(peer.Addr)) && k.Service == bpf.NewBE16(peer.Port) && k.Proto == bpf.NewBE16(uint16(c.Proto))
	if !sameService || m.Place != at.Place || m.VM != vm || m.Caller != c.Caller {
		return policy.Endpoint{}
	}
	return policy.Endpoint{Addr: m.NotedAs, Port: uint16(k.Port[0])<<8 | uint16(k.Port[1])}
}
