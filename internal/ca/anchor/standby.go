package anchor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
)

// runStandby does the work of a trust anchor that needs no lease, whenever the epoch, the ledger or its certified key has changed.
// It changes no member's certification. It gives the directory what a takeover needs after a recovery of the repository.
func runStandby(ctx context.Context, n *ca.Node) error {
	a := &anchorDaemon{Node: n, directory: membersDirectory(n.Settings.MembersDirectory)}
	type inputVersion struct {
		epoch, ledgerPosition uint64
		certifiedSKI          model.SKI
	}
	var attempted inputVersion
	var retryAt time.Time
	backOff := retry.NewBackOff(min(n.Settings.Cycle.Duration(), ca.RecordTimeout))
	for clock.Sleep(ctx, directoryPollInterval) {
		version := inputVersion{epoch: a.GetEpoch(), ledgerPosition: a.Ledger.GetView().LastEntryPosition}
		if issuer, err := a.GetCertifiedIssuer(); err == nil {
			version.certifiedSKI = issuer.Certificate.SKI
		}
		if version.epoch == 0 || version == attempted && (retryAt.IsZero() || time.Now().Before(retryAt)) {
			continue
		}
		attempted, retryAt = version, time.Time{}
		if err := a.synchronizeStandby(ctx); err == nil {
			backOff.Reset()
		} else if ctx.Err() == nil {
			a.Daemon.Logger.Warn("synchronizing the standby's directory with the repository failed", "error", err)
			retryAt = time.Now().Add(backOff.NextBackOff())
		}
	}
	return nil
}

func (a *anchorDaemon) synchronizeStandby(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ca.AcknowledgementTimeout)
	defer cancel()
	successions, err := a.directory.loadSuccessions()
	if err == nil {
		err = a.exchangeTrust(ctx, api.Trust{Successions: successions}, trustVersion{})
	}
	a.reconcileMutex.Lock()
	defer a.reconcileMutex.Unlock()
	in, _ := a.readInputs() // An invalid file raises an alarm after a takeover.
	return errors.Join(err, a.storeRolledCertificates(ctx, in), a.appendEarlierRequests(ctx, in))
}

// storeRolledCertificates stores the published certificate of each member whose CA key rollover the directory lacks.
// The standby's copy of the ledger ends the previous key, so a takeover after a recovery would otherwise withdraw the member.
func (a *anchorDaemon) storeRolledCertificates(ctx context.Context, in memberInputs) error {
	in.ledger = a.Ledger.PredictRestoredView()
	missingSKIs := map[uint32][]model.SKI{}
	for _, member := range in.ledger.ListMembers() {
		request, hasRequest := in.stored.requests[member.ASN]
		isRevoking := hasRequest && slices.Contains(new(memberSet).listRequestedEnrolments(in, request), member.EnrolmentSKI)
		if skis := in.listCandidateKeys(member); len(skis) > 0 && !isRevoking {
			missingSKIs[member.ASN] = skis
		}
	}
	if len(missingSKIs) == 0 {
		a.Daemon.Alarms.Clear(alarmMembersNotSaved)
		return nil
	}
	point, err := a.Repository.ReadPoint(ctx, nil)
	if err != nil {
		return err
	}
	var published []*rpki.Certificate
	for uri, der := range point.Objects {
		if path.Ext(uri) != rpki.CertificateExtension {
			continue
		}
		// Once it is active, this process signs what the directory holds, so the repository is not trusted.
		certificate, err := rpki.ParseCertificate(der)
		if err != nil || certificate.CheckIssuer(a.GetIssuer().Certificate) != nil {
			continue
		}
		published = append(published, certificate)
	}
	next := memberCertificates{current: maps.Clone(in.stored.current), revoked: slices.Clone(in.stored.revoked)}
	for asn, skis := range missingSKIs {
		stored, certificate := in.stored.current[asn], findFirstPublished(published, asn, skis)
		switch {
		case stored != nil && !in.isKeyEnded(stored):
			if certificate == nil || certificate.SKI == stored.SKI {
				certificate = stored
			}
		case certificate == nil:
			continue
		case stored != nil:
			next.addRevoked(stored)
			if certificate, err = mergeUnpublishedChanges(in, stored, certificate); err != nil {
				return err
			}
		}
		next.current[asn] = certificate
		delete(missingSKIs, asn)
	}
	isChanged := !maps.EqualFunc(next.current, in.stored.current, isSameSerial)
	if isChanged && !a.changeDirectory(func() error { return a.directory.storeMembers(in.stored, next) }) {
		return fmt.Errorf("%s is locked or cannot be written", a.directory)
	}
	if len(missingSKIs) > 0 {
		return fmt.Errorf("the repository has no certificate for the current CA key of the ASNs %v", slices.Sorted(maps.Keys(missingSKIs)))
	}
	return nil
}

// listCandidateKeys returns the keys whose certificate the directory may need for member, the preferred one first.
// It returns nil if no rollover has followed the stored certificate.
func (in memberInputs) listCandidateKeys(member ledger.Member) []model.SKI {
	stored := in.stored.current[member.ASN]
	switch {
	case slices.Contains(member.CAKeys, member.EnrolmentSKI):
		return nil
	case stored == nil || in.isKeyEnded(stored):
		return member.CAKeys
	case !slices.Contains(member.CAKeys, stored.SKI):
		return nil
	}
	// Either a rollover from the stored key is in progress, or a recovery has lost the rollover to it.
	laterSKIs := slices.DeleteFunc(slices.Clone(member.CAKeys), func(ski model.SKI) bool {
		return ski == stored.SKI || !in.ledger.FindCAKeyCertification(member.ASN, ski).At.After(
			clock.SelectLater(in.ledger.FindCAKeyCertification(member.ASN, stored.SKI).At, in.computeIssueTime(stored)))
	})
	if len(laterSKIs) == 0 {
		return nil
	}
	return append([]model.SKI{stored.SKI}, laterSKIs...)
}

// mergeUnpublishedChanges returns published, with any later list or expiry of replaced, the certificate for an earlier key.
func mergeUnpublishedChanges(in memberInputs, replaced, published *rpki.Certificate) (*rpki.Certificate, error) {
	asn := ca.GetMemberASN(published)
	members := memberSet{current: map[uint32]*rpki.Certificate{asn: published}}
	merged, err := members.rebaseSuperseded(in, asn, replaced)
	if merged == replaced {
		return published, nil
	}
	return merged, err
}

// findFirstPublished returns the certificate of member asn for the first of skis that has one, or nil.
// The ledger never ends the key of a lost rollover, which has none.
func findFirstPublished(published []*rpki.Certificate, asn uint32, skis []model.SKI) *rpki.Certificate {
	for _, ski := range skis {
		for _, certificate := range published {
			if certificate.SKI == ski && ca.GetMemberASN(certificate) == asn {
				return certificate
			}
		}
	}
	return nil
}

// appendEarlierRequests records the time of each pending revocationRequest that another host has repeated since.
func (a *anchorDaemon) appendEarlierRequests(ctx context.Context, in memberInputs) error {
	var entries []ledger.Entry
	for _, request := range in.stored.requests {
		entries = append(entries, new(memberSet).convertRequest(in, request)...)
	}
	entries = slices.DeleteFunc(entries, func(entry ledger.Entry) bool { return !in.ledger.IsEarlierRevocationRequest(&entry) })
	_, err := a.Repository.AppendEntries(ctx, entries...)
	return err
}
