package cli

import (
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// openLabFleet returns every daemon of the lab in directory. timeout limits each request.
func openLabFleet(directory string, timeout time.Duration) (*fleet.Fleet, error) {
	lab, err := inventory.Load(directory)
	if err != nil {
		return nil, err
	}
	var nodes []fleet.Node
	for _, node := range lab.Nodes {
		nodes = append(nodes, fleet.Node{
			Identity: identity.Identity{ASN: node.ASN, Role: node.Role, Name: node.Name},
			Address:  node.APIAddress, Signing: node.Signing,
			GetClient: func() (*httpapi.Client, error) { return lab.GetClient(node) },
		})
	}
	daemons := fleet.OpenNodes("lab "+lab.Directory, nodes, lab.CloseClients, timeout)
	daemons.GetCredentials = func() (*identity.Credentials, error) { return lab.LoadOperatorCredentials(identity.FederationASN) }
	daemons.GetMemberCredentials = lab.LoadOperatorCredentials
	daemons.RecordRevocation = lab.RecordRevocation
	return daemons, nil
}
