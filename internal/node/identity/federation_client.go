package identity

import (
	"cmp"
	"crypto/x509"
)

// recordClient retains the latest verified chain of each federation node under each root.
func (c *Credentials) recordClient(client Identity, chain []*x509.Certificate) {
	if !client.IsFederation() || !client.Role.IsNode() {
		return
	}
	key := client.String() + string(chain[0].AuthorityKeyId)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known := c.clientChains[key]; known == nil ||
		cmp.Or(chain[0].NotBefore.Compare(known[0].NotBefore), chain[0].NotAfter.Compare(known[0].NotAfter)) > 0 {
		c.clientChains[key] = chain
	}
}

// ListFederationClients returns the federation's nodes that have connected to this process with certificates that are still valid.
func (c *Credentials) ListFederationClients() []CertificateRecord {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clients := []CertificateRecord{}
	for _, chain := range c.clientChains {
		client, err := FromCertificate(chain[0])
		if err == nil && c.current.checkRevocation(chain) == nil && checkExpiry(chain) == nil {
			clients = append(clients, CertificateRecord{Identity: client, IssuerKeyID: chain[0].AuthorityKeyId})
		}
	}
	return clients
}

// ListClientChains returns, in PEM, the latest chain of each federation node with role that has connected to this process.
func (c *Credentials) ListClientChains(role Role) (chains [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, chain := range c.clientChains {
		if client, _ := FromCertificate(chain[0]); client.Role == role {
			chains = append(chains, bundle{certificates: chain}.encodeBlocks())
		}
	}
	return chains
}
