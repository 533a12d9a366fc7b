//go:build interop

package interop

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/roa"
)

const (
	// referenceCacheID is the Pathseal cache with which the other implementations are compared.
	referenceCacheID = "cache:backup-0"
	// unprivilegedID is the user and group "nobody".
	unprivilegedID = 65534
	pointLength    = 65
)

// recordSet is a sorted list of router keys and ROA payloads in text form.
type recordSet []string

func formatKey(asn uint32, ski string, point []byte) string {
	return fmt.Sprintf("key %s AS%d %x", strings.ToLower(strings.ReplaceAll(ski, ":", "")), asn, point)
}

func formatPayload(asn uint32, prefix netip.Prefix, maxLength uint8) string {
	return fmt.Sprintf("AS%d,%s,%d", asn, prefix, maxLength)
}

func isKeyRecord(record string) bool { return strings.HasPrefix(record, "key ") }

func (s recordSet) hasKey(ski model.SKI) bool {
	return slices.ContainsFunc(s, func(record string) bool { return strings.HasPrefix(record, "key "+ski.String()) })
}

// checkRecords returns an error that lists the differences, if there are any.
func checkRecords(actual, expected recordSet) error {
	if slices.Equal(slices.Sorted(slices.Values(actual)), expected) {
		return nil
	}
	subtractSet := func(x, y recordSet) recordSet {
		return slices.DeleteFunc(slices.Clone(x), func(record string) bool { return slices.Contains(y, record) })
	}
	return fmt.Errorf("%d records, expected %d; missing %q; unexpected %q",
		len(actual), len(expected), subtractSet(expected, actual), subtractSet(actual, expected))
}

// refreshCache makes the reference cache read the repository, and returns the position.
func (f *fabric) refreshCache(t *testing.T) model.Position {
	var status api.ValidationStatus
	testutil.WaitForSuccess(t, testTimeout, func() error {
		return f.lab.Post(t.Context(), f.lab.FindNode(referenceCacheID), api.PathCacheRefresh, nil, &status)
	})
	return status.Position
}

// fetchCacheRecords returns what the reference cache serves over RTR.
func fetchCacheRecords(t *testing.T) (records recordSet) {
	client := view.NewClient(view.Options{Cycle: time.Minute, Caches: []view.CacheConfig{{Address: "127.0.0.1:" + cachePort, Transport: view.TransportTCP}}})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	go client.Run(ctx)
	select {
	case <-client.Changed():
	case <-ctx.Done():
		t.Fatalf("no view from the cache: %+v", client.CacheStatuses())
	}
	current := client.Current()
	for _, key := range current.Keys {
		records = append(records, formatKey(key.ASN, key.SKI.String(), key.PublicKey[:]))
	}
	for change := range roa.IterateChanges(&roa.Table{}, current.ROAs) {
		records = append(records, formatPayload(change.Item.ASN, change.Item.Prefix, change.Item.MaxLength))
	}
	slices.Sort(records)
	return records
}

func (f *fabric) getRootCertificatePath() string {
	return identity.NewFiles(f.lab.GetOperatorDirectory(identity.FederationASN)).CAFile.String()
}

// rpkiClient runs rpki-client repeatedly on one cache directory. StayRTR serves its output file.
type rpkiClient struct {
	*fabric
	// diagnostics is the output of all runs.
	diagnostics string
	// confirmedSets lists the distinct results that were equal to those of the reference cache.
	confirmedSets []recordSet
}

const rpkiClientOutputFile = "rpki-client/output/json"

// newRPKIClient copies the program and its inputs, because it must run as a user other than root,
// who may be unable to read the checkout.
func newRPKIClient(f *fabric) *rpkiClient {
	sources, _ := filepath.Glob(filepath.Join(f.toolsDirectory, "usr/lib/*/libtls.so.*"))
	for _, source := range append(sources, filepath.Join(f.toolsDirectory, programRPKIClient), f.lab.ResolvePath(f.lab.TALFile), f.getRootCertificatePath()) {
		require.NoError(f.t, os.Chmod(f.writeFile("rpki-client/"+filepath.Base(source), readFile(f.t, source)), 0o755))
	}
	for _, name := range []string{"rpki-client/cache", "rpki-client/output"} {
		require.NoError(f.t, os.Mkdir(f.resolvePath(name), 0o755))
		if os.Geteuid() == 0 {
			require.NoError(f.t, os.Chown(f.resolvePath(name), unprivilegedID, unprivilegedID))
		}
	}
	return &rpkiClient{fabric: f}
}

func (c *rpkiClient) validateRepository(t *testing.T) (records recordSet) {
	command := c.createCommand(t.Context(), programRPKIClient,
		"-v", "-j", "-s", "120", "-e", "/bin/false", "-t", filepath.Base(c.lab.TALFile), "-d", "cache", "output")
	command.Dir, command.Path = c.resolvePath("rpki-client"), c.resolvePath("rpki-client/rpki-client")
	command.Env = []string{"LD_LIBRARY_PATH=" + command.Dir, "SSL_CERT_FILE=" + c.resolvePath("rpki-client/ca.pem")}
	if os.Geteuid() == 0 {
		command.SysProcAttr.Credential = &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}
	}
	diagnostics, err := command.CombinedOutput()
	if c.diagnostics += string(diagnostics); err != nil {
		t.Fatalf("rpki-client: %v\n%s", err, diagnostics)
	}
	var output struct {
		ROAs []roa.Payload
		Keys []struct {
			ASN     uint32
			SKI     string
			KeyInfo []byte `json:"pubkey"`
		} `json:"bgpsec_keys"`
	}
	require.NoError(t, json.Unmarshal([]byte(readFile(t, c.resolvePath(rpkiClientOutputFile))), &output))
	for _, key := range output.Keys {
		records = append(records, formatKey(key.ASN, key.SKI, key.KeyInfo[len(key.KeyInfo)-pointLength:]))
	}
	for _, payload := range output.ROAs {
		records = append(records, formatPayload(payload.ASN, payload.Prefix, payload.MaxLength))
	}
	return records
}

// compareWithCache runs rpki-client until one run falls within a single repository position,
// and requires its result to equal that of the reference cache.
func (c *rpkiClient) compareWithCache(t *testing.T) {
	testutil.WaitForSuccess(t, testTimeout, func() error {
		position, expected, actual := c.refreshCache(t), fetchCacheRecords(t), c.validateRepository(t)
		if latest := c.refreshCache(t); latest != position {
			return fmt.Errorf("the repository advanced from %+v to %+v during the run", position, latest)
		}
		if err := checkRecords(actual, expected); err != nil {
			t.Fatalf("rpki-client at %+v: %v\n%s", position, err, c.diagnostics[max(len(c.diagnostics)-logTailLength, 0):])
		}
		c.confirmedSets = slices.CompactFunc(append(c.confirmedSets, expected), slices.Equal)
		return nil
	})
}

func (f *fabric) checkFORT(t *testing.T) {
	f.writeFile("fort/roots/ca.pem", readFile(t, f.getRootCertificatePath()))
	// The file may also hold a CRL, and rehash skips a file with several objects.
	f.writeFile("fort/roots/ca.pem", f.runProgram(t, programOpenSSL, "x509", "-in", "fort/roots/ca.pem"))
	f.runProgram(t, programOpenSSL, "rehash", "fort/roots")
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	diagnostics, err := f.createCommand(ctx, programFORT, "--mode=standalone", "--tal="+f.lab.ResolvePath(f.lab.TALFile),
		"--local-repository="+f.resolvePath("fort/cache"), "--http.ca-path=fort/roots", "--rsync.enabled=false", "--output.roa=fort/roas.csv",
		"--log.output=console", "--validation-log.enabled=true", "--validation-log.output=console", "--validation-log.level=warning").CombinedOutput()
	if err != nil || strings.Contains(string(diagnostics), "ERR") || strings.Contains(string(diagnostics), "[Validation]") {
		t.Fatalf("FORT: %v\n%s", err, diagnostics)
	}
	rows := strings.Split(strings.TrimSpace(readFile(t, f.resolvePath("fort/roas.csv"))), "\n")
	require.NoError(t, checkRecords(rows[1:], slices.DeleteFunc(fetchCacheRecords(t), isKeyRecord)))
}
