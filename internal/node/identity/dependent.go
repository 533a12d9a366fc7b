package identity

import "time"

// NewDependent returns credentials in memory that use the roots and revocations of c, so that a process with thousands of
// identities parses each trust update once. Trust updates for the result are applied to c.
func (c *Credentials) NewDependent(leaf Leaf) (*Credentials, error) {
	dependent, err := NewCredentials(leaf)
	if err != nil {
		return nil, err
	}
	dependent.trustSource, dependent.current.leaf = c, Leaf{}
	return dependent, nil
}

// IsDependent reports whether c is a result of NewDependent.
func (c *Credentials) IsDependent() bool { return c.trustSource != nil }

// ReplaceDependentLeaf renews a result of NewDependent.
func (c *Credentials) ReplaceDependentLeaf(leaf Leaf) error {
	renewed, err := c.trustSource.NewDependent(leaf)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current, c.replacedAt = renewed.current, time.Now()
	return nil
}

func (c *Credentials) getDependentMaterial() *keyMaterial {
	store := c.trustSource.getMaterial().trustStore
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current.trustStore != store {
		updated := *c.current
		updated.trustStore = store
		c.current = &updated
	}
	return c.current
}
