package view

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"pathseal.example/pathseal/internal/base/notify"
)

// LoadSources connects to the ROA sources and standard caches that SetCaches would add, and returns once they have answered.
// Their data stays unused until that call. It returns an error if a ROA source fails, or has not answered when ctx ends.
// A standard cache may do either, because it can be a backup. Calls must not overlap, and DropLoadedSources must follow each.
func (c *Client) LoadSources(ctx context.Context, caches []CacheConfig, roaSources ...ROASourceConfig) error {
	c.mutex.Lock()
	for _, config := range listSessionConfigs(caches, roaSources) {
		if config.Transport == TransportTCP && !slices.ContainsFunc(c.sessions, config.matchesSession) {
			c.loading = append(c.loading, newCacheSession(c, config))
		}
	}
	c.mutex.Unlock()
	notify.Send(c.cachesChanged)
	for {
		if isFinished, err := c.checkLoading(context.Cause(ctx)); isFinished {
			return err
		}
		select {
		case <-c.loadingChanged:
		case <-ctx.Done():
		}
	}
}

// checkLoading counts each session that has not answered as failed with timeoutErr, unless that is nil.
func (c *Client) checkLoading(timeoutErr error) (isFinished bool, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isFinished = true
	for _, session := range c.loading {
		switch {
		case session.retained != nil:
		case !session.hasFailed && timeoutErr == nil:
			isFinished = false
		case session.isROASource:
			reason := cmp.Or(session.lastError, fmt.Sprint(timeoutErr))
			return true, fmt.Errorf("roa_source %s has not delivered its ROAs: %s", session.address, reason)
		}
	}
	return isFinished, nil
}

// DropLoadedSources closes the sessions of LoadSources that SetCaches has not taken.
func (c *Client) DropLoadedSources() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, session := range c.loading {
		if session.cancel != nil {
			session.cancel()
		}
	}
	c.loading = nil
}

// updateLoading requires c.mutex.
func (c *Client) updateLoading() {
	for _, session := range c.loading {
		session.retained = cmp.Or(session.update, session.retained)
		notify.Send(c.loadingChanged)
	}
}

func listSessionConfigs(caches []CacheConfig, roaSources []ROASourceConfig) (configs []sessionConfig) {
	for _, cache := range caches {
		cache.Transport = cmp.Or(cache.Transport, TransportTLS)
		configs = append(configs, sessionConfig{cache, false})
	}
	for _, roaSource := range roaSources {
		configs = append(configs, sessionConfig{CacheConfig{Address: roaSource.Address, Transport: TransportTCP}, true})
	}
	return configs
}

func (c sessionConfig) matchesSession(session *cacheSession) bool { return session.config == c }
