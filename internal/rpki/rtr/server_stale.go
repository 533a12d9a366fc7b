package rtr

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync"
)

// findStaleRevocation returns the stale data if its answer to query withdraws a revoked key from the router, and otherwise nil.
// A router that is not known to hold data of this server gets none, because it would take them for fresh.
func (s *serverSession) findStaleRevocation(query pdu) *snapshot {
	current := s.server.current.Load()
	if current == nil || s.version == 0 {
		return nil
	}
	if query.getType() == typeResetQuery {
		s.shareHeldKeys()
		if current.Revocations != nil && len(RemoveRevokedKeys(s.heldKeys, current.Revocations.Set)) < len(s.heldKeys) {
			return current
		}
		return nil
	}
	changes, isKnown := current.computeDelta(query.getSerial(), false)
	if !isKnown || query.getField() != s.getSessionID() {
		return nil
	}
	if s.heldKeys == nil {
		s.useAddressKeys(func(entry *addressKeys) { entry.takeKeys() }) // The router has named its data, and needs no entry.
		s.heldKeys = current.Keys
	}
	if current.Revocations != nil && slices.ContainsFunc(changes.keys, func(change keyChange) bool {
		return change.Withdraw && current.Revocations.FindRecord(change.Item.KeyID) != nil
	}) {
		return current
	}
	return nil
}

// maxDisconnectedRouterCount bounds addressKeys.disconnected.
const maxDisconnectedRouterCount = 64

// addressKeys carries serverSession.heldKeys over the reconnections of the routers at one source address. After No Data Available
// a router sends only Reset Queries (RFC 8210 section 8.4), which name no earlier data.
type addressKeys struct {
	mutex sync.Mutex
	// disconnected has an entry for each router whose session has ended, oldest first. A new session takes one.
	disconnected [][]Key
	// latest is for a router whose earlier session has not ended yet at the server.
	latest []Key
}

// useAddressKeys calls use with the locked entry of the session's source address.
func (s *serverSession) useAddressKeys(use func(*addressKeys)) {
	if remote, isTCP := s.connection.RemoteAddr().(*net.TCPAddr); isTCP {
		stored, _ := s.server.heldKeysByAddress.LoadOrStore(remote.AddrPort().Addr(), &addressKeys{})
		entry := stored.(*addressKeys)
		entry.mutex.Lock()
		defer entry.mutex.Unlock()
		use(entry)
	}
}

// takeKeys returns the keys that the router of a new session may hold, or nil.
func (a *addressKeys) takeKeys() []Key {
	if len(a.disconnected) == 0 {
		return a.latest
	}
	keys := a.disconnected[0]
	a.disconnected = slices.Delete(a.disconnected, 0, 1)
	return keys
}

// shareHeldKeys gives a new session the keys of an earlier one, and otherwise stores s.heldKeys for a later one.
func (s *serverSession) shareHeldKeys() {
	s.useAddressKeys(func(entry *addressKeys) {
		if s.heldKeys == nil {
			s.heldKeys = entry.takeKeys()
		} else {
			entry.latest = s.heldKeys
		}
	})
}

// shareHeldKeysAtClose stores s.heldKeys if the data is stale and the router has read its last response. A later query shows that,
// and so does io.EOF as the session's closeErr, because a close with unread input resets the connection.
func (s *serverSession) shareHeldKeysAtClose(closeErr error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if (s.sentSnapshot == nil || errors.Is(closeErr, io.EOF)) && s.heldKeys != nil && s.getSnapshot() == nil {
		s.useAddressKeys(func(entry *addressKeys) {
			if entry.latest = s.heldKeys; len(entry.disconnected) < maxDisconnectedRouterCount {
				entry.disconnected = append(entry.disconnected, s.heldKeys)
			}
		})
	}
}
