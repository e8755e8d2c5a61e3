// Package transfer brings disks into a host's store, and out of it.
//
// It fills staged disks, from another host, a client's upload or a snapshot. It gives this host's disks to the hosts that the log
// names, to controllers and to the snapshot repository. It decides nothing: which copy may boot is the log's word alone.
// Controllers also reach guests' serial consoles over its link.
package transfer

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/repository"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/images"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
	"github.com/palisade-cloud/palisade/internal/node/pause"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

// These bound the work that runs at a time, and so the memory that it takes.
const (
	maxSends   = 4
	maxPulls   = 2
	maxExports = 8
	maxUploads = 4
	// maxSnapshots counts those that are taken, restored or swept.
	maxSnapshots = 2
)

// Credentials are a host's.
type Credentials interface {
	DiskServerTLS() *tls.Config
	DiskClientTLS(vm.HostKey) *tls.Config
}

// Config describes a host.
type Config struct {
	Store  *store.Store
	Images *images.Cache
	// UploadsDir is in the store.
	UploadsDir  string
	Credentials Credentials
	Log         *slog.Logger
}

// Service is one host's end of every transfer.
type Service struct {
	Config
	// patience is how long a copy may get nowhere, while the log has its source as up, before it is given up.
	patience time.Duration

	sends, pulls, basePulls, exports, uploads slots
	snapshots                                 turns

	Repository repository.Watch

	consoles consoles

	mu       sync.Mutex
	disks    map[id.Disk]vm.DiskSpec // nil until the first assignment
	progress map[id.Disk]bulk.Progress
	// busy has the tenants that are uploading or exporting, so that none takes all the slots.
	busy map[tenantWork]int
	// offers has the guests that wait for their targets, by staged disk.
	offers map[id.Disk]*offer
}

// New touches no file.
func New(cfg Config) *Service {
	return &Service{
		Config: cfg, patience: 15 * time.Second, progress: map[id.Disk]bulk.Progress{}, busy: map[tenantWork]int{}, offers: map[id.Disk]*offer{},
		sends: make(slots, maxSends), pulls: make(slots, maxPulls), exports: make(slots, maxExports), uploads: make(slots, maxUploads),
		// Disks that move together mostly share an image, which the second then finds in the cache.
		basePulls:  make(slots, 1),
		snapshots:  turns{all: make(slots, maxSnapshots)},
		Repository: repository.Watch{Log: cfg.Log},
	}
}

// Assign tells the service of the disks that the log has in this host's store.
func (s *Service) Assign(disks []vm.DiskSpec) {
	byID := make(map[id.Disk]vm.DiskSpec, len(disks))
	for _, d := range disks {
		byID[d.ID] = d
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.disks = byID
}

// spec is the zero value for a disk that the log does not have here.
func (s *Service) spec(disk id.Disk) vm.DiskSpec {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.disks[disk]
}

// Run answers other hosts and controllers until ctx ends. A port that is taken stops only moves, so the agent goes on, and tries again.
func (s *Service) Run(ctx context.Context, addr netip.AddrPort) {
	for wait := time.Second; ; wait = min(2*wait, time.Minute) {
		l, err := bulk.Listen(ctx, addr)
		if err == nil {
			err = s.serve(ctx, l)
		}
		if ctx.Err() == nil {
			s.Log.Error("cannot serve disks, so none can leave this host", "err", err)
		}
		if pause.For(ctx, wait) != nil {
			return
		}
	}
}

func (s *Service) serve(ctx context.Context, l net.Listener) error {
	mux := http.NewServeMux()
	handle(mux, bulk.DescribePath, s.isReader, s.describe)
	handle(mux, bulk.BasePath, s.isReader, s.sendBase)
	handle(mux, bulk.LayerPath, s.isReader, s.sendLayer)
	handle(mux, bulk.GuestPath, s.isTarget, s.connectLane)
	handle(mux, bulk.ExportPath, isController, s.export)
	handle(mux, bulk.UploadPath, isController, s.upload)
	handle(mux, bulk.DiscardPath, isController, s.discard)
	handle(mux, bulk.ConsolePath, isController, s.console)
	handle(mux, bulk.ProgressPath, isController, s.tellProgress)
	server := &http.Server{
		Handler: mux, ReadHeaderTimeout: bulk.ConnectTimeout, IdleTimeout: bulk.ConnectTimeout, MaxHeaderBytes: 16 << 10,
		BaseContext: func(net.Listener) context.Context { return ctx }, ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s.dropUnfinishedUploads()
	go s.keepDroppingUploads(ctx)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(tls.NewListener(l, s.Credentials.DiskServerTLS())); ctx.Err() == nil {
		return err
	}
	return nil
}

func isController[T any](conn tls.ConnectionState, _ T) bool {
	_, err := pki.PeerController(conn)
	return err == nil
}

func (s *Service) isReader(conn tls.ConnectionState, request bulk.DiskRequest) bool {
	_, key, err := pki.PeerHost(conn)
	return err == nil && key == s.spec(request.Disk).Reader
}

func (s *Service) tellProgress(x *exchange, _ struct{}) error {
	s.mu.Lock()
	progress := maps.Clone(s.progress)
	s.mu.Unlock()
	return x.answer(progress)
}
