package federation

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/simulation/scenario"
)

// extraRouterName is the router that steps enrol and decommission.
const extraRouterName = "extra"

func (f *federation) getFirstASN() uint32 { return f.scenario.Topology.Routers[0].ASN }

// invertRegister reverses the last write of r with one of two commands for its network's CAs.
func (f *federation) invertRegister(r *register, setCommand, clearCommand string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isSet := !r.getLastWrite().value
	endWrite := f.beginRegisterWrite(r, isSet)
	endWrite(f.sendCACommand(f.listMemberCAs(r.asn), strings.Fields(map[bool]string{true: setCommand, false: clearCommand}[isSet])...), nil)
}

func (f *federation) changeEnrolment() {
	enrolment := f.getRegister(&register{rule: "enrolment_lost", subject: "the extra router is enrolled", asn: f.getFirstASN(),
		readValue: func(ca *node) (bool, error) {
			var statuses []api.RolloverStatus
			err := f.fetchJSON(ca, api.PathRollovers, &statuses)
			return slices.ContainsFunc(statuses, func(status api.RolloverStatus) bool {
				return status.Router == extraRouterName && !status.StandbySKI.IsZero()
			}), err
		}})
	f.invertRegister(enrolment, "ca enrol-router --dials-ca "+extraRouterName, "ca decommission-router "+extraRouterName)
}

func (f *federation) changeASPA() {
	aspa := f.getRegister(&register{rule: "aspa_change_lost", subject: "the ASPA is published", asn: f.getFirstASN(),
		readValue: func(ca *node) (bool, error) {
			var aspas []api.ASPA
			err := f.fetchJSON(ca, api.PathASPAs, &aspas)
			return len(aspas) > 0 && aspas[0].Published, err
		}})
	f.invertRegister(aspa, fmt.Sprint("aspa set --force ", extraOriginASN), "aspa withdraw")
}

func formatViewerName(index int) string { return fmt.Sprint("viewer", index) }

// issueRevocableCredentials issues those of one viewer for each step that revokes some.
func (f *federation) issueRevocableCredentials() (err error) {
	isOther := func(step scenario.Step) bool { return step.Action != scenario.ActionRevokeCredentials }
	for index := range slices.DeleteFunc(slices.Clone(f.scenario.Steps), isOther) {
		err = errors.Join(err, f.runCommand(time.Hour, nil, "tls", "issue", f.lab.ResolvePath(inventory.GetNetworkDirectory(f.getFirstASN())),
			"viewer", formatViewerName(index), "--output", filepath.Join(f.directory, formatViewerName(index))))
	}
	return err
}

// revokeCredentials revokes the next viewer. Its register is set if a CA and the replicas refuse it.
func (f *federation) revokeCredentials() {
	name := formatViewerName(f.model.revokedViewerCount)
	f.model.revokedViewerCount++
	revoked := f.getRegister(&register{rule: "tls_revocation_lost", subject: name + " is refused", asn: f.getFirstASN(),
		kind: kindTLSRevocation,
		readValue: func(ca *node) (bool, error) {
			credentials, err := identity.Load(identity.NewFiles(filepath.Join(f.directory, name)))
			if err := errors.Join(err, f.fetchJSON(ca, api.PathRollovers, nil)); err != nil {
				return false, err
			}
			client := httpapi.NewClient(credentials, identity.AcceptAny)
			defer client.Close()
			client.GetTransport().TLSClientConfig.ServerName = identity.FormatServerName(ca.ASN)
			isAccepted := func(n *node, path string) bool {
				ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
				defer cancel()
				return n.isSettled() && client.Get(ctx, n.APIAddress+path, nil) == nil
			}
			return !isAccepted(ca, api.PathRollovers) && !slices.ContainsFunc(f.listNodes(identity.RoleRepo), func(replica *node) bool {
				return isAccepted(replica, api.PathRepoStatus)
			}), nil
		}})
	f.invertRegister(revoked, "tls revoke viewer "+name, "")
}
