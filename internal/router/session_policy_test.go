package router

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/bgp"
)

func TestRequiredBGPsecAdmitsOnlyAPeerThatSendsNoRouteWithoutIt(t *testing.T) {
	p := &peer{router: &router{config: &Config{}}}
	p.fallback.requiresBGPsec.Store(true)
	remote := bgp.Capabilities{Features: bgp.FeatureRelay | bgp.FeatureBGPsecConfigured}
	assert.ErrorIs(t, p.CheckCapabilities(&remote), errBGPsecRequired)
	remote.Features |= bgp.FeatureRelayOnly
	assert.NoError(t, p.CheckCapabilities(&remote))
}
