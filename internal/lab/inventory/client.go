package inventory

import (
	"context"
	"fmt"
	"net/netip"
	"net/url"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// GetNetworkDirectory returns the directory, relative to the lab's, of the files that the
// operator of network asn holds.
func GetNetworkDirectory(asn uint32) string {
	if asn == identity.FederationASN {
		return "federation"
	}
	return fmt.Sprintf("networks/as%d", asn)
}

// GetOperatorDirectory returns the absolute directory of the TLS files of network asn's operator.
func (m *Inventory) GetOperatorDirectory(asn uint32) string {
	return m.ResolvePath(GetNetworkDirectory(asn) + "/operator")
}

// LoadOperatorCredentials loads the credentials of network asn's operator.
func (m *Inventory) LoadOperatorCredentials(asn uint32) (*identity.Credentials, error) {
	return identity.Load(identity.NewFiles(m.GetOperatorDirectory(asn)))
}

// GetOperatorClient returns the shared API client of network asn's operator. The client of
// identity.FederationASN may read every node. It is safe for concurrent use.
func (m *Inventory) GetOperatorClient(asn uint32) (*httpapi.Client, error) {
	m.clientsMutex.Lock()
	defer m.clientsMutex.Unlock()
	if client := m.clientsByASN[asn]; client != nil {
		return client, nil
	}
	credentials, err := m.LoadOperatorCredentials(asn)
	if err != nil {
		return nil, err
	}
	if m.clientsByASN == nil {
		m.clientsByASN = map[uint32]*httpapi.Client{}
	}
	client := httpapi.NewClient(credentials, identity.AcceptAny)
	client.GetTransport().TLSClientConfig.ServerName = identity.FormatServerName(asn)
	m.clientsByASN[asn] = m.recordRequests(asn, client)
	return m.clientsByASN[asn], nil
}

// GetClient returns the shared client that may read and write the API of node.
// Its URLs are node.APIAddress followed by a path.
func (m *Inventory) GetClient(node *Node) (*httpapi.Client, error) {
	return m.GetOperatorClient(node.ASN)
}

// CloseClients closes the idle connections of the shared clients.
func (m *Inventory) CloseClients() {
	m.clientsMutex.Lock()
	defer m.clientsMutex.Unlock()
	for _, client := range m.clientsByASN {
		client.Close()
	}
}

// Get decodes the JSON at path of node's API into output.
func (m *Inventory) Get(ctx context.Context, node *Node, path string, output any) error {
	client, err := m.GetClient(node)
	if err != nil {
		return err
	}
	return client.Get(ctx, node.APIAddress+path, output)
}

// Post sends input to path of node's API and decodes the response into output. Either may be nil.
func (m *Inventory) Post(ctx context.Context, node *Node, path string, input, output any) error {
	client, err := m.GetClient(node)
	if err != nil {
		return err
	}
	return client.Post(ctx, node.APIAddress+path, input, output)
}

// FetchRoutes returns every route of a router to exactly prefix.
func (m *Inventory) FetchRoutes(ctx context.Context, router *Node, prefix netip.Prefix) (detail api.RouteDetail, err error) {
	err = m.Get(ctx, router, api.PathRoutes+"?prefix="+url.QueryEscape(prefix.String()), &detail)
	return detail, err
}
