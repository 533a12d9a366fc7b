package bgp

import (
	"errors"
	"log/slog"
	"time"
)

// recordSessionEnd logs why an established session ended. A loss that the local operator did not
// request is a warning.
func (p *Peer) recordSessionEnd(reason error, duration time.Duration) {
	level := slog.LevelWarn
	message := "BGP session lost"
	if isLocalRequest(reason) {
		level = slog.LevelInfo
		message = "BGP session closed"
	}
	p.logger.Log(p.ctx, level, message, "reason", reason.Error(), "duration", duration.Round(time.Millisecond).String())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.LastError = reason.Error()
	p.status.LastSessionError = reason.Error()
	p.lastLoggedError = reason.Error()
}

func isLocalRequest(reason error) bool {
	if sent := findOutgoingNotification(reason); sent != nil && sent.Code == CodeCease {
		switch sent.Subcode {
		case CeaseAdministrativeShutdown, CeaseAdministrativeReset, CeasePeerDeconfigured, CeaseConfigurationChange:
			return true
		}
	}
	return errors.Is(reason, ErrSpeakerClosed)
}

// recordError logs a failed connection attempt. A NOTIFICATION usually means that the two
// configurations disagree, so it is a warning unless it repeats the previous one.
func (p *Peer) recordError(err error) {
	level := slog.LevelDebug
	p.mutex.Lock()
	p.status.LastError = err.Error()
	if _, isNotification := errors.AsType[*Notification](err); isNotification && !isLocalRequest(err) && p.lastLoggedError != err.Error() {
		level = slog.LevelWarn
		p.lastLoggedError = err.Error()
	}
	p.mutex.Unlock()
	p.logger.Log(p.ctx, level, "BGP connection failed", "reason", err.Error())
}
