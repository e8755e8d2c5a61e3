// Package frame is what every route of the API stands on: it authenticates, admits, reads, commits and waits,
// and words errors. It knows no route.
package frame

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/http2"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/palisade-cloud/palisade/internal/controller/api/admission"
	"github.com/palisade-cloud/palisade/internal/controller/api/meter"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/console"
	"github.com/palisade-cloud/palisade/internal/controller/history"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/controller/usage"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

// Backend is the replica behind the API. The functions that it is given get a frozen copy of the state,
// which they may keep, and for which nothing waits. A route still bounds its work, since cores are shared.
type Backend interface {
	// Submit fills in Request and At, and returns once the command has been applied here.
	// After an error the command may still commit.
	Submit(context.Context, *apply.Command) (model.Result, error)
	// Present tells the cluster's time, and the date.
	Present() model.Present
	// Read shows a state that holds everything committed before the call.
	Read(context.Context, func(*store.View)) error
	// Peek shows this replica's state, however old.
	Peek(func(*store.View))
	// Await returns once done holds. It tries again whenever a command touches the tenant,
	// on a goroutine that all waits share, so done must be brief.
	Await(ctx context.Context, tenant id.Tenant, done func(*store.View) bool) error
	AwaitEnforced(context.Context, id.Tenant, id.Version) error
	// Progress reads what the link knows, under its locks. Routes call it through Server.ProgressOf.
	Progress(id.Tenant, id.Version) rollout.Progress
	Fleet() rollout.Overview
	// AwaitFleet returns once Fleet has been current for so long, which after a start or a cut it has not.
	AwaitFleet(context.Context, time.Duration) error
	// Sightings reads the clock, and returns the evidence of whether each session passes traffic as of then. That takes no lock.
	Sightings() func(rollout.SessionRef) rollout.Sighting
	CallHost(context.Context, id.Host, vm.Call) (vm.Answer, error)
	// Snapshot holds commands up for as long as it takes to list the hosts and tenants. write does not.
	Snapshot() (of *store.View, write func(io.Writer) error)
	Backup(context.Context, io.Writer) error
	Consensus() *consensus.Node
}

// Options are the parts of a Server that its caller may supply.
type Options struct {
	Log *slog.Logger
	// Name is the controller's.
	Name string
	// Authority and Cluster are what enrolment hands on to new hosts and controllers.
	Authority *pki.Authority
	Cluster   pki.Cluster
	// DiskTLS, if set, is for calling the host with a key about its disks.
	DiskTLS func(vm.HostKey) *tls.Config
	History *history.Store
	// HistorySecret, if set, lets the controllers that know it copy History.
	HistorySecret string
	// HistoryAt, if set, reaches the history of the controller whose API is at host:port.
	HistoryAt func(addr string) history.Peer
	// Differing, if set, names the controllers whose records were not this one's when they were last compared.
	Differing func() []consensus.NodeID
	// Usage is needed only by the routes that report it.
	Usage *usage.Keeper
	// Writes, if set, is a queue that the caller keeps told of hosts and of other controllers.
	Writes *admission.Queue
	// Memory, if set, is from NewRequestMemory, and lets the caller watch what open requests hold.
	Memory *share.Budget
	// Registry, if set, is served at /metrics with the API's own collectors added.
	Registry *prometheus.Registry
}

// QuorumTimeout outlasts an election. It is under the client's AttemptTimeout,
// so that a controller with no quorum says so before it is taken for dead.
const QuorumTimeout = 2 * time.Second

// Server is the API's http.Handler.
type Server struct {
	Backend Backend
	Opts    Options
	mux     *http.ServeMux
	Huma    huma.API
	Metrics *metrics
	// logBudget keeps a flood of refusals from becoming a flood of log lines.
	logBudget *rate.Limiter

	Memory                             *share.Budget
	Reads, Files, LookBacks, LongReads *share.Turns
	hostCalls                          sync.Map // id.Host to *share.Budget
	hostsAsked                         *share.Budget
	Consoles                           Consoles

	asking *share.Turns // for Backend.Progress

	// expiries are the tokens whose end is being logged.
	expiries singleflight.Group

	quorumWait, checkWait deadlines

	processors int
	meter      *meter.Meter
	Writes     *admission.Queue
	unattended *share.Budget
	rollouts   rollouts
	vigil      vigil
	streams    vigil
	// Yield lets all else that is ready run.
	Yield func()
}

// NewRequestMemory returns the budget that open requests are charged to.
func NewRequestMemory() *share.Budget { return share.NewBudget(requestMemory) }

// New returns a server with no routes of the API yet.
func New(backend Backend, opts Options) *Server {
	if opts.Log == nil {
		opts.Log = slog.New(slog.DiscardHandler)
	}
	if opts.Registry == nil {
		opts.Registry = prometheus.NewRegistry()
	}
	if opts.Writes == nil {
		opts.Writes = admission.Alone()
	}
	processors := runtime.GOMAXPROCS(0)
	s := &Server{
		processors: processors,
		Backend:    backend,
		Opts:       opts,
		mux:        http.NewServeMux(),
		logBudget:  rate.NewLimiter(20, 200),
		Memory:     cmp.Or(opts.Memory, NewRequestMemory()),
		Reads:      share.NewTurns(readTurns),
		LookBacks:  share.NewTurns(dearTurns),
		LongReads:  share.NewTurns(dearTurns),
		Files:      share.NewTurns(dearTurns),
		asking:     share.NewTurns(2),
		Writes:     opts.Writes,
		Yield:      runtime.Gosched,
		hostsAsked: share.NewBudget(hostsAsked),
		unattended: share.NewBudget(unattendedChanges),
	}
	s.meter = meter.New(meter.Config{Processors: processors, RunQueue: s.Writes.RunQueue, Reads: s.Reads.Delays, Backlog: s.Writes.Backlog})
	s.quorumWait.after, s.checkWait.after = QuorumTimeout, checkTimeout
	s.rollouts.start(backend.Peek)
	s.Reads.LetPass(min(processors+readTurns, mostPassing))
	s.vigil.read, s.streams.read = s.ReadFresh, s.ReadFresh
	s.Metrics = newMetrics(s)
	s.Huma = huma.NewAPI(humaConfig(), adapter{s})
	s.servePublic("GET "+console.Path, console.Handler())
	s.servePublic("GET /{$}", http.RedirectHandler(console.Path, http.StatusFound))
	if opts.HistorySecret != "" {
		s.servePublic("GET "+history.Path, opts.History.Handler(opts.HistorySecret))
	}
	if opts.Usage != nil {
		s.servePublic("GET "+usage.Path, opts.Usage)
	}
	s.serve("/", s.noRoute)
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !s.screen(w, r) {
		s.mux.ServeHTTP(w, r)
	}
}

// OpenAPI returns the API's description.
func (s *Server) OpenAPI() *huma.OpenAPI { return s.Huma.OpenAPI() }

// NewServer returns an HTTP server with the limits that the API needs.
func NewServer(handler http.Handler, secure *tls.Config) *http.Server {
	if secure = secure.Clone(); secure != nil {
		secure.DynamicRecordSizingDisabled = true // Each record is a system call, and no client acts on part of an answer.
	}
	server := &http.Server{
		Handler:           handler,
		TLSConfig:         secure,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       bodyTime,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    88 << 10, // a wait may name 5,000 VMs
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
		HTTP2: &http.HTTP2Config{
			// Thousands of changes may wait on one connection for a dead host's lease.
			MaxConcurrentStreams: 10_000,
			SendPingTimeout:      30 * time.Second,
			WriteByteTimeout:     answerTime,
			MaxReadFrameSize:     16 << 10, // each connection keeps a buffer of its largest frame
			// Versions never repeat, so a table of headers costs more than it saves. Zero would mean the default.
			// The decoder's table must keep its default, which clients use until they have seen the server's settings.
			MaxEncoderHeaderTableSize: 1,
		},
	}
	// The default scheduler looks at every open stream for each frame. This fails only for cipher suites that HTTP/2 bars.
	_ = http2.ConfigureServer(server, &http2.Server{NewWriteScheduler: http2.NewRandomWriteScheduler}) //nolint:staticcheck // nothing replaces it
	return server
}

func humaConfig() huma.Config {
	return huma.Config{
		OpenAPI: &huma.OpenAPI{
			Info: &huma.Info{
				Title:   "Palisade",
				Version: "1",
				Description: "Runs tenants' VMs and keeps tenants apart. A write waits until it is enforced on every host, " +
					"unless it says wait=committed. A name may stand for an id in any request.",
			},
			Components: &huma.Components{
				SecuritySchemes: map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}},
			},
		},
		Formats:       map[string]huma.Format{"application/json": {Marshal: marshal, Unmarshal: unmarshal}},
		DefaultFormat: "application/json",
	}
}
