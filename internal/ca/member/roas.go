package member

import (
	"net/http"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

func (m *member) registerROAHandlers() {
	httpapi.HandleQuery(m.Daemon.Mux, "GET "+api.PathROAs, httpapi.AllowRead, requireLease(m, func(*http.Request) ([]api.ROA, error) {
		state, _ := m.log.getState()
		return m.describeROAs(state.ROAs), nil
	}))
	httpapi.HandleJSON(m.Daemon.Mux, "POST "+api.PathROAs, httpapi.AllowSameNetwork(identity.RoleOperator), m.handleROAChange)
}

func (m *member) describeROAs(payloads memberlog.ROAs) []api.ROA {
	described, unlisted := make([]api.ROA, len(payloads)), payloads
	if !m.IsHosted() {
		unlisted = payloads.RemovePayloads(m.log.file.Load().ROAs)
	}
	resources := m.GetIssuer().Certificate.Resources
	for index, payload := range payloads {
		isConfigured := len(unlisted) == 0 || unlisted[0] != payload
		if !isConfigured {
			unlisted = unlisted[1:]
		}
		described[index] = api.ROA{
			Prefix: payload.Prefix, MaxLength: int(payload.MaxLength), ASN: payload.ASN, Configured: isConfigured,
			Uncovered: !resources.ContainsPrefix(payload.Prefix),
		}
	}
	return described
}

// handleROAChange returns once the log has the change. The publisher follows the log.
func (m *member) handleROAChange(request *http.Request, input api.ROAChange) ([]api.ROA, error) {
	if !m.waitUntil(request.Context(), ca.RecordTimeout, func() bool { return m.recovered && m.log.GetView().Revision > 0 }) {
		return nil, httpapi.Errorf(http.StatusServiceUnavailable, "this CA has not read the member's log; nothing was changed")
	}
	added, err := m.buildPayloads(input.Add)
	if err != nil {
		return nil, err
	}
	var removed memberlog.ROAs
	err = m.commitPlan(request.Context(), func(state memberlog.State) (_ []authority.Event, err error) {
		if removed, err = selectPayloads(state.ROAs, input.Remove); err == nil && len(added) > 0 {
			err = m.checkROAQuota(state.ROAs.RemovePayloads(removed).AddPayloads(added))
		}
		return m.newAuthor(request).RequestROAs(added, removed), err
	})
	return m.describeROAs(added.AddPayloads(removed)), err
}

func (m *member) buildPayloads(selectors []api.ROASelector) (memberlog.ROAs, error) {
	var payloads []memberlog.Payload
	resources := m.GetIssuer().Certificate.Resources
	for _, selector := range selectors {
		payload, err := ca.ROAConfig(selector).BuildPayload(m.Settings.ASN)
		if err != nil {
			return nil, httpapi.Errorf(http.StatusBadRequest, "%w", err)
		}
		if !resources.ContainsPrefix(payload.Prefix) {
			return nil, httpapi.Errorf(http.StatusBadRequest, "the federation has not certified prefix %s for AS%d", payload.Prefix, m.Settings.ASN)
		}
		payloads = append(payloads, payload)
	}
	return memberlog.SortPayloads(payloads), nil
}

func (m *member) checkROAQuota(payloads memberlog.ROAs) error {
	if m.IsHosted() && len(payloads) > api.MaxHostedROACount {
		return httpapi.Errorf(http.StatusBadRequest, "%d ROA payloads exceed a hosted member's limit of %d",
			len(payloads), api.MaxHostedROACount)
	}
	if err := publisher.CheckPayloads(payloads); err != nil {
		return httpapi.Errorf(http.StatusBadRequest, "%w", err)
	}
	return nil
}

// selectPayloads returns the payloads that selectors match, or an error if one matches none.
func selectPayloads(payloads memberlog.ROAs, selectors []api.ROASelector) (memberlog.ROAs, error) {
	byPrefix := map[netip.Prefix][]memberlog.Payload{}
	for _, selector := range selectors {
		byPrefix[selector.Prefix] = nil
	}
	for _, payload := range payloads {
		if matches, isSelected := byPrefix[payload.Prefix]; isSelected {
			byPrefix[payload.Prefix] = append(matches, payload)
		}
	}
	var selected []memberlog.Payload
	for _, selector := range selectors {
		matches := slices.DeleteFunc(slices.Clone(byPrefix[selector.Prefix]), func(payload memberlog.Payload) bool {
			return selector.MaxLength != 0 && selector.MaxLength != int(payload.MaxLength) || selector.ASN != nil && *selector.ASN != payload.ASN
		})
		if len(matches) == 0 {
			return nil, httpapi.Errorf(http.StatusNotFound, "no ROA for %s matches; nothing was changed, and 'roa list' shows them", selector.Prefix)
		}
		selected = append(selected, matches...)
	}
	return memberlog.SortPayloads(selected), nil
}
