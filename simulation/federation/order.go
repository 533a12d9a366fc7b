package federation

import (
	"slices"

	keymodel "pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// orderReplacement starts a federation-wide emergency. Once it is acknowledged, each key that a router signed with,
// or that its CA showed as the standby, must end up revoked.
func (f *federation) orderReplacement(flags []string) {
	var skis []keymodel.SKI
	for _, router := range f.listNodes(identity.RoleRouter) {
		var status api.RouterStatus
		if !router.Signing {
			continue
		} else if f.fetchJSON(router, api.PathRouterStatus, &status) == nil {
			skis = append(skis, status.SigningSKI)
		}
		if keys, err := f.fetchRolloverStatus(router); err == nil && keys.StandbyStaged {
			skis = append(skis, keys.StandbySKI)
		}
	}
	order, acknowledgeWrite := &write{asn: identity.FederationASN}, f.beginWrite()
	if f.sendAnchorCommand(append([]string{"rollover", "start", "--all", "--emergency", "--as-federation"}, flags...)...) {
		acknowledgeWrite(order)
		for _, ski := range slices.DeleteFunc(skis, keymodel.SKI.IsZero) {
			f.model.replacedKeys = append(f.model.replacedKeys, replacedKey{ski, order})
		}
	}
}
