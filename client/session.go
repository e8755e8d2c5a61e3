package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
)

// SecretHash stands for a secret that the controllers need not see.
type SecretHash struct {
	SecretSHA256 string `json:"secret_sha256" doc:"The hash, in hex, of a long random secret that the caller made."`
}

func hashSecret(secret string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(secret))) }

// SignInLink returns an address that opens the web console as the caller's token. It works once, for two minutes.
// It names the controller that answered last, and works on the others too.
func (c *Client) SignInLink(ctx context.Context) (string, error) {
	secret := NewSecret()
	if err := c.do(ctx, call{method: http.MethodPost, path: "/v1/sign-in-links", in: SecretHash{hashSecret(secret)}}); err != nil {
		return "", err
	}
	latest := slices.MaxFunc(c.endpoints, func(a, b *endpoint) int { return cmp.Compare(a.answeredAt.Load(), b.answeredAt.Load()) })
	// A browser sends no server what follows the #, so no log gets the secret.
	return latest.base + "/console/#/?sign-in=" + secret, nil
}
