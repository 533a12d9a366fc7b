package publisher

import (
	"crypto/rsa"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/rpki"
)

// objectKeyLifetime is how long one end-entity key signs manifests and ROAs. A key per object
// would cost 100 ms of CPU per publication; see journal/ca-publication.md.
const objectKeyLifetime = time.Hour

// ObjectKeySource supplies the end-entity key of manifests and ROAs. It generates each key in the
// background and outlives a Publisher, so that a takeover waits for none. Keys never reach the disk.
type ObjectKeySource struct {
	mutex       sync.Mutex
	key         *rsa.PrivateKey
	firstUsedAt time.Time
	generated   chan objectKeyResult // nil unless a generation has started
}

type objectKeyResult struct {
	key *rsa.PrivateKey
	err error
}

// NewObjectKeySource starts to generate the first key. The caller must call Close.
func NewObjectKeySource() *ObjectKeySource {
	source := &ObjectKeySource{}
	source.startGeneration()
	return source
}

// Close waits for a running generation.
func (s *ObjectKeySource) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitForGeneration()
}

func (s *ObjectKeySource) startGeneration() {
	generated := make(chan objectKeyResult, 1)
	s.generated = generated
	go func() {
		key, err := rpki.GenerateKey()
		generated <- objectKeyResult{key, err}
	}()
}

func (s *ObjectKeySource) waitForGeneration() (result objectKeyResult) {
	if s.generated != nil {
		result = <-s.generated
		s.generated = nil
	}
	return result
}

func (s *ObjectKeySource) getKey(now time.Time) (*rsa.PrivateKey, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.generated == nil && now.Sub(s.firstUsedAt) > objectKeyLifetime {
		s.startGeneration()
	}
	if s.key == nil || len(s.generated) > 0 {
		result := s.waitForGeneration()
		if result.err != nil {
			return nil, result.err
		}
		s.key = result.key
		s.firstUsedAt = now
	}
	return s.key, nil
}
