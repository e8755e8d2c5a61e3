package controller

import (
	"context"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// answerFetches serves the pulls that come in datagrams, with one read for all that wait.
func (c *controller) answerFetches(ctx context.Context) {
	for begun := c.replica.Fetches(); ; {
		var batch []*replica.Fetch
		select {
		case <-ctx.Done():
			return
		case f := <-begun:
			batch = append(batch, f)
		}
		for range len(begun) {
			batch = append(batch, <-begun)
		}
		reading, cancel := context.WithTimeout(ctx, timing.Late)
		err := c.log.Read(reading)
		if cancel(); err != nil {
			continue // their hosts begin again
		}
		for _, f := range batch {
			c.replica.AnswerFetch(c.Now(), f)
		}
	}
}
