package httpapi

import (
	"slices"

	"pathseal.example/pathseal/internal/node/identity"
)

// Rule decides whether caller may use a route of server. A caller without a
// certificate is the zero Identity.
type Rule func(server, caller identity.Identity) bool

// AllowPublic is the Rule that admits everyone, with or without a certificate.
func AllowPublic(_, _ identity.Identity) bool { return true }

// AllowRead is the Rule that admits the server's own network and the federation's operators and viewers.
func AllowRead(server, caller identity.Identity) bool {
	return AllowSameNetwork()(server, caller) || AllowFederation(identity.RoleOperator, identity.RoleViewer)(server, caller)
}

// AllowSameNetwork admits the given roles (all, if none) of the server's network.
func AllowSameNetwork(roles ...identity.Role) Rule {
	return func(server, caller identity.Identity) bool { return caller.ASN == server.ASN && hasRole(caller, roles) }
}

// AllowFederation admits the given roles (all, if none) of the federation itself, ASN 0.
func AllowFederation(roles ...identity.Role) Rule {
	return func(_, caller identity.Identity) bool { return caller.IsFederation() && hasRole(caller, roles) }
}

// AllowAnyNetwork admits the given roles (all, if none) of every member and of the federation.
func AllowAnyNetwork(roles ...identity.Role) Rule {
	return func(_, caller identity.Identity) bool { return hasRole(caller, roles) }
}

func hasRole(caller identity.Identity, roles []identity.Role) bool {
	return caller.Role != "" && (len(roles) == 0 || slices.Contains(roles, caller.Role))
}
