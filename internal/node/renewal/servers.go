package renewal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// sendTimeout limits one request to one server. A CA answers after a read and a commit at the repository.
const sendTimeout = 15 * time.Second

// Combine returns a SendFunc that calls all of sends at once. A CA may read the queue of any replica, so each needs the request.
// It returns the first chain at once, and otherwise waits for the others for PollInterval after the first answer.
func Combine(sends ...SendFunc) SendFunc {
	type result struct {
		answer api.RenewalAnswer
		err    error
	}
	return func(ctx context.Context, request identity.RenewalRequest) (api.RenewalAnswer, error) {
		ctx, cancel := context.WithTimeout(ctx, sendTimeout)
		defer cancel()
		results := make(chan result, len(sends))
		for _, send := range sends {
			go func() {
				answer, err := send(ctx, request)
				results <- result{answer, err}
			}()
		}
		var selected *api.RenewalAnswer
		var failures []error
		for range sends {
			switch received := <-results; {
			case received.err != nil:
				failures = append(failures, received.err)
			case received.answer.ChainPEM != nil:
				return received.answer, nil
			case selected == nil:
				selected = &received.answer
				defer time.AfterFunc(PollInterval, cancel).Stop()
			default:
				selected.Error = cmp.Or(selected.Error, received.answer.Error)
			}
		}
		if selected == nil {
			return api.RenewalAnswer{}, cmp.Or(errors.Join(failures...), errors.New("no server that takes renewal requests is configured"))
		}
		return *selected, nil
	}
}

// SendToServers returns a SendFunc for the API addresses of replicas or CAs.
func SendToServers(credentials *identity.Credentials, addresses []string) SendFunc {
	accept := func(server identity.Identity) bool {
		return server.IsFederation() || server.ASN == credentials.Identity().ASN
	}
	var sends []SendFunc
	for _, address := range addresses {
		sends = append(sends, func(ctx context.Context, request identity.RenewalRequest) (answer api.RenewalAnswer, err error) {
			client := NewAnonymousClient(credentials, accept)
			defer client.Close()
			err = client.Post(ctx, strings.TrimSuffix(address, "/")+api.PathTLSRenewal, request, &answer)
			if httpapi.GetStatus(err) == http.StatusNotFound {
				return answer, fmt.Errorf("%s is not a CA or a replica, or runs an earlier release", address)
			} else if err != nil {
				return answer, fmt.Errorf("%s: %w", address, err)
			}
			return answer, nil
		})
	}
	return Combine(sends...)
}

// NewAnonymousClient returns a client that presents no certificate, because the holder's may have expired.
func NewAnonymousClient(credentials *identity.Credentials, accept func(identity.Identity) bool) *httpapi.Client {
	client := httpapi.NewClient(credentials, accept)
	settings := client.GetTransport().TLSClientConfig
	settings.GetClientCertificate, settings.ServerName = nil, identity.FormatServerName(credentials.Identity().ASN)
	return client
}
