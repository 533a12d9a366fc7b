package rtr

import (
	"net"
	"slices"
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
		s.heldKeys = current.Keys
	}
	if current.Revocations != nil && slices.ContainsFunc(changes.keys, func(change keyChange) bool {
		return change.Withdraw && current.Revocations.FindRecord(change.Item.KeyID) != nil
	}) {
		return current
	}
	return nil
}

// shareHeldKeys carries s.heldKeys over a reconnection. After No Data Available a router sends only Reset Queries
// (RFC 8210 section 8.4), which name no earlier data.
func (s *serverSession) shareHeldKeys() {
	remote, isTCP := s.connection.RemoteAddr().(*net.TCPAddr)
	if !isTCP {
		return
	}
	address := remote.AddrPort().Addr()
	if s.heldKeys != nil {
		s.server.heldKeysByAddress.Store(address, s.heldKeys)
	} else if keys, isFound := s.server.heldKeysByAddress.Load(address); isFound {
		s.heldKeys = keys.([]Key)
	}
}

// shareHeldKeysAtClose covers a connection that ends between No Data Available and the first Reset Query.
func (s *serverSession) shareHeldKeysAtClose() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sentSnapshot == nil && s.heldKeys != nil && s.getSnapshot() == nil {
		s.shareHeldKeys()
	}
}
