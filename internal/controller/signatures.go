package controller

import (
	"cmp"
	"net/http"

	"golang.org/x/time/rate"

	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// maxSignatures is how many a controller gives in a second, each for up to 1 MiB. So a fleet's nightly snapshots cannot take its cores from changes.
const maxSignatures = 10_000

// newSigner signs hosts' requests to the snapshots' bucket, and gives them keys. It needs a quorum, since a controller that is cut off hears of no revocation.
func (c *controller) newSigner() func(http.ResponseWriter, hostRequest, *signing.Request) error {
	pace := rate.NewLimiter(maxSignatures, maxSignatures/100)
	root, noRoot := signing.RootKeyOf(c.Node.CA)
	return func(w http.ResponseWriter, r hostRequest, request *signing.Request) error {
		if err := cmp.Or(noRoot, pace.Wait(r)); err != nil {
			return err
		}
		if err := c.readLog(r); err != nil {
			return err
		}
		st := c.replica.State()
		rights := st.RepositoryRights(r.host, r.key)
		var answer signing.Answer
		if request.Keys != nil {
			answer = root.Give(rights, *request.Keys)
		} else {
			answer = signing.Sign(st.Repository().Location, rights, *request)
		}
		_, err := w.Write(wire.Marshal(answer))
		return err
	}
}
