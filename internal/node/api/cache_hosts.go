package api

// PathCacheHosts, at a replica, returns the IP addresses from which the federation's caches report to it,
// and the hosts in their certificates: GET []string.
const PathCacheHosts = "/v1/cache-hosts"

// PathPeerCacheHosts, at a replica, returns what the other replicas answer it within a second at PathCacheHosts: GET []string.
const PathPeerCacheHosts = "/v1/cache-hosts/peers"
