package controller

import (
	"context"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
)

// serveLocally answers root on the socket in the folder, with or without a quorum.
func (c *controller) serveLocally(ctx context.Context) error {
	listener, err := c.Node.ListenLocally(ctx)
	if err != nil {
		// A full disk has no room for the socket's file, and the controller may still be needed for a quorum.
		c.Log.Warn("cannot open the local socket", "err", err)
		return nil
	}
	server := frame.NewServer(c.api.Local(), nil)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return fmt.Errorf("serving the local socket: %w", err)
	}
	return nil
}
