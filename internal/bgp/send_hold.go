package bgp

import "time"

// sendHoldCheckCount is the number of progress checks per send hold time.
const sendHoldCheckCount = 8

// sendHoldState is the send hold timer of RFC 9687. It observes what the peer
// has accepted, not whether a write blocks, so it also detects a withdrawal
// that stays in the socket buffer. It counts checks instead of elapsed time, so
// a pause of this process cannot expire it. It runs only while output is
// outstanding, so it needs no keepalives and works with hold time 0.
type sendHoldState struct {
	timer     *time.Timer
	isRunning bool
	// The values at the previous check.
	deliveredBytes, acknowledgedMarkers uint64
	// The number of consecutive checks without progress.
	transportStallCount, markerStallCount int
}

// startSendHoldTimer requires stateMutex.
func (s *Session) startSendHoldTimer() {
	state := &s.output.sendHold
	if state.isRunning {
		return
	}
	state.isRunning = true
	if interval := s.sendHoldTime / sendHoldCheckCount; state.timer == nil {
		state.timer = time.AfterFunc(interval, s.checkSendHoldTimer)
	} else {
		state.timer.Reset(interval)
	}
}

func (s *Session) stopSendHoldTimer() {
	s.output.stateMutex.Lock()
	defer s.output.stateMutex.Unlock()
	if timer := s.output.sendHold.timer; timer != nil {
		timer.Stop()
	}
}

func (s *Session) checkSendHoldTimer() {
	if s.updateStallCount() >= sendHoldCheckCount {
		s.Close(newNotification(CodeSendHoldTimerExpired, 0, "the peer consumed no output for %v", s.sendHoldTime))
	}
}

// updateStallCount returns the number of consecutive checks without progress,
// and schedules the next check if output is outstanding.
func (s *Session) updateStallCount() int {
	out := &s.output
	state := &s.output.sendHold
	isInputConsumed := s.input.consumedBytes.GetValue() >= s.getInputEnd()
	out.stateMutex.Lock()
	defer out.stateMutex.Unlock()
	queuedBytes, queuedErr := getUnacknowledgedByteCount(s.socket)
	deliveredBytes, deliveredErr := getAcknowledgedByteCount(s.socket)
	if queuedErr != nil || deliveredErr != nil {
		return 0
	}
	acknowledgedMarkers := out.acknowledgedMarkers.GetValue()
	hasPendingMarkers := acknowledgedMarkers < out.sentMarkers

	state.transportStallCount++
	if queuedBytes == 0 || deliveredBytes != state.deliveredBytes {
		state.transportStallCount = 0
	}
	// Marker flow control can stop the writer before the TCP window closes.
	// Unconsumed input may hold the acknowledgement, so that check is not counted.
	if !hasPendingMarkers || acknowledgedMarkers != state.acknowledgedMarkers {
		state.markerStallCount = 0
	} else if isInputConsumed {
		state.markerStallCount++
	}
	state.deliveredBytes, state.acknowledgedMarkers = deliveredBytes, acknowledgedMarkers

	state.isRunning = false
	if queuedBytes > 0 || hasPendingMarkers || out.startedBytes > out.writtenBytes {
		s.startSendHoldTimer()
	}
	return max(state.transportStallCount, state.markerStallCount)
}
