package anchor

import "pathseal.example/pathseal/internal/node/api"

// LoadSuccessions returns the trust anchor's key successions from its members directory, or nil if that has none.
func LoadSuccessions(directory string) ([]api.Succession, error) {
	return membersDirectory(directory).loadSuccessions()
}
