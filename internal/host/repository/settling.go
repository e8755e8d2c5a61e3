package repository

import (
	"context"
	"sync"
)

// settling is a Backend whose writes are never broken off, since one that is may still arrive after the sweep that should delete it.
// A caller that gives up does not wait for them, but Close does.
type settling struct {
	Backend
	puts sync.WaitGroup
}

// Put may go on reading the data if ctx ends.
func (s *settling) Put(ctx context.Context, key string, data []byte) error {
	done := make(chan error, 1)
	s.puts.Go(func() { done <- s.Backend.Put(context.WithoutCancel(ctx), key, data) })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *settling) Close() error {
	s.puts.Wait()
	return s.Backend.Close()
}
