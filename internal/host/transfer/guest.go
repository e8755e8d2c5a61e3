package transfer

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

// An offer is a running guest that waits for its target's connections.
type offer struct {
	arrived chan arrivedLane
	ended   chan struct{}
}

type arrivedLane struct {
	io.ReadWriteCloser
	number int
}

// Offer waits for the host that fills a staged disk to ask for that disk's running guest. ctx bounds only the wait.
func (s *Service) Offer(ctx context.Context, staged id.Disk) (*Link, error) {
	o := &offer{make(chan arrivedLane), make(chan struct{})}
	s.mu.Lock()
	s.offers[staged] = o
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.offers, staged)
		close(o.ended)
	}()
	var have lanes
	for len(have) < laneCount {
		select {
		case lane := <-o.arrived:
			if lane.number != len(have) { // The target has begun again.
				have.close()
				have = nil
			}
			if lane.number == len(have) {
				// The target asks for the next lane on this answer, so none can overtake another. The link notices one that is broken.
				_, _ = io.WriteString(lane, bulk.Switched)
				have = append(have, lane)
			} else {
				lane.Close()
			}
		case <-ctx.Done():
			have.close()
			return nil, ctx.Err()
		}
	}
	return newLink(context.WithoutCancel(ctx), have, "its target", func(bulk.Progress) {}), nil
}

func (s *Service) isTarget(conn tls.ConnectionState, request bulk.GuestRequest) bool {
	return s.isReader(conn, request.DiskRequest) && request.For != 0 && s.spec(request.Disk).Departure.Offer == request.For
}

func (s *Service) connectLane(x *exchange, request bulk.GuestRequest) error {
	s.mu.Lock()
	o := s.offers[request.For]
	s.mu.Unlock()
	if o == nil {
		return bulk.Refuse(http.StatusConflict, "its guest is not ready to leave")
	}
	conn, _, err := x.control.Hijack()
	if err != nil {
		return err
	}
	select {
	case o.arrived <- arrivedLane{conn, request.Lane}:
	case <-o.ended:
		conn.Close()
	}
	return nil
}

// AskForGuest connects to the source of a staged disk, and waits for its Offer as Fill would for its files.
func (s *Service) AskForGuest(ctx context.Context, staged id.Disk) (*Link, error) {
	d, err := s.Store.Find(staged)
	if err != nil {
		return nil, err
	}
	c := &copying{Service: s, to: d, advanced: time.Now()}
	var have lanes
	err = c.run(ctx, func(ctx context.Context, source *vm.Source) (err error) {
		have, err = s.connect(ctx, source, staged)
		return err
	})
	c.forgetProgress()
	if err != nil {
		return nil, err
	}
	link := newLink(ctx, have, "its source", c.tell)
	link.ended = c.forgetProgress
	return link, nil
}

func (s *Service) connect(ctx context.Context, source *vm.Source, staged id.Disk) (have lanes, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, stallTimeout, errStalled)
	defer cancel()
	peer := bulk.Peer{Addr: source.Addr.IP(), TLS: s.Credentials.DiskClientTLS(source.Key)}
	for len(have) < laneCount {
		lane, err := peer.Stream(ctx, bulk.GuestPath, bulk.GuestRequest{DiskRequest: bulk.DiskRequest{Disk: source.Disk}, For: staged, Lane: len(have)})
		if err != nil {
			have.close()
			return nil, err
		}
		have = append(have, lane)
	}
	return have, nil
}
