// Package status has the API's routes for the cluster's health, its problems and its metrics.
package status

import (
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
)

type routes struct {
	*frame.Server
	checks  *share.Batch[client.Status]
	digests *share.Batch[client.Digest]
}

// Register adds the package's routes to a server.
func Register(server *frame.Server) {
	s := routes{Server: server}
	s.checks = &share.Batch[client.Status]{Work: s.checkCluster, Rest: 1, MaxGap: checkGap}
	s.digests = &share.Batch[client.Digest]{Work: s.hashState, Rest: 1, MaxGap: time.Minute}
	s.metricsRoutes()
	s.statusRoutes()
}
