package repo

import (
	"net/http"
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

const (
	// maxPreviousCacheCount limits the names of one network in a previousCacheSet.
	maxPreviousCacheCount = 64
	// reducedHashSuffix makes a client repeat its read if it gets another form of the trust update than was announced to it.
	reducedHashSuffix = "-reduced"
)

// previousCacheSet holds the caches of release 0.2.0, which relay a trust update that is too large for their routers.
// Only the request for rrdp.PathUpdate, which precedes that for the trust update, shows the release. It is safe for concurrent use.
type previousCacheSet struct {
	mutex sync.Mutex
	// names is keyed by ASN, and has the latest reader last.
	names map[uint32][]string
}

// announceTrust records the release of the caller of rrdp.PathUpdate, and returns the hash of the trust material that it will get.
func (s *previousCacheSet) announceTrust(request *http.Request, trust trustState) string {
	caller := httpapi.GetCaller(request)
	if caller.Role == identity.RoleCache {
		s.recordRelease(caller, !request.URL.Query().Has(rrdp.ParameterNotices))
	}
	hash, _ := s.selectTLSUpdate(caller, trust)
	return hash
}

func (s *previousCacheSet) recordRelease(cache identity.Identity, isPrevious bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	names := slices.DeleteFunc(s.names[cache.ASN], func(name string) bool { return name == cache.Name })
	if isPrevious {
		names = append(names[max(0, len(names)+1-maxPreviousCacheCount):], cache.Name)
	}
	if s.names == nil {
		s.names = map[uint32][]string{}
	}
	s.names[cache.ASN] = names
}

// selectTLSUpdate returns the form of trust's TLS update that caller can use, and the hash that names it.
func (s *previousCacheSet) selectTLSUpdate(caller identity.Identity, trust trustState) (hash string, tlsUpdate []byte) {
	s.mutex.Lock()
	isPrevious := caller.Role == identity.RoleCache && slices.Contains(s.names[caller.ASN], caller.Name)
	s.mutex.Unlock()
	if isPrevious && len(trust.TLSUpdate) > identity.MaxPreviousTrustUpdateBytes {
		return trust.formatHash() + reducedHashSuffix, identity.FitUpdateToPreviousRelease(trust.TLSUpdate)
	}
	return trust.formatHash(), trust.TLSUpdate
}
