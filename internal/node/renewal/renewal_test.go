package renewal

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

func submitRequest(queue *Queue, credentials *identity.Credentials) (identity.RenewalRequest, error) {
	request := testutil.Must(credentials.CreateRenewalRequest())
	_, err := queue.Submit(request, testutil.Must(credentials.VerifyRenewalRequest(request)))
	return request, err
}

func TestQueueGivesEachKeyAndNetworkAShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue Queue
		root := testutil.Must(identity.NewRoot())
		member := testutil.Must(root.CreateMember(64500))
		for index := range maxNetworkCount/maxKeyCount + 1 {
			credentials := testutil.Must(member.IssueCredentials(identity.RoleRouter, fmt.Sprint(index)))
			for count := range maxKeyCount + 1 {
				_, err := submitRequest(&queue, credentials)
				isAboveShare := count == maxKeyCount || index == maxNetworkCount/maxKeyCount
				require.Equal(t, isAboveShare, httpapi.GetStatus(err) == http.StatusTooManyRequests)
			}
		}
		assert.Len(t, queue.ListPending(64500), MaxBatchCount)

		other := testutil.Must(testutil.Must(root.CreateMember(64501)).IssueCredentials(identity.RoleCache, "c1"))
		request := testutil.Must(submitRequest(&queue, other))
		answers := []api.RenewalAnswer{{ChainPEM: []byte("chain"), RequestSignature: request.Signature}}
		queue.StoreAnswers(64500, answers)
		require.Equal(t, []identity.RenewalRequest{request}, queue.ListPending(64501), "only its own CA answers a request")
		queue.StoreAnswers(64501, answers)
		assert.Zero(t, queue.GetLatestSubmission(64501))
		assert.Equal(t, "chain", string(testutil.Must(queue.Submit(request, testutil.Must(other.VerifyRenewalRequest(request)))).ChainPEM))

		time.Sleep(entryTimeout + time.Second)
		assert.Empty(t, queue.ListPending(64500))
	})
}

func TestHolderRetriesThroughAnOutageAndThenRenewsEveryTwoMonths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		root := testutil.Must(identity.NewRoot())
		credentials, issuedAt := testutil.Must(root.IssueCredentials(identity.RoleCache, "c1")), time.Now()
		silent := func(ctx context.Context, _ identity.RenewalRequest) (api.RenewalAnswer, error) {
			<-ctx.Done()
			return api.RenewalAnswer{}, ctx.Err()
		}
		issuer := func(_ context.Context, request identity.RenewalRequest) (answer api.RenewalAnswer, err error) {
			if time.Since(issuedAt) < 250*day {
				return answer, errors.New("unreachable")
			}
			applicant := testutil.Must(credentials.VerifyRenewalRequest(request))
			answer.ChainPEM, err = root.RenewCertificate(applicant, time.Now().Add(applicant.Schedule.Lifetime))
			return answer, err
		}
		ctx, cancel := context.WithTimeout(t.Context(), 400*day)
		defer cancel()
		var renewalDays []int
		failureCount := 0
		Run(ctx, credentials, maxCheckInterval, Combine(silent, issuer), func(err error) {
			if err == nil {
				renewalDays = append(renewalDays, int(time.Since(issuedAt)/day))
			} else {
				failureCount++
			}
		})
		assert.Equal(t, []int{250, 310, 370}, renewalDays)
		assert.InDelta(t, 5*24, failureCount, 12, "one attempt per hour from day 245")
	})
}

func TestHolderRenewsAShortLivedReplacementWhenThatIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root, directory := testutil.Must(identity.NewRoot()), t.TempDir()
		credentials := testutil.Must(identity.Load(testutil.Must(root.IssueFiles(directory, identity.RoleCache, "c1"))))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var replacedAt time.Time
		time.AfterFunc(time.Second, func() {
			request := identity.LeafRequest{Role: identity.RoleCache, Name: "c1", Terms: identity.Terms{Lifetime: 2 * time.Minute}}
			testutil.Must(testutil.Must(root.IssueRequestedLeaf(request)).Save(directory))
			replacedAt = time.Now()
		})
		Run(ctx, credentials, CheckInterval, func(context.Context, identity.RenewalRequest) (api.RenewalAnswer, error) {
			cancel()
			return api.RenewalAnswer{}, ctx.Err()
		}, func(error) {})
		assert.Equal(t, 40*time.Second, time.Since(replacedAt))
	})
}
