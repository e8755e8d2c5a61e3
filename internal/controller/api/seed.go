package api

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/seed"
)

func (s *Server) seedRoutes() {
	route(s, op("get-seed-digests", "GET "+tenantPath+"/vms/{vm}/seed-digests", members, "Read the digests of a VM's SSH keys and user data"),
		func(ctx context.Context, in *vmRead) (*reply[client.SeedDigests], error) {
			return s.digestSeed(ctx, func(st *state.State, c *caller) (client.Seed, error) {
				v, err := c.findVM(st, in.VM)
				if err != nil {
					return client.Seed{}, err
				}
				return client.Seed{SSHKeys: v.SSHKeys, UserData: v.UserData}, nil
			})
		})
	route(s, op("digest-seed", "POST "+tenantPath+"/seed-digests", members, "Work out the digests of SSH keys and user data, to compare with a VM's"),
		func(ctx context.Context, in *struct {
			InTenant
			Body client.Seed
		}) (*reply[client.SeedDigests], error) {
			if len(in.Body.SSHKeys) > maxKeyLines {
				return nil, fail(client.CodeInvalid, "ssh_keys", "a VM can have at most %d SSH keys", seed.MaxKeys)
			}
			return s.digestSeed(ctx, func(*state.State, *caller) (client.Seed, error) { return in.Body, nil })
		})
}

// maxKeyLines is more than the most keys take, if their files are split into lines.
const maxKeyLines = 4096

func (s *Server) digestSeed(ctx context.Context, find func(*state.State, *caller) (client.Seed, error)) (*reply[client.SeedDigests], error) {
	var secret []byte
	found, err := view(ctx, s, func(st *state.State, c *caller) (client.Seed, error) {
		secret = digestSecret(st, c.tenant)
		return find(st, c)
	})
	if err != nil {
		return nil, err
	}
	return &reply[client.SeedDigests]{Body: client.SeedDigests{
		SSHKeys: seed.KeysDigest(secret, found.Body.SSHKeys), UserData: seed.UserDataDigest(secret, found.Body.UserData),
	}}, nil
}

// digestSecret differs between tenants, so that one cannot try guesses at another's digest.
func digestSecret(st *state.State, t id.Tenant) []byte {
	secret := sha256.Sum256(fmt.Appendf(nil, "seed digests of %s under %x", t, st.Ledger().Secret()))
	return secret[:]
}

// maxUnpackedPerChange bounds the work of checking one request, whose gzip can stand for a thousand times its size.
const maxUnpackedPerChange = 32 << 20

// seedChecker checks the keys and user data of one change's new VMs.
type seedChecker struct {
	lastUserData string // VMs that are made together mostly have the same
	unpacked     int
}

// clean gives the keys the one form that guests read. User data stays packed, and so takes no more room than in the request.
func (c *seedChecker) clean(v *state.CreateVM) (err error) {
	if v.SSHKeys, err = seed.Keys(v.SSHKeys...); err != nil {
		return fail(client.CodeInvalid, "ssh_keys", "%s", err)
	}
	if v.UserData == c.lastUserData {
		return nil
	}
	data, err := seed.UserData(v.UserData)
	if err != nil {
		return fail(client.CodeInvalid, "user_data", "%s", err)
	}
	c.lastUserData, c.unpacked = v.UserData, c.unpacked+len(data)
	if c.unpacked > maxUnpackedPerChange {
		return fail(client.CodeInvalid, "user_data", "the user data of one change can unpack to at most %d MiB: create fewer VMs at once", maxUnpackedPerChange>>20)
	}
	return nil
}
