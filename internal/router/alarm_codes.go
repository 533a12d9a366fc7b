package router

const (
	// alarmPeerDown (warning or critical) means that a session is down. It is critical if none is up. It waits a minute for a peer's first
	// session, and twice `connect_retry` while graceful restart retains the routes. Action: Fix the cause in the text, or run `peer
	// shutdown`.
	alarmPeerDown = "peer_down"
	// alarmPeerReleaseUnsupported (warning) means that a peer runs a Pathseal release before v0.3.0. Action: Upgrade it to v0.3.0 first.
	alarmPeerReleaseUnsupported = "peer_release_unsupported"
	// alarmBFDDown (warning) means that BFD is not up 5 seconds and three intervals after the session's start. Action: Enable BFD at the
	// peer, or remove `bfd`.
	alarmBFDDown = "bfd_down"
	// alarmPeerRoutesRejected (warning) means that most of a peer's paths lack its AS number, and are rejected. Action: Set `route_server =
	// true` if it is one.
	alarmPeerRoutesRejected = "peer_routes_rejected"
	// alarmPeerLacksPackedFormat (warning) means that a BGPsec peer lacks the packed format or batch signatures, and gets such routes
	// unsigned. Action: Upgrade it, or turn that feature off at the routes' signers.
	alarmPeerLacksPackedFormat = "peer_lacks_packed_format"
	// alarmOwnOriginInvalid (warning) means that a ROA contradicts an own prefix, which stays advertised (RFC 8481). Action: Correct the ROA,
	// or withdraw the prefix.
	alarmOwnOriginInvalid = "own_origin_invalid"
	// alarmOwnASPAIncomplete (critical) means that the AS's ASPA omits a `provider` peer, so other networks reject the routes through it.
	// Action: Run `aspa add`.
	alarmOwnASPAIncomplete = "own_aspa_incomplete"
	// alarmKernelRoutesRefused (critical) means that the kernel refuses routes. The router retries every 30 seconds. Action: Fix the cause in
	// the text.
	alarmKernelRoutesRefused = "kernel_routes_refused"
	// alarmKernelRoutesDiffer (critical) means that another program keeps changing the kernel routes, or the table cannot be read. It lasts
	// from the third repair until 10 seconds pass without one. Action: Find that program with `ip monitor route nexthop`, and stop it.
	alarmKernelRoutesDiffer = "kernel_routes_differ"
	// alarmNextHopUnresolvable (warning) means that no kernel route leads to a next hop, so its routes are not selected. Action: Add a route,
	// or correct the peer's next hop.
	alarmNextHopUnresolvable = "next_hop_unresolvable"
	// alarmTransitionLogFailed (warning) means that the `[transitions]` log cannot be written, and has stopped. Action: Free space, and
	// restart the router.
	alarmTransitionLogFailed = "transition_log_failed"
	// alarmKeyStoreFailed (warning) means that a previous key cannot be erased, or a write of the keys takes 5 seconds. Action: Free space,
	// or repair the disk.
	alarmKeyStoreFailed = "key_store_failed"
	// alarmUnsignedFallback (warning) means that a key in use is unknown and no new view arrives, so a peer's routes are taken unsigned.
	// Action: Repair the connection to the caches.
	alarmUnsignedFallback = "unsigned_fallback"
	// alarmCachesUnreachable (warning) means that no cache answers directly, and the view comes through a peer. Action: Repair the connection
	// to the caches.
	alarmCachesUnreachable = "caches_unreachable"
	// alarmFederationCacheMissing (warning) means that none of the router's caches is the federation's, so only iBGP peers can relay. Action:
	// Add both of the federation's caches.
	alarmFederationCacheMissing = "federation_cache_missing"
	// alarmViewStale (critical) means that the view is missing or at least two cycles old, so the router may miss a revocation. Action: Run
	// `view show`, and repair the connection to the caches.
	alarmViewStale = "view_stale"
	// alarmROASourceFailed (warning) means that a ROA source is down. Its payloads are used until they expire. Action: Start it.
	alarmROASourceFailed = "roa_source_failed"
	// alarmRTRVersionLowered (warning) means that an error has led to an RTR version without a cache's ASPAs or router keys. The router
	// keeps offering the latest version. Action: Run `view show`, and fix the cause at the cache.
	alarmRTRVersionLowered = "rtr_version_lowered"
	// alarmNotSigning (critical) means that the router's key is missing, revoked or within three cycles of its expiry, so it advertises
	// unsigned routes. Action: Run `rollover status`.
	alarmNotSigning = "not_signing"
	// alarmBGPsecDisabled (critical) means that sessions run without BGPsec, because the router has no view or the keys of its stale view are
	// about to expire. Action: Repair the connection to the caches.
	alarmBGPsecDisabled = "bgpsec_disabled"
)
