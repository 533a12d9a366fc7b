package inventory

import (
	"time"

	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// repositoryCycle scales the client's timers: it tries another replica after 2 s and gives up after 15 s.
const repositoryCycle = 30 * time.Second

// OpenRepository returns a client of the replicas with the federation operator's credentials. The caller closes it.
func (m *Inventory) OpenRepository() (*publication.Client, error) {
	credentials, err := m.LoadOperatorCredentials(identity.FederationASN)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for _, replica := range m.ListNodes(identity.RoleRepo) {
		addresses = append(addresses, replica.APIAddress)
	}
	return publication.NewClient(credentials, addresses, repositoryCycle), nil
}
