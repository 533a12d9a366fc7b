package bgp

// Role is what a speaker is to its eBGP peer (RFC 9234). Its wire value is one lower.
type Role uint8

// The roles of RFC 9234. RoleNone omits the capability.
const (
	RoleNone Role = iota
	RoleProvider
	RoleRouteServer
	RoleRouteServerClient
	RoleCustomer
	RolePeer
	// roleInvalid stands for an unassigned value, or for several different values in one OPEN.
	roleInvalid
)

var (
	roleNames     = [...]string{"none", "provider", "route server", "route server client", "customer", "peer", "unassigned or ambiguous"}
	oppositeRoles = [...]Role{
		RoleProvider: RoleCustomer, RoleCustomer: RoleProvider, RolePeer: RolePeer,
		RoleRouteServer: RoleRouteServerClient, RoleRouteServerClient: RoleRouteServer,
	}
)

func (r Role) String() string { return roleNames[min(r, roleInvalid)] }

// mergeRole returns the role of an OPEN after one more Role capability with wireValue.
func mergeRole(previous Role, wireValue byte) Role {
	role := min(Role(wireValue), roleInvalid-1) + 1
	if previous != RoleNone && previous != role {
		return roleInvalid
	}
	return role
}

// checkRole applies RFC 9234 section 4.2.
func (c *PeerConfig) checkRole(remote Role) error {
	if c.Role == RoleNone || remote == oppositeRoles[c.Role] || remote == RoleNone && !c.RequireRole {
		return nil
	}
	return newNotification(CodeOpen, subcodeRoleMismatch, "the peer's role is %v, expected %v", remote, oppositeRoles[c.Role])
}
