package controller

import (
	"context"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
)

// Prepare returns Run, and the replica that it will have, so that a test can make that one's memory fail.
func Prepare(cfg Config) (run func(context.Context) error, _ *replica.Replica, _ error) {
	c, err := newController(cfg)
	if err != nil {
		return nil, nil, err
	}
	return c.open, c.replica, nil
}
