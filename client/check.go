package client

import (
	"context"
	"net/http"
)

// Checked says that a change would have been accepted.
type Checked struct {
	Version Version `json:"version" doc:"The version that it was checked against."`
}

// Check returns the refusal that Change would get now, if any, and changes nothing. A read-only token may call it.
func (t *TenantClient) Check(ctx context.Context, edits []Edit) error {
	_, err := fetch[Checked](ctx, t.c, call{method: http.MethodPost, path: t.path + "/changes/check", in: ChangeRequest{Edits: spelledOut(edits)}, onlyReads: true})
	return err
}
