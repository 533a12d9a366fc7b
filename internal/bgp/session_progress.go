package bgp

import "slices"

// inputProgress is a position in the input, and the number of markers since the previous one.
type inputProgress struct {
	receivedBytes uint64
	markerCount   int
}

// BeginDeferral declares that the processing of some messages from the last ReadMessages continues
// in the background. Neither they nor later input count as processed until the matching EndDeferral.
func (s *Session) BeginDeferral() {
	s.input.deferralMutex.Lock()
	defer s.input.deferralMutex.Unlock()
	s.input.deferrals = append(s.input.deferrals, inputProgress{})
}

// EndDeferral ends the oldest deferral. Any goroutine may call it.
func (s *Session) EndDeferral() {
	s.input.deferralMutex.Lock()
	defer s.input.deferralMutex.Unlock()
	s.reportProgress(s.input.deferrals[0])
	s.input.deferrals = slices.Delete(s.input.deferrals, 0, 1)
}

// finishBatch declares the input read so far processed, or leaves that to the latest deferral.
func (s *Session) finishBatch() {
	input := &s.input
	input.deferralMutex.Lock()
	defer input.deferralMutex.Unlock()
	if last := len(input.deferrals) - 1; last >= 0 {
		input.deferrals[last] = inputProgress{input.receivedBytes, input.deferrals[last].markerCount + input.markerCount}
	} else {
		s.reportProgress(inputProgress{input.receivedBytes, input.markerCount})
	}
	input.markerCount = 0
}

func (s *Session) reportProgress(progress inputProgress) {
	if progress.receivedBytes > 0 {
		s.input.consumedBytes.SetValue(progress.receivedBytes)
	}
	if progress.markerCount > 0 {
		s.acknowledgeMarkers(progress.markerCount)
	}
}
