package resolver

import (
	"cmp"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
)

// The filter limits each VM's packets. These limits are on what all VMs together can cost the agent, which must keep its lease.
const (
	// mostWaits is how many queries may wait for a controller or a resolver, and mostConns how many TCP connections may be open.
	mostWaits, mostConns = 512, 128
	// workRate is a third of a core, in small queries a second. A tenant always gets assuredWork.
	workRate, assuredWork = 5000, 20
	// So many bytes of a query, or of an answer, count as one more query. So does a connection.
	bytesPerWork, answerBytesPerWork = 256, 512
)

type limits struct {
	waits, conns *names.Places
	work         *names.Ration
	// turns let each tenant put one question to the controllers at a time. So it heeds a pause at once, and no other queues behind its flood.
	turns *lru.Cache[id.Tenant, *semaphore.Weighted]
}

func newLimits() limits {
	return limits{names.NewPlaces(mostWaits), names.NewPlaces(mostConns), &names.Ration{PerSecond: workRate, Assured: assuredWork}, newCache[id.Tenant, *semaphore.Weighted]()}
}

func newCache[K comparable, V any]() *lru.Cache[K, V] {
	cache, _ := lru.New[K, V](1 << 12) // It fails only for a size below 1.
	return cache
}

func (l *limits) turnOf(t id.Tenant) *semaphore.Weighted {
	fresh := semaphore.NewWeighted(1)
	known, _, _ := l.turns.PeekOrAdd(t, fresh)
	return cmp.Or(known, fresh)
}

// admits charges a VM for so many bytes. Once it has had its share, the filter drops its queries,
// since even to read them would cost the agent, and fill the socket that all VMs use.
func (s *Server) admits(a names.Asker, bytes int) bool {
	if a.VM == 0 {
		return false
	}
	wait := s.work.Take(time.Now(), a, 1+bytes/bytesPerWork)
	if wait > 0 {
		s.Network.Mute(a.VM, wait)
	}
	return wait == 0
}
