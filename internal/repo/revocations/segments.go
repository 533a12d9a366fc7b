package revocations

import (
	"context"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/revocation"
)

const (
	// Segments of records that are not urgent are Options.Timeout divided by segmentsPerTimeout apart, at most 100 ms.
	// A cache verifies two signatures for each.
	segmentsPerTimeout  = 90
	maxPageSegmentCount = 64
)

// segment is a part of the log that is signed once for all caches. A page ends with a segment, so the next one starts with another.
type segment struct {
	// end and records are set when sealed closes, and batch when endorsed does.
	sealed, endorsed chan struct{}
	end              revocation.Cursor
	records          []*revocation.Record
	// batch has no signature unless it covers records.
	batch revocation.Batch
}

// segmentIndex holds the recent segments. The zero value is ready for use.
type segmentIndex struct {
	mutex sync.Mutex
	// segments is keyed by the length of the log before each.
	segments map[uint64]*segment
	// sealedAt is when a segment last reached the end of the log.
	sealedAt time.Time
}

// getSegment returns the segment that follows start, which must precede the end of the log.
func (s *Server) getSegment(start revocation.Cursor) *segment {
	index := &s.segments
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if index.segments == nil {
		index.segments = map[uint64]*segment{}
	}
	current := index.segments[start.Length]
	if current == nil {
		current = &segment{sealed: make(chan struct{}), endorsed: make(chan struct{})}
		index.segments[start.Length] = current
		go s.buildSegment(current, start, time.Until(index.sealedAt.Add(s.options.Timeout/segmentsPerTimeout)))
	}
	return current
}

func (s *Server) buildSegment(target *segment, start revocation.Cursor, delay time.Duration) {
	index, ctx := &s.segments, context.Background()
	log, endLength := s.GetLog(), start.Length+revocation.MaxBatchRecordCount
	if endLength > log.GetEnd().Length {
		log = s.waitForUrgentRecord(ctx, []revocation.Cursor{start}, delay)
	}
	index.mutex.Lock()
	for length := range index.segments {
		if length > start.Length {
			endLength = min(endLength, length)
		}
	}
	if endLength >= log.GetEnd().Length {
		index.sealedAt = time.Now()
	}
	index.mutex.Unlock()
	records, end := log.ListRange(start, endLength, s.options.GetTime())
	for _, record := range records {
		target.records = append(target.records, copyForBatch(record, false))
	}
	target.end = end
	close(target.sealed)
	if len(records) > 0 {
		if result := s.signRecords(ctx, target.records, false); result.missingCount == 0 {
			target.batch = result.batch
		}
	}
	close(target.endorsed)
	time.AfterFunc(3*s.options.Timeout, func() {
		index.mutex.Lock()
		defer index.mutex.Unlock()
		delete(index.segments, start.Length)
	})
}

// addSegments sets the records, the batches and Next of page, up to at least endLength unless the page is full. It returns the
// number of records. Those whose second signature is late go into page.Records, so that the reader asks for them.
func (s *Server) addSegments(ctx context.Context, page *revocation.Page, endLength uint64) (recordCount int, err error) {
	endorsementContext, cancel := context.WithTimeout(ctx, s.options.Timeout/8)
	defer cancel()
	page.Next = page.Start
	for range maxPageSegmentCount {
		if page.Next.Length >= endLength || recordCount > revocation.MaxPageRecordCount-revocation.MaxBatchRecordCount {
			break
		}
		current := s.getSegment(page.Next)
		<-current.sealed
		select {
		case <-current.endorsed:
		case <-endorsementContext.Done():
		}
		if batch := current.getBatch(); len(batch.Signatures) > 0 {
			page.Batches = append(page.Batches, batch)
		} else {
			page.Records = revocation.AppendRecords(page.Records, current.records)
		}
		page.Next, recordCount = current.end, recordCount+len(current.records)
	}
	return recordCount, ctx.Err()
}

// getBatch returns the zero value until s has been endorsed.
func (s *segment) getBatch() revocation.Batch {
	select {
	case <-s.endorsed:
		return s.batch
	default:
		return revocation.Batch{}
	}
}
