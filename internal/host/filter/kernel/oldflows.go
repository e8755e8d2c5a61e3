package kernel

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// Why OutsideFlows lists nothing.
var (
	ErrNoRecords   = errors.New("no kernel filter of release 0.3.0 or later is running")
	ErrLaterFilter = errors.New("the kernel filter is of release 0.4.0 or later")
)

// The filter of releases 0.3.0 and 0.3.1 has this format, and a room's records begin at this page. The records themselves are as today's.
const format03, firstBucketPage03 = 1, 129

// OutsideFlows lists the flows that VMs have with the outside under a filter of release 0.3, on the host of the calling thread.
// A VM's own address is left out. It only reads, so it can run beside that release's agent.
func OutsideFlows() (flows []policy.Flow, _ error) {
	dir, err := device.PinDir()
	if err != nil {
		return nil, err
	}
	pinned := map[string]*ebpf.Map{}
	for _, name := range []string{"state", "ports", "rooms"} {
		m, err := ebpf.LoadPinnedMap(filepath.Join(dir, device.MapsDir, name), &ebpf.LoadPinOptions{ReadOnly: true})
		if errors.Is(err, fs.ErrNotExist) {
			return nil, ErrNoRecords
		} else if err != nil {
			return nil, err
		}
		defer m.Close()
		pinned[name] = m
	}
	state, err := pinned["state"].LookupBytes(uint32(0))
	if err != nil {
		return nil, err
	}
	if *bpf.As[uint32](&state[0]) != format03 {
		return nil, ErrLaterFilter
	}
	var key uint64
	var slot uint32
	ports := pinned["ports"].Iterate()
	for ports.Next(&key, &slot) {
		if key >= layout.DeviceKey {
			continue
		}
		var room *ebpf.Map
		if err := pinned["rooms"].Lookup(slot, &room); errors.Is(err, ebpf.ErrKeyNotExist) {
			continue // Its VM has just gone.
		} else if err != nil {
			return nil, err
		}
		flows, err = appendOutsideFlows(flows, room, id.VM(key))
		if err = errors.Join(err, room.Close()); err != nil {
			return nil, err
		}
	}
	return flows, ports.Err()
}

func appendOutsideFlows(flows []policy.Flow, room *ebpf.Map, vm id.VM) ([]policy.Flow, error) {
	var page [layout.PageSize / unsafe.Sizeof(layout.FlowRecord{})]layout.FlowRecord
	if err := room.Lookup(uint32(0), unsafe.Pointer(&page)); err != nil {
		return nil, err
	}
	for n := range 2 * bpf.As[layout.Identity](&page).Records / uint32(len(page)) {
		if err := room.Lookup(firstBucketPage03+n, unsafe.Pointer(&page)); err != nil {
			return nil, err
		}
		now := uint32(boottime.Now().UnixNano() >> layout.TickShift)
		for _, r := range page {
			state, life := r.Control&layout.StateMask, flow.DatagramIdle
			if state == layout.Established || state > layout.Closing {
				life = flow.ConnectionIdle
			}
			if state < layout.Datagram || r.Who&layout.OutsideFlag == 0 || time.Duration(now-r.Seen)<<layout.TickShift >= life {
				continue
			}
			f := policy.Flow{From: policy.End{Addr: policy.Addr(r.Where >> 32)}, To: policy.End{VM: vm}, Proto: policy.Proto(r.Who), Port: uint16(r.Where)}
			if r.Who&layout.OutboundFlag != 0 {
				f.From, f.To = f.To, f.From
			}
			flows = append(flows, f)
		}
	}
	return flows, nil
}
