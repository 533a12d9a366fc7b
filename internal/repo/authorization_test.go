package repo

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/report"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func checkRefusal(err error, expectedCode string) error {
	if refusal, ok := errors.AsType[*publication.RefusalError](err); !ok || refusal.Code != expectedCode {
		return fmt.Errorf("error is %v, expected a refusal with code %s", err, expectedCode)
	}
	return nil
}

// requireHTTPStatus sends input to every replica, and repeats it while a replica has no leader.
func (c *cluster) requireHTTPStatus(expected int, client *httpapi.Client, method, path string, input any) {
	c.t.Helper()
	for _, index := range allReplicas {
		testutil.WaitForSuccess(c.t, testTimeout, func() error {
			err := client.Do(c.t.Context(), method, c.getAddress(index)+path, input, nil)
			if actual := httpapi.GetStatus(err); actual >= http.StatusBadGateway {
				return err
			} else if actual != expected && (err != nil || expected != http.StatusOK) {
				c.t.Errorf("%s %s on replica %d: error is %v, expected status %d", method, path, index, err, expected)
			}
			return nil
		})
	}
}

func newReportRequest(asn uint32) any {
	return map[string]any{"reports": []api.RouterReport{{ASN: asn, Router: "r1"}}}
}

func TestMemberCannotActForAnotherMember(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	owner, other := members[0], members[1]
	owner.publishSuccessor(t)
	revocations := []rpki.Revocation{{SerialNumber: owner.Certificate.SerialNumber, RevokedAt: time.Now()}}
	for _, objects := range []objectMap{
		owner.issueSuccessor(owner.objects),
		owner.issuePoint(pointContent{manifestNumber: 2, crlNumber: 2, revocations: revocations}),
		nil,
	} {
		testutil.WaitForSuccess(t, testTimeout, func() error {
			_, err := other.client.Publish(t.Context(), publication.DiffObjects(owner.objects, objects))
			return checkRefusal(err, publication.CodePermissionFailure)
		})
	}
	c.requireMirrored(c.newMirror(allReplicas...), owner)

	otherCA := c.newHTTPClient(secondASN, identity.RoleCA)
	otherCache := c.newHTTPClient(secondASN, identity.RoleCache)
	c.requireHTTPStatus(http.StatusOK, otherCache, http.MethodPost, report.Paths[0], newReportRequest(secondASN))
	c.requireHTTPStatus(http.StatusForbidden, otherCache, http.MethodPost, report.Paths[0], newReportRequest(firstASN))
	c.requireHTTPStatus(http.StatusForbidden, otherCache, http.MethodPost, api.PathPublication, nil)
	c.requireHTTPStatus(http.StatusForbidden, otherCA, http.MethodPut, api.PathRouterList,
		api.RouterList{Routers: []api.EnrolledRouter{{ASN: firstASN, Name: "r1"}}})
	c.requireHTTPStatus(http.StatusForbidden, otherCA, http.MethodPost, pathMessages, nil)
	c.requireHTTPStatus(http.StatusForbidden, c.newHTTPClient(secondASN, identity.RoleOperator), http.MethodPost, api.PathRepoReplace, nil)
}

func TestRevokedMemberIsRefusedAndLeavesRouterList(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	for index, member := range members {
		routerList := []api.EnrolledRouter{{ASN: firstASN + uint32(index), Name: "r1", Reporting: true}}
		testutil.WaitForSuccess(t, testTimeout, func() error { return member.client.PutRouterList(t.Context(), routerList) })
	}
	c.waitForStatus(0, func(status api.RepoStatus) bool { return status.RouterCount == 2 })
	c.requireHTTPStatus(http.StatusConflict, c.newHTTPClient(firstASN, identity.RoleCA), http.MethodPut, api.PathRouterList, api.RouterList{
		Version: 0,
	})

	revoked := members[0]
	anchor := &testPublisher{testCA: c.anchor, client: c.newPublicationClient(0, allReplicas...)}
	testutil.WaitForSuccess(t, testTimeout, func() (err error) { anchor.objects, _, err = anchor.client.ReadBack(t.Context()); return err })
	anchor.publishObjects(t, anchor.issuePoint(pointContent{
		manifestNumber: 2, crlNumber: 2, files: listCertificates(revoked.testCA, members[1].testCA),
		revocations: []rpki.Revocation{{SerialNumber: revoked.Certificate.SerialNumber, RevokedAt: time.Now()}},
	}))
	for _, index := range allReplicas {
		c.waitForStatus(index, func(status api.RepoStatus) bool { return status.RouterCount == 1 && status.MemberCount == 1 })
	}
	testutil.WaitForSuccess(t, testTimeout, func() error {
		_, err := revoked.client.Publish(t.Context(), publication.DiffObjects(nil, revoked.issueSuccessor(nil)))
		return checkRefusal(err, publication.CodePermissionFailure)
	})
	c.requireHTTPStatus(http.StatusForbidden, c.newHTTPClient(firstASN, identity.RoleCache), http.MethodPost, report.Paths[0],
		newReportRequest(firstASN))
	members[1].publishSuccessor(t)
}
