package rollover

import (
	"cmp"
	"slices"

	"pathseal.example/pathseal/internal/node/api"
)

// IsAbandonedReplacement reports whether key is revoked only because this process could not reach the router after offering it.
// No emergency suspects it, and a successor of this process may have completed that switch.
func (m *Machine) IsAbandonedReplacement(key *Key) (isAbandoned bool) {
	for _, r := range m.Rollovers {
		if !r.Emergency || r.IsFinished() {
			continue
		}
		if cmp.Or(key.SwitchStartedAt, key.ActivatedAt).Before(r.RequestedAt) || slices.Contains(r.CompromisedSKIs, key.SKI) {
			return false
		}
		isAbandoned = isAbandoned || r.SwitchResult == api.SwitchUnreachable && slices.Contains(r.RetiringSKIs, key.SKI)
	}
	return isAbandoned
}
