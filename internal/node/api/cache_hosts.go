package api

// PathCacheHosts, at a replica, returns the IP addresses from which the federation's caches report to it,
// and the hosts in their certificates: GET []string.
const PathCacheHosts = "/v1/cache-hosts"
