package identity

import (
	"crypto/x509"
	"slices"
	"time"
)

// FederationClient is a node of the federation that has a certificate from one root.
type FederationClient struct {
	Identity    Identity `json:"identity"`
	IssuerKeyID []byte   `json:"issuer_key_id"`
	// IssuedAt and ExpiresAt are zero if a replica reports the certificate, which is then valid.
	IssuedAt  time.Time `json:"issued_at,omitzero"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// ListIssuedClients returns the latest unrevoked certificate that this copy of the root has issued for each node, under each root.
func (a *Authority) ListIssuedClients() (clients []FederationClient) {
	isListed := map[string]bool{}
	for _, issued := range slices.Backward(a.issued) {
		holder, err := Parse(issued.Holder)
		key := issued.Holder + string(issued.IssuerKeyID)
		if err == nil && holder.Role != RoleOperator && issued.RevokedAt.IsZero() && issued.IssuerKeyID != nil && !isListed[key] {
			isListed[key] = true
			clients = append(clients, FederationClient{holder, issued.IssuerKeyID, issued.NotBefore, issued.NotAfter})
		}
	}
	return clients
}

// recordClient retains the latest verified chain of each federation node under each root.
func (c *Credentials) recordClient(client Identity, chain []*x509.Certificate) {
	if !client.IsFederation() || client.Role == RoleOperator {
		return
	}
	key := client.String() + string(chain[0].AuthorityKeyId)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known := c.clientChains[key]; known == nil || chain[0].NotBefore.After(known[0].NotBefore) {
		c.clientChains[key] = chain
	}
}

// ListFederationClients returns the federation's nodes that have connected to this process with certificates that are still valid.
func (c *Credentials) ListFederationClients() []FederationClient {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clients := []FederationClient{}
	for _, chain := range c.clientChains {
		client, err := FromCertificate(chain[0])
		if err == nil && c.current.checkRevocation(chain) == nil && checkExpiry(chain) == nil {
			clients = append(clients, FederationClient{Identity: client, IssuerKeyID: chain[0].AuthorityKeyId})
		}
	}
	return clients
}
