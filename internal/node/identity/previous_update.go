package identity

import "bytes"

// MaxPreviousTrustUpdateBytes is the size of a trust update above which release 0.2.0 refuses it, and any RTR response with it.
const MaxPreviousTrustUpdateBytes = 1 << 20

// FitUpdateToPreviousRelease returns update, a result of MergeTrustUpdates, if release 0.2.0 accepts its size. Otherwise it omits
// the members' blocks, which that release ignores, or returns nil if the root's blocks alone are too large.
func FitUpdateToPreviousRelease(update []byte) []byte {
	if len(update) > MaxPreviousTrustUpdateBytes {
		update, _, _ = bytes.Cut(update, []byte("-----BEGIN "+memberAuthorityBlock))
	}
	if len(update) > MaxPreviousTrustUpdateBytes {
		return nil
	}
	return update
}
