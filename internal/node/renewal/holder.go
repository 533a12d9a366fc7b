// Package renewal owns the holder's side of the renewal of a TLS certificate: when to ask, and how a request reaches the CA.
package renewal

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// PollInterval separates the repetitions of a queued request.
	PollInterval = 2 * time.Second
	// attemptTimeout covers several of the CA's lease requests, through which it learns of a queued request.
	attemptTimeout = 40 * time.Second
	// maxCheckInterval bounds the delay after a failure or a step of the clock.
	maxCheckInterval = time.Hour
	// CheckInterval lets Run renew a replacement with the shortest lifetime, 2 minutes, when that is due.
	CheckInterval = 30 * time.Second
)

// SendFunc sends a request once. Its error means that no server has taken the request.
type SendFunc func(context.Context, identity.RenewalRequest) (api.RenewalAnswer, error)

// Certificate is what Run renews. identity.Credentials implements it.
type Certificate interface {
	GetSchedule() identity.Schedule
	CreateRenewalRequest() (identity.RenewalRequest, error)
	AdoptRenewal(chainPEM []byte) error
}

// Renew repeats one request until it has an answer, and applies that.
func Renew(ctx context.Context, certificate Certificate, send SendFunc) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	request, err := certificate.CreateRenewalRequest()
	for err == nil {
		var answer api.RenewalAnswer
		switch answer, err = send(ctx, request); {
		case err != nil:
		case answer.Error != "":
			return fmt.Errorf("the renewal is refused: %.500s", answer.Error)
		case !answer.IsPending():
			return certificate.AdoptRenewal(answer.ChainPEM)
		case !clock.Sleep(ctx, PollInterval):
			return errors.New("no active CA has answered the renewal request")
		}
	}
	return err
}

// Run renews certificate whenever that is due, until ctx ends. observeResult gets the result of each attempt.
// It notices a replaced certificate within checkInterval.
func Run(ctx context.Context, certificate Certificate, checkInterval time.Duration, send SendFunc, observeResult func(error)) {
	for retryDelay := PollInterval; ctx.Err() == nil; {
		schedule := certificate.GetSchedule()
		delay := min(schedule.Lifetime/24, maxCheckInterval)
		if schedule.IsDue() {
			if err := Renew(ctx, certificate, send); ctx.Err() == nil {
				observeResult(err)
			}
			if schedule.IsExpired() { // Peers refuse the holder meanwhile.
				delay = min(delay, attemptTimeout)
			}
			delay = min(delay, retryDelay)
			retryDelay = min(2*retryDelay, maxCheckInterval)
		} else if retryDelay = PollInterval; !schedule.NoRenewal {
			delay = min(time.Until(schedule.GetRenewalTime()), maxCheckInterval)
		}
		waitForReplacement(ctx, certificate, schedule.ExpiresAt, delay, checkInterval)
	}
}

// waitForReplacement returns when certificate no longer expires at expiresAt, after timeout, or when ctx ends.
func waitForReplacement(ctx context.Context, certificate Certificate, expiresAt time.Time, timeout, checkInterval time.Duration) {
	for ; timeout > checkInterval; timeout -= checkInterval {
		if !clock.Sleep(ctx, checkInterval) || !certificate.GetSchedule().ExpiresAt.Equal(expiresAt) {
			return
		}
	}
	clock.Sleep(ctx, timeout)
}

// LogResult writes the result of an attempt to renew certificate, which subject names.
func LogResult(logger *slog.Logger, subject string, certificate Certificate, err error) {
	if expiresAt := certificate.GetSchedule().ExpiresAt; err != nil {
		logger.Warn(subject+" not renewed", "expires_at", expiresAt, "error", err)
	} else {
		logger.Info(subject+" renewed", "expires_at", expiresAt)
	}
}
