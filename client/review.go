package client

import (
	"context"
	"iter"
	"slices"
)

// ReviewKind is a kind of thing that can await the operator's word.
type ReviewKind string

// The kinds, in the order in which to review them after a restore. Hosts come last, since until then they keep the policy that they had.
const (
	ReviewTokens   ReviewKind = "tokens"
	ReviewNetworks ReviewKind = "networks"
	ReviewTenants  ReviewKind = "tenants"
	ReviewHosts    ReviewKind = "hosts"
)

// ReviewKinds lists them all.
var ReviewKinds = []ReviewKind{ReviewTokens, ReviewNetworks, ReviewTenants, ReviewHosts}

// Unreviewed is something that may have been revoked, as far as the cluster can tell.
type Unreviewed struct {
	Kind      ReviewKind `json:"kind"`
	ID        string     `json:"id"`
	Name      string     `json:"name,omitempty"`
	Suspended bool       `json:"suspended" doc:"It gives no access until it is resumed. Only a token whose maker is unknown can be listed and not suspended."`
	Token     *Token     `json:"token,omitempty" doc:"For a token."`
}

// Resume names what the operator has reviewed, and wants kept.
type Resume struct {
	IDs []string `json:"ids" doc:"From 1 to 100 ids. A tenant or a host may be given by name, and a network's id is its CIDR."`
}

// MaxResumed is how many things one request can resume.
const MaxResumed = 100

// Review lists what awaits the operator's word: all that a restore has suspended, and the tokens whose maker is unknown.
func (c *Client) Review(ctx context.Context, kind ReviewKind) iter.Seq2[Unreviewed, error] {
	return list[Unreviewed](ctx, c, "/v1/review"+segment(kind), nil)
}

// Resume ends the suspension of some things, MaxResumed at a time. It returns once that is committed, and does not
// wait for hosts: after a restore they enforce nothing new until all of them have been resumed or declared off.
func (c *Client) Resume(ctx context.Context, kind ReviewKind, ids ...string) error {
	for some := range slices.Chunk(ids, MaxResumed) {
		if _, err := post[Change](ctx, c, "/v1/review"+segment(kind)+"/resume", Resume{IDs: some}); err != nil && CodeOf(err) != CodeAlreadyApplied {
			return err
		}
	}
	return nil
}
