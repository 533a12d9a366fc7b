//go:build interop

package interop

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
	"pathseal.example/pathseal/internal/rpki/rtr/rtrtest"
)

// readMigrationConfig returns the code block of docs/bird-migration.md that has language.
func readMigrationConfig(t *testing.T, language string) string {
	_, text, isFound := strings.Cut(readFile(t, "../docs/bird-migration.md"), "```"+language+"\n")
	require.True(t, isFound, language)
	text, _, _ = strings.Cut(text, "```")
	return text
}

func TestMigrationConfigsAreValid(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	w.runProgram(t, programBIRD, "-p", "-c", w.writeFile("bird.conf", readMigrationConfig(t, "bird")))
	output := w.runProgram(t, programPathseal, "config", "check", w.writeFile("router.toml", readMigrationConfig(t, "toml")))
	require.Contains(t, output, "valid router configuration")
}

func TestMigrationConfigsGiveTheSameRoutes(t *testing.T) {
	t.Parallel()
	compareRouters(t, 1, 20_000, func(router *host) {
		router.startExampleRouter(strings.NewReplacer(
			"8282", router.startROASource(), `"203.0.113.0/24", "2001:db8::/32 le 48"`, `"0.0.0.0/1 le 24", "2400::/9 le 48"`,
		).Replace(readMigrationConfig(t, "toml")))
	}, func(router *host) {
		router.startBIRDWith("192.0.2.1", exampleASNReplacer.Replace(strings.NewReplacer(
			"8282", router.startROASource(), "router id 192.0.2.1;\nprotocol device {}", "",
			"203.0.113.0/24", "0.0.0.0/1{1,24}", "2001:db8::/32{32,48}", "2400::/9{9,48}",
		).Replace(readMigrationConfig(t, "bird"))))
		router.waitForBIRD("show protocols validator", "Established")
	})
}

// startROASource serves ROAs that make the routes in an eighth of IPv4 and a part of IPv6 invalid, and returns the port.
func (h *host) startROASource() (port string) {
	defer h.enterNamespace()()
	cache, err := rtrtest.StartCache(rtr.ServerOptions{})
	require.NoError(h.t, err)
	h.t.Cleanup(cache.Close)
	cache.SetData(nil, []roa.Payload{
		{Prefix: netip.MustParsePrefix("32.0.0.0/3"), MaxLength: 3, ASN: 1},
		{Prefix: netip.MustParsePrefix("2400::/10"), MaxLength: 10, ASN: 1},
	})
	return strings.TrimPrefix(cache.Address, "127.0.0.1:")
}
