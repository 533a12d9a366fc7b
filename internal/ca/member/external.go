package member

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ca/lease"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// commandTimeout bounds one run of an external router's command.
const commandTimeout = 2 * time.Minute

func (m *member) handleKeyEnrolment(request *http.Request, input api.KeyEnrolment) (result api.EnrolledKey, err error) {
	publicKey, err := ParseRouterRequest(input.Request)
	if err != nil {
		return result, httpapi.Errorf(http.StatusBadRequest, "certification request: %v", err)
	}
	result.Key, err = m.changeExternalKey(request, input.Router, func(router *managedRouter, now time.Time) (*rollover.Key, error) {
		keyCount := len(router.machine.Keys)
		key, err := m.enrolKey(router, publicKey, now)
		if len(router.machine.Keys) > keyCount { // A repeated enrolment changes nothing.
			router.machine.WithdrawOfferedKey()
		}
		if err == nil {
			result.Certificate = string(encodeRouterCertificate(key.Material))
		}
		return key, err
	})
	if err == nil && result.State == api.KeyRevoked {
		return api.EnrolledKey{}, httpapi.Errorf(http.StatusConflict, "key %s has been revoked; generate a new key", result.SKI)
	}
	return result, err
}

func (m *member) handleSwitchConfirmation(request *http.Request, input api.SwitchConfirmation) (api.Key, error) {
	return m.changeExternalKey(request, input.Router, func(router *managedRouter, now time.Time) (*rollover.Key, error) {
		return router.machine.FindKey(input.SKI), router.machine.ConfirmSwitch(input.SKI, now)
	})
}

// changeExternalKey runs change on the event loop, and returns its key once the repository has the certificate and the record.
func (m *member) changeExternalKey(
	request *http.Request, routerName string, change func(*managedRouter, time.Time) (*rollover.Key, error),
) (api.Key, error) {
	var router *managedRouter
	var key *rollover.Key
	err := m.submitRequest(request, func(_ string, now time.Time) (err error) {
		if !m.recovered {
			return httpapi.Errorf(http.StatusServiceUnavailable, "the repository is unreachable; nothing was changed")
		}
		router, err = m.findRouter(routerName)
		if err != nil {
			return err
		}
		key, err = change(router, now)
		if err != nil {
			return httpapi.Errorf(http.StatusConflict, "router %q: %v", routerName, err)
		}
		return nil
	}, nil)
	if err != nil {
		return api.Key{}, err
	}
	return m.waitForKey(request.Context(), router, key)
}

// enrolKey makes publicKey the standby of an external router. Repeating an enrolment changes nothing.
func (m *member) enrolKey(router *managedRouter, publicKey *ecdsa.PublicKey, now time.Time) (*rollover.Key, error) {
	material, err := certifyRouterKey(m.GetIssuer(), publicKey, router.machine.Policy.ASN, router.name, now)
	if err := cmp.Or(err, m.clockError); err != nil {
		return nil, err
	}
	known := router.machine.FindKey(material.SKI)
	if known != nil && known.External && (known.State == api.KeyStandby || known.State == api.KeyActive && known.ActivatedAt.IsZero()) {
		return known, nil
	}
	if err := router.machine.CheckEnrolment(); err != nil {
		return nil, err
	}
	if m.wasCertified(material.SKI) {
		return nil, fmt.Errorf("key %s has been certified before; generate a new key", material.SKI)
	}
	material.External = true
	router.machine.AddStandby(material, now)
	return router.machine.FindKey(material.SKI), nil
}

// wasCertified also asks the event log, which may not have been imported yet.
func (m *member) wasCertified(ski model.SKI) bool {
	_, key := m.findKey(ski)
	_, isRecorded := m.ledger.GetKey(m.ledger.Member, ski)
	return key != nil || isRecorded || m.getHistory().HasKey(ski)
}

// listForeignRevokedKeys returns the enrolled, unpublished keys that the federation has revoked at another member.
// This member's copy of the ledger lacks those entries, and the repository refuses every publication with such a key.
func (m *member) listForeignRevokedKeys(ctx context.Context) (revoked []model.SKI) {
	candidates := readLocked(m, func() (skis []model.SKI) {
		for _, router := range m.routers {
			for _, key := range router.machine.Keys {
				if key.External && key.State != api.KeyRevoked && !key.IsAcknowledged() {
					skis = append(skis, key.SKI)
				}
			}
		}
		return skis
	})
	for _, ski := range candidates {
		holders, _ := m.Repository.FindLedgerKeys(ctx, ski.String()) // Each refused publication repeats the read-back.
		if slices.ContainsFunc(holders, func(key ledger.Key) bool { return key.Cause == ledger.CauseFederation }) {
			revoked = append(revoked, ski)
		}
	}
	return revoked
}

func encodeRouterCertificate(material rollover.Material) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: material.Certificate})
}

// runRouterCommands runs the configured commands of an external router until ctx ends.
// A command that fails is repeated after 0.1 cycle.
func (m *member) runRouterCommands(ctx context.Context, router *managedRouter, link *routerLink) {
	var stoppedSKIs []model.SKI
	for settings := link.settings; ctx.Err() == nil; {
		var err, stopErr error
		apply := func(time.Time) error { return nil }
		request := link.requests.consumeValue()
		stoppedSKIs = slices.DeleteFunc(stoppedSKIs, func(ski model.SKI) bool { return !slices.Contains(request.stoppedSKIs, ski) })
		if settings.StopCommand != "" && !containsAllSKIs(stoppedSKIs, request.stoppedSKIs) {
			for _, ski := range request.stoppedSKIs {
				if slices.Contains(stoppedSKIs, ski) {
					continue
				}
				_, err := m.runCommand(ctx, router.name, settings.StopCommand, ski, nil)
				_ = m.submitInput(ctx, func(time.Time) { router.machine.ObserveStopCommand(ski, err == nil) })
				if err == nil {
					stoppedSKIs = append(stoppedSKIs, ski)
				}
				stopErr = errors.Join(stopErr, err)
			}
			if stopErr == nil {
				continue
			}
		}
		if ski := request.delivery.SKI; !ski.IsZero() && settings.SwitchCommand != "" {
			_, err = m.runCommand(ctx, router.name, settings.SwitchCommand, ski, encodeRouterCertificate(request.delivery))
			apply = func(now time.Time) error { return router.machine.ConfirmSwitch(ski, now) }
		} else if ski.IsZero() && request.needsRequest && settings.RequestCommand != "" {
			var output []byte
			emergencyID := readLocked(m, router.machine.FindLatestEmergencyID)
			output, err = m.runCommand(ctx, router.name, settings.RequestCommand, model.SKI{}, nil)
			apply = func(now time.Time) error {
				if router.machine.FindLatestEmergencyID() != emergencyID {
					link.requests.notifyConsumer() // The key may have been on the router before that emergency.
					return nil
				}
				return m.enrolCommandOutput(router, output, now)
			}
		}
		m.submitLinkResult(ctx, router, link, func(now time.Time) error {
			if err == nil {
				err = apply(now)
			}
			return errors.Join(stopErr, err)
		})
		link.requests.waitForChange(ctx, model.Cycle(m.Settings.Cycle).PollInterval())
	}
}

func (m *member) enrolCommandOutput(router *managedRouter, output []byte, now time.Time) error {
	publicKey, err := ParseRouterRequest(string(output))
	if err == nil && router.machine.NeedsKey() {
		_, err = m.enrolKey(router, publicKey, now)
	}
	if err != nil {
		return fmt.Errorf("output of request_command: %w", err)
	}
	return nil
}

// runCommand runs a program, without a shell, in the directory of the configuration file, and returns its standard output.
func (m *member) runCommand(ctx context.Context, routerName string, program config.Path, ski model.SKI, input []byte) ([]byte, error) {
	// Nothing fences an external router, so the command runs only while this process holds the lease.
	ctx, release, err := m.Lease.Hold(ctx)
	if err != nil {
		return nil, fmt.Errorf("%s was not run: %w", program, err)
	}
	defer release()
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, program.String())
	command.Stdin = bytes.NewReader(input)
	command.Dir = filepath.Dir(m.ConfigPath)
	command.Env = append(os.Environ(), "PATHSEAL_ROUTER="+routerName)
	if !ski.IsZero() {
		command.Env = append(command.Env, "PATHSEAL_SKI="+ski.String())
	}
	stdout, stderr, err := collectCommandOutput(command, max(lease.ComputeDuration(m.Settings.Cycle.Duration())/2, time.Second))
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %.256q", program, cmp.Or(context.Cause(ctx), err), bytes.TrimSpace(stderr))
	}
	return stdout, nil
}
