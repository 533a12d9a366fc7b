package publisher

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"

	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const alarmConfigDiffers = "config_differs"

// CompareInputs raises an alarm if the repository holds other ROAs or routers than this Publisher would
// write. It writes nothing, so a standby can call it instead of Run.
func (p *Publisher) CompareInputs(ctx context.Context) error {
	payloads := p.roaPayloads.value.Load()
	routers := p.routerList.value.Load()
	if payloads == nil || routers == nil {
		return nil
	}
	hashes, _, listErr := p.options.Client.List(ctx)
	routerList, err := p.options.Client.GetRouterList(ctx)
	if err := errors.Join(listErr, err); err != nil {
		return err
	}
	published, configured := map[string]bool{}, map[string]bool{}
	for uri := range hashes {
		if publication.IsROA(uri) {
			published[path.Base(uri)] = true
		}
	}
	for _, content := range groupPayloads(*payloads) {
		configured[content.name] = true
	}
	if maps.Equal(published, configured) {
		p.roaChanges.confirmPublished(*payloads)
	}
	p.options.Alarms.Set(!maps.Equal(published, configured) || !slices.Equal(routerList.Routers, *routers), alarmConfigDiffers,
		daemon.SeverityWarning,
		"the routers or ROAs of this standby differ from those that the active CA has published")
	return nil
}

// selectPayloads returns the published payloads in place of the first configured ones if the option
// KeepsPublishedROAs is set, or the previous lease was held from another data directory.
func (s *roaSigner) selectPayloads(configured *[]Payload) []Payload {
	if s.firstPayloads == nil {
		s.firstPayloads = configured
		s.selectedPayloads = s.point.Load().listInheritedPayloads(*configured)
		if (s.options.KeepsPublishedROAs || s.isTakeover) && !s.roaChanges.isReplaced(s.selectedPayloads) {
			s.isKeeping = s.hadManifest
			if !s.hadManifest { // The first publication replaces no decision.
				s.selectedPayloads = *configured
			}
		}
	}
	if configured != s.firstPayloads || slices.Equal(s.selectedPayloads, *configured) {
		s.isKeeping = false
	}
	s.options.Alarms.Set(s.isKeeping, alarmConfigDiffers, daemon.SeverityWarning,
		"the configured ROAs differ from those of the previous CA, which stay published until a reload")
	if s.isKeeping {
		return s.selectedPayloads
	}
	return *configured
}

// listInheritedPayloads returns the published payloads that a takeover keeps. It omits a revoked ROA without any configured
// payload, which was deleted, and the unconfigured payloads of a ROA that none of the CA's keys verifies.
func (p *publishedPoint) listInheritedPayloads(configured []Payload) []Payload {
	isUnconfigured := func(payload Payload) bool {
		_, found := slices.BinarySearchFunc(configured, payload, comparePayloads)
		return !found
	}
	inherited := listPayloads(p.objects.selectROAs())
	for name, file := range p.objects.selectUnusableROAs() {
		payloads := listPayloads(objectSet{name: file})
		kept := slices.DeleteFunc(slices.Clone(payloads), isUnconfigured)
		if _, isRevoked := p.revokedROAs[name]; isRevoked && len(kept) > 0 {
			kept = payloads
		}
		inherited = append(inherited, kept...)
	}
	return SortPayloads(inherited)
}

func listPayloads(roas objectSet) (payloads []Payload) {
	for _, file := range roas {
		if roa, err := rpki.ParseROA(file.content); err == nil {
			payloads = append(payloads, ConvertPayloads(roa.Payloads)...)
		}
	}
	return SortPayloads(payloads)
}
