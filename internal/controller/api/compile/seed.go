package compile

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/core/seed"
)

// maxUnpackedPerChange bounds the work of checking one request, whose gzip can stand for a thousand times its size.
const maxUnpackedPerChange = 32 << 20

// seedChecker checks the keys and user data of one change's new VMs.
type seedChecker struct {
	lastUserData string // VMs that are made together mostly have the same
	unpacked     int
}

// clean gives the keys the one form that guests read. User data stays packed, and so takes no more room than in the request.
func (c *seedChecker) clean(v *change.CreateVM) (err error) {
	if v.SSHKeys, err = seed.Keys(v.SSHKeys...); err != nil {
		return frame.Fail(client.CodeInvalid, "ssh_keys", "%s", err)
	}
	if v.UserData == c.lastUserData {
		return nil
	}
	data, err := seed.UserData(v.UserData)
	if err != nil {
		return frame.Fail(client.CodeInvalid, "user_data", "%s", err)
	}
	c.lastUserData, c.unpacked = v.UserData, c.unpacked+len(data)
	if c.unpacked > maxUnpackedPerChange {
		return frame.Fail(client.CodeInvalid, "user_data", "the user data of one change can unpack to at most %d MiB: create fewer VMs at once", maxUnpackedPerChange>>20)
	}
	return nil
}
