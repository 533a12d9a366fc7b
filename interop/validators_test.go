//go:build interop

package interop

import (
	"context"
	"encoding/json"
	"encoding/pem"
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
	"pathseal.example/pathseal/internal/ca"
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
func fetchCacheRecords(t *testing.T) recordSet { return fetchRecords(t, cachePort) }

// fetchRecords returns what the cache at a loopback port serves over standard RTR.
func fetchRecords(t *testing.T, port string) (records recordSet) {
	caches := []view.CacheConfig{{Address: "127.0.0.1:" + port, Transport: view.TransportTCP}}
	client := view.NewClient(view.Options{Cycle: time.Minute, Caches: caches})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	go client.Run(ctx)
	for client.Current() == nil { // A standard cache gives no view until it has a router key.
		select {
		case <-client.Changed():
		case <-ctx.Done():
			t.Fatalf("no view from the cache: %+v", client.CacheStatuses())
		}
	}
	current := client.Current()
	for _, key := range current.Keys.ListItems() {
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

// validatorSource says how a standard validator reaches a repository. proxyURL may be empty.
type validatorSource struct{ talPath, rootPath, proxyURL string }

// standardValidators runs rpki-client and FORT repeatedly, with their caches in the directory name.
type standardValidators struct {
	files          *workspace
	name, proxyURL string
	// diagnostics is the output of all runs of rpki-client.
	diagnostics string
}

// rpkiClient compares rpki-client with a Pathseal cache. StayRTR serves its output file.
type rpkiClient struct {
	*fabric
	*standardValidators
	// confirmedSets lists the distinct results that were equal to those of the reference cache.
	confirmedSets []recordSet
}

const rpkiClientOutputFile = "rpki-client/output/json"

func (f *fabric) getValidatorSource() validatorSource {
	return validatorSource{talPath: f.lab.ResolvePath(f.lab.TALFile), rootPath: f.getRootCertificatePath()}
}

func newRPKIClient(f *fabric) *rpkiClient {
	return &rpkiClient{fabric: f, standardValidators: newStandardValidators(f.workspace, "rpki-client", f.getValidatorSource())}
}

// newStandardValidators copies rpki-client and its inputs, because it must run as a user other than root,
// who may be unable to read the checkout.
func newStandardValidators(w *workspace, name string, source validatorSource) *standardValidators {
	v := &standardValidators{files: w, name: name, proxyURL: source.proxyURL}
	paths, _ := filepath.Glob(filepath.Join(w.toolsDirectory, "usr/lib/*/libtls.so.*"))
	for _, path := range append(paths, filepath.Join(w.toolsDirectory, programRPKIClient), source.talPath, source.rootPath) {
		require.NoError(w.t, os.Chmod(w.writeFile(name+"/"+filepath.Base(path), readFile(w.t, path)), 0o755))
	}
	for _, directory := range []string{v.joinPath("cache"), v.joinPath("output")} {
		require.NoError(w.t, os.Mkdir(directory, 0o755))
		if os.Geteuid() == 0 {
			require.NoError(w.t, os.Chown(directory, unprivilegedID, unprivilegedID))
		}
	}
	return v
}

func (v *standardValidators) joinPath(name string) string {
	return v.files.resolvePath(filepath.Join(v.name, name))
}

// validateRepository runs rpki-client.
func (v *standardValidators) validateRepository(t *testing.T) (records recordSet) {
	command := v.files.createCommand(t.Context(), programRPKIClient,
		"-v", "-j", "-s", "120", "-e", "/bin/false", "-t", ca.TALFileName, "-d", "cache", "output")
	command.Dir, command.Path = v.joinPath(""), v.joinPath("rpki-client")
	command.Env = []string{"LD_LIBRARY_PATH=" + command.Dir, "SSL_CERT_FILE=" + v.joinPath("ca.pem"), "http_proxy=" + v.proxyURL}
	if os.Geteuid() == 0 {
		command.SysProcAttr.Credential = &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}
	}
	diagnostics, err := command.CombinedOutput()
	v.diagnostics += string(diagnostics)
	if err != nil {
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
	require.NoError(t, json.Unmarshal([]byte(readFile(t, v.joinPath("output/json"))), &output))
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
		position := c.refreshCache(t)
		expected := fetchCacheRecords(t)
		actual := c.validateRepository(t)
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
	records := newStandardValidators(f.workspace, "fort", f.getValidatorSource()).runFORT(t)
	require.NoError(t, checkRecords(records, slices.DeleteFunc(fetchCacheRecords(t), isKeyRecord)))
}

// runFORT requires FORT to report no problem, and returns its ROA payloads.
func (v *standardValidators) runFORT(t *testing.T, arguments ...string) recordSet {
	// rehash skips a file with several objects. This one can hold two roots and a CRL.
	for block, rest := pem.Decode([]byte(readFile(t, v.joinPath("ca.pem")))); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			v.files.writeFile(fmt.Sprintf("%s/roots/%d.pem", v.name, len(rest)), string(pem.EncodeToMemory(block)))
		}
	}
	v.files.runProgram(t, programOpenSSL, "rehash", v.joinPath("roots"))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	command := v.files.createCommand(ctx, programFORT, "--mode=standalone", "--tal="+v.joinPath(ca.TALFileName),
		"--local-repository="+v.joinPath("fort-cache"), "--http.ca-path="+v.joinPath("roots"), "--rsync.enabled=false",
		"--output.roa="+v.joinPath("roas.csv"),
		"--log.output=console", "--validation-log.enabled=true", "--validation-log.output=console", "--validation-log.level=warning")
	command.Args = append(command.Args, arguments...)
	command.Env = append(command.Env, "https_proxy="+v.proxyURL)
	diagnostics, err := command.CombinedOutput()
	if err != nil || strings.Contains(string(diagnostics), "ERR") || strings.Contains(string(diagnostics), "[Validation]") {
		t.Fatalf("FORT in %s: %v\n%s", v.name, err, diagnostics)
	}
	return strings.Split(strings.TrimSpace(readFile(t, v.joinPath("roas.csv"))), "\n")[1:]
}
