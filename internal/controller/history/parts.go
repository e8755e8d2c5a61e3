package history

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// One change can rewrite every rule of a tenant, and a question about the past needs only a few groups of each change.
// So the frame of a large record holds frames of its own, its parts. The first, the heading, is the record without its
// groups, VMs, blocks and address lists. Each of the others has some of those. The index leads to a part as it does to a whole record.
//
// These two bytes start the body of such frames. Neither can start a record in CBOR.
const (
	splitFrame = 1
	partFrame  = 2
)

// partDetails is the most rules and VMs of a record that is not split, and of a part that has more than one group.
const partDetails = 64

func isLarge(r *model.Record) bool {
	n := len(r.VMs) + len(r.Blocks)
	for i := range r.Groups {
		n += r.Groups[i].Len()
	}
	for i := range r.Lists {
		n += r.Lists[i].Len()
	}
	return n > partDetails
}

func appendParts(to *bytes.Buffer, r *model.Record) {
	add := func(part model.Record) {
		part.Version, part.At, part.Tenant = r.Version, r.At, r.Tenant
		inFrame(to, func() {
			to.WriteByte(partFrame)
			encode(to, &part)
		})
	}
	heading := *r
	heading.Groups, heading.VMs, heading.Blocks, heading.Lists = nil, nil, nil, nil
	add(heading)
	for groups := r.Groups; len(groups) > 0; {
		n, details := 1, groups[0].Len()
		for ; n < len(groups) && details+groups[n].Len() <= partDetails; n++ {
			details += groups[n].Len()
		}
		add(model.Record{Groups: groups[:n]})
		groups = groups[n:]
	}
	for i := 0; i < len(r.VMs); i += partDetails {
		add(model.Record{VMs: r.VMs[i:min(i+partDetails, len(r.VMs))]})
	}
	for blocks := range slices.Chunk(r.Blocks, partDetails) {
		add(model.Record{Blocks: blocks})
	}
	for list := range slices.Chunk(r.Lists, 1) {
		add(model.Record{Lists: list})
	}
}

// partsIn yields the parts in a frame's body, with their offsets in it. It yields none unless that is split, and nil for one that is damaged.
func partsIn(body []byte) iter.Seq2[int64, *model.Record] {
	return func(yield func(int64, *model.Record) bool) {
		if body[0] != splitFrame {
			return
		}
		for at := int64(1); at < int64(len(body)); {
			var part *model.Record
			rest, size := body[at:], int64(len(body))
			if len(rest) > frameHead && rest[frameHead] == partFrame {
				size = frameHead + int64(binary.LittleEndian.Uint32(rest))
			}
			if size <= int64(len(rest)) {
				part = decodeFrame(rest, rest[frameHead:size])
			}
			if !yield(at, part) || part == nil {
				return
			}
			at += size
		}
	}
}

func isHeading(part *model.Record) bool {
	return part.Groups == nil && part.VMs == nil && part.Blocks == nil && part.Lists == nil
}

// join returns two parts of one record as one. The first may be nil.
func join(r, part *model.Record) *model.Record {
	if r == nil {
		return part
	}
	if isHeading(part) {
		r, part = part, r
	}
	r.Groups, r.VMs = append(r.Groups, part.Groups...), append(r.VMs, part.VMs...)
	r.Blocks, r.Lists = append(r.Blocks, part.Blocks...), append(r.Lists, part.Lists...)
	return r
}
