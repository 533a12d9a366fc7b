package tunnel

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/relay"
)

const (
	// announcementInterval separates the announcements to one peer, and lets its own cache notify it first.
	announcementInterval = 50 * time.Millisecond
	// The rates apply to each peer.
	maxBytesPerSecond   = 32 << 20
	maxBurstBytes       = 256 << 10
	maxStreamsPerSecond = 32
	dialTimeout         = 10 * time.Second
)

// Link is the relay of one BGP session.
type Link struct {
	service *Service
	name    string
	logger  *slog.Logger
	// stateChanged and outputChanged wake the goroutines of Run. accepted wakes the one that starts streams.
	stateChanged, outputChanged, accepted chan struct{}

	// The service's mutex guards the remaining fields.
	state       relay.Link
	hasNewPaths bool
	// announcement is the message that the writer sends next, or nil.
	announcement []byte
	// waiting holds, the oldest first, the streams that the peer has opened and that wait for maxStreamsPerSecond.
	waiting []*stream
}

// AddLink registers a relay session with the named peer. The caller must call Run.
func (s *Service) AddLink(name string, isInternal bool, logger *slog.Logger) *Link {
	link := &Link{
		service: s, name: name, logger: logger, state: relay.Link{IsInternal: isInternal}, hasNewPaths: true,
		stateChanged: make(chan struct{}, 1), outputChanged: make(chan struct{}, 1), accepted: make(chan struct{}, 1),
	}
	link.state.RaiseLimit()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.table.AddLink(&link.state)
	s.links[&link.state] = link
	return link
}

// Run passes whole messages to write until ctx ends, and then removes the link. write must return once ctx has ended.
func (l *Link) Run(ctx context.Context, write func([]byte) error) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { l.announceState(ctx) })
	group.Go(func() { l.startStreams(ctx, &group) })
	l.writeOutput(ctx, write)
	<-ctx.Done()
	l.service.mutex.Lock()
	defer l.service.mutex.Unlock()
	l.remove()
}

// remove requires the service's mutex.
func (l *Link) remove() {
	s := l.service
	s.table.RemoveLink(&l.state)
	delete(s.links, &l.state)
	s.scheduleAnnouncements(true)
}

// ReceiveMessage handles a relay message without blocking. One that breaks the protocol ends the relay
// for the rest of the session, and leaves the session's routes in use.
func (l *Link) ReceiveMessage(message bgp.Message) {
	if err := l.applyMessage(message); err != nil {
		l.logger.Warn("the peer broke the relay protocol: the session relays no more", "error", err)
	}
	notify.Send(l.outputChanged)
}

func (l *Link) applyMessage(message bgp.Message) (err error) {
	s := l.service
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.links[&l.state] == nil {
		return nil
	}
	if message.Subtype == relay.SubtypePaths {
		err = l.applyAnnouncement(message.Body)
	} else {
		err = l.applyStreamMessage(message)
	}
	if err != nil {
		l.remove()
	}
	return err
}

func (l *Link) applyAnnouncement(body []byte) error {
	announcement, err := relay.ParseAnnouncement(body)
	if err == nil && l.service.table.ApplyAnnouncement(&l.state, announcement) {
		l.service.scheduleAnnouncements(true)
	}
	notify.Send(l.service.announced)
	return err
}

func (l *Link) applyStreamMessage(message bgp.Message) error {
	accepted, err := l.state.ReceiveMessage(message.Subtype, message.Body)
	if accepted != nil {
		l.waiting = slices.DeleteFunc(l.waiting, func(waiting *stream) bool { return waiting.state.HasEnded() })
		l.waiting = append(l.waiting, newStream(l, accepted, nil))
		notify.Send(l.accepted)
	}
	return err
}

// announceState sends an announcement whenever its content, or the router's probes, have changed.
func (l *Link) announceState(ctx context.Context) {
	s := l.service
	var sent relay.Announcement
	var sentProbeVersion uint64
	for {
		s.mutex.Lock()
		next := relay.Announcement{Sender: s.table.ID, Position: s.table.Position, Paths: sent.Paths}
		if l.hasNewPaths {
			next, l.hasNewPaths = s.table.CreateAnnouncement(&l.state), false
		}
		if next.Sender != sent.Sender || next.Position != sent.Position || s.probeVersion != sentProbeVersion ||
			!relay.ArePathsEqual(next.Paths, sent.Paths) {
			sent, sentProbeVersion = next, s.probeVersion
			l.announcement = relay.AppendAnnouncement(nil, next)
			notify.Send(l.outputChanged)
		}
		s.mutex.Unlock()
		if !waitForSignal(ctx, l.stateChanged) || !clock.Sleep(ctx, announcementInterval) {
			return
		}
	}
}

func (l *Link) writeOutput(ctx context.Context, write func([]byte) error) {
	limiter := rate.NewLimiter(maxBytesPerSecond, maxBurstBytes)
	for waitForSignal(ctx, l.outputChanged) {
		for output := l.takeOutput(nil); len(output) > 0; output = l.takeOutput(output[:0]) {
			if write(output) != nil || limiter.WaitN(ctx, len(output)) != nil {
				return
			}
		}
	}
}

func (l *Link) takeOutput(dst []byte) []byte {
	l.service.mutex.Lock()
	defer l.service.mutex.Unlock()
	dst = append(dst, l.announcement...)
	l.announcement = nil
	return l.state.AppendOutput(dst)
}

// startStreams delays the peer's streams beyond the rate, since a refusal would let one client of the peer starve the others.
func (l *Link) startStreams(ctx context.Context, group *sync.WaitGroup) {
	limiter := rate.NewLimiter(maxStreamsPerSecond, relay.MaxStreamCount)
	// A stream that the peer has closed keeps its slot until its connection has ended too.
	slots := make(chan struct{}, relay.RaisedStreamCount)
	for waitForSignal(ctx, l.accepted) {
		for accepted := l.takeWaitingStream(); accepted != nil; accepted = l.takeWaitingStream() {
			select {
			case slots <- struct{}{}:
			case <-ctx.Done():
				return
			}
			group.Go(func() {
				l.forwardStream(ctx, accepted)
				<-slots
			})
			if limiter.Wait(ctx) != nil {
				return
			}
		}
	}
}

func (l *Link) takeWaitingStream() (oldest *stream) {
	l.service.mutex.Lock()
	defer l.service.mutex.Unlock()
	if len(l.waiting) > 0 {
		oldest = l.waiting[0]
		l.waiting = slices.Delete(l.waiting, 0, 1)
	}
	return oldest
}

// forwardStream connects accepted to the cache that it names, or to the next relay. The peer never supplies an address.
func (l *Link) forwardStream(ctx context.Context, accepted *stream) {
	defer func() { _ = accepted.Close() }()
	s := l.service
	s.mutex.Lock()
	address := s.table.FindAddress(&l.state, accepted.state.Path)
	if address != "" {
		s.unanswered[accepted] = true
	}
	s.mutex.Unlock()
	if address == "" {
		if next := s.openStream(&l.state, accepted.state.Path); next != nil {
			spliceStreams(accepted, next)
		}
		return
	}
	notify.Send(s.dialled)
	if connection, err := host.Dial(ctx, &net.Dialer{Timeout: dialTimeout}, address); err == nil {
		spliceStreams(accepted, connection)
	}
}

// waitForSignal returns false if ctx ends first.
func waitForSignal(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-ctx.Done():
		return false
	case <-signal:
		return true
	}
}
