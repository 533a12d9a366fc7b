package bgp

import "time"

// This file ends a session whose process has not run for the hold time, as after SIGSTOP or a paused virtual machine.
// The peer's hold timer has expired then. The process may see a write error or a new connection before that NOTIFICATION,
// and would otherwise retain the peer's outdated routes as after a graceful restart.

// findStall returns nil unless the process has not run for the hold time until now, which is relative to startedAt.
func (s *Session) findStall(now time.Duration) error {
	if idleTime := now - time.Duration(s.activeAt.Load()); s.HoldTime > 0 && idleTime >= s.HoldTime {
		return newNotification(CodeHoldTimerExpired, 0, "this process did not run for %v", idleTime.Round(time.Second))
	}
	return nil
}

// HasHoldTimerExpired reports whether this speaker's hold timer has ended the session. It is already true when a stalled process resumes.
func (s *Session) HasHoldTimerExpired() bool {
	s.closeIfStalledAt(time.Since(s.startedAt))
	notification := findOutgoingNotification(s.Err())
	return notification != nil && notification.Code == CodeHoldTimerExpired
}

// HasBFDFailed reports whether this speaker's BFD has ended the session.
func (s *Session) HasBFDFailed() bool {
	notification := findOutgoingNotification(s.Err())
	return notification != nil && notification.Code == CodeCease && notification.Subcode == CeaseBFDDown
}

func (s *Session) closeIfStalledAt(now time.Duration) {
	if stall := s.findStall(now); stall != nil {
		s.Close(stall)
	}
}

// recordActivity is called by each write and by the keepalive timer, which also runs while a write blocks.
func (s *Session) recordActivity() {
	now := time.Since(s.startedAt)
	s.closeIfStalledAt(now)
	s.activeAt.Store(int64(now))
}
