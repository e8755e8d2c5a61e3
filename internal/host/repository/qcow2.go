package repository

import (
	"context"
	"io"
	"iter"

	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
)

// AsQcow2 calls use with the snapshot as a standalone qcow2 file, which can be written once. A disk that is smaller than sizeMiB is grown to that.
func (s *Snapshot) AsQcow2(ctx context.Context, sizeMiB int, use func(*diskfile.Flat) error) error {
	plan := diskfile.NewPlan(s.Size, sizeMiB)
	for c, err := range s.Outline(ctx) {
		if err != nil {
			return err
		}
		plan.Store(c.At, c.Length)
	}
	next, stop := iter.Pull2(s.Chunks(ctx))
	defer stop()
	var current Chunk
	return use(plan.Flat(func(cluster []byte, at int64) error {
		if at >= current.At+current.Length {
			c, err, more := next()
			if err != nil {
				return err
			} else if !more {
				return io.ErrUnexpectedEOF
			}
			current = c
		}
		n := copy(cluster, current.Data[at-current.At:])
		clear(cluster[n:])
		return nil
	}))
}
