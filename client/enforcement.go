package client

import (
	"context"
	"time"
)

// Enforcement says how far hosts are behind what reads of a tenant show.
type Enforcement struct {
	Committed Version   `json:"committed" doc:"No earlier read has shown a later version."`
	Enforced  Version   `json:"enforced" doc:"All of the tenant's changes up to this version are enforced."`
	Now       time.Time `json:"now" doc:"By the controllers' clocks, which decide whether a rule's or a block's end has passed."`
}

// Enforcement reads it, and does not wait.
func (t *TenantClient) Enforcement(ctx context.Context) (*Enforcement, error) {
	return get[Enforcement](ctx, t.c, t.path+"/enforcement")
}
