package vms

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/seed"
)

func (s routes) seedRoutes() {
	frame.Route(s.Server, frame.Op("get-seed-digests", "GET "+frame.TenantPath+"/vms/{vm}/seed-digests", frame.Members, "Read the digests of a VM's SSH keys and user data"),
		func(ctx context.Context, in *view.VMRead) (*frame.Reply[client.SeedDigests], error) {
			return s.digestSeed(ctx, func(st *store.View, c *frame.Caller) (client.Seed, error) {
				v, err := view.FindVM(c, st, in.VM)
				if err != nil {
					return client.Seed{}, err
				}
				return client.Seed{SSHKeys: v.SSHKeys, UserData: v.UserData}, nil
			})
		})
	frame.Route(s.Server, frame.Op("digest-seed", "POST "+frame.TenantPath+"/seed-digests", frame.Members, "Work out the digests of SSH keys and user data, to compare with a VM's"),
		func(ctx context.Context, in *struct {
			frame.InTenant
			Body client.Seed
		}) (*frame.Reply[client.SeedDigests], error) {
			if len(in.Body.SSHKeys) > maxKeyLines {
				return nil, frame.Fail(client.CodeInvalid, "ssh_keys", "a VM can have at most %d SSH keys", seed.MaxKeys)
			}
			return s.digestSeed(ctx, func(*store.View, *frame.Caller) (client.Seed, error) { return in.Body, nil })
		})
}

// maxKeyLines is more than the most keys take, if their files are split into lines.
const maxKeyLines = 4096

func (s routes) digestSeed(ctx context.Context, find func(*store.View, *frame.Caller) (client.Seed, error)) (*frame.Reply[client.SeedDigests], error) {
	var secret []byte
	found, err := frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Seed, error) {
		secret = digestSecret(st, c.Tenant)
		return find(st, c)
	})
	if err != nil {
		return nil, err
	}
	return &frame.Reply[client.SeedDigests]{Body: client.SeedDigests{
		SSHKeys: seed.KeysDigest(secret, found.Body.SSHKeys), UserData: seed.UserDataDigest(secret, found.Body.UserData),
	}}, nil
}

// digestSecret differs between tenants, so that one cannot try guesses at another's digest.
func digestSecret(st *store.View, t id.Tenant) []byte {
	secret := sha256.Sum256(fmt.Appendf(nil, "seed digests of %s under %x", t, st.Ledger().Secret()))
	return secret[:]
}
