package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

type testPeer struct {
	Name string `toml:"name,omitempty"`
	File Path   `toml:"file,omitempty"`
}

type testConfig struct {
	ASN   uint32     `toml:"asn"`
	Cycle Duration   `toml:"cycle"`
	Peers []testPeer `toml:"peer"`
}

func (c *testConfig) Validate() error {
	if c.ASN == 0 {
		return errors.New("asn is required")
	}
	return nil
}

func writeTestFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "node.toml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

const validText = "asn = 64500\ncycle = \"10m\"\n[[peer]]\nfile = \"å.pem\"\n[[peer]]\nfile = \"/b.pem\"\n[[peer]]\n"

func TestLoadAcceptsCommonEncodings(t *testing.T) {
	utf16Text, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(validText)
	for _, text := range []string{validText, "\ufeff" + validText, strings.ReplaceAll(validText, "\n", "\r\n"), utf16Text} {
		path := writeTestFile(t, text)
		peers := []testPeer{{File: Path(filepath.Join(filepath.Dir(path), "å.pem"))}, {File: "/b.pem"}, {}}
		expected := testConfig{64500, Duration(10 * time.Minute), peers}
		var loaded, reloaded testConfig
		err := errors.Join(Load(path, &loaded), Write(path, &loaded), Load(path, &reloaded))
		if err != nil || !reflect.DeepEqual(reloaded, expected) {
			t.Errorf("%q: %+v, %v; expected %+v", text, reloaded, err, expected)
		}
	}
}

func TestLoadErrorsNameFileLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"asn = 1\n\n[[peer]]\nfiel = 'a'":    `node.toml:4: unknown key "peer.fiel"`,
		"asn = 1\ncycle = '10 minutes'":      `node.toml:2: invalid duration "10 minutes"`,
		"asn = 1\ncycle = '-1s'":             `node.toml:2: invalid duration "-1s"`,
		"asn = 1\ncycle = 600":               `node.toml:2: `,
		"[cycle]\na = 1":                     "invalid duration",
		"cycle = [1]":                        "invalid duration",
		"cycle = true":                       "invalid duration",
		"cycle = 10:00:00":                   "invalid duration",
		"asn = 1\nasn = 2":                   "node.toml:2: ",
		"\nasn = 4294967296":                 "node.toml:2: ",
		"# comment\rasn = 1\r":               "node.toml:1: ",
		"peer = [{name = 'a'},\n{fiel = 1}]": `node.toml:2: unknown key "peer.fiel"`,
		"asn = 'AS1'":                        "node.toml:1: ",
		"":                                   "node.toml: asn is required",
	} {
		err := Load(writeTestFile(t, text), &testConfig{})
		if !errors.As(err, new(*InputError)) || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error = %v, expected %q", text, err, expected)
		}
	}
}

func TestReadTextRefusesOversizeInput(t *testing.T) {
	if _, err := ReadText(writeTestFile(t, validText), 8); err == nil || !strings.Contains(err.Error(), "limit of 8 bytes") {
		t.Errorf("error = %v, expected the size limit", err)
	}
}

func TestScanFieldsSkipsCommentsAndNamesOversizeLine(t *testing.T) {
	var actual []string
	err := ScanFields(writeTestFile(t, "# comment\r\n\r\na\tb # c\r\n"+strings.Repeat("x", 1<<17)), func(fields []string) error {
		actual = append(actual, fields...)
		return nil
	})
	if !reflect.DeepEqual(actual, []string{"a", "b"}) || err == nil || !strings.Contains(err.Error(), ":4: the line exceeds") {
		t.Errorf("fields = %q, error = %v; expected a, b and an error at line 4", actual, err)
	}
}

func TestCommentEndsAtEveryKindOfLineEnding(t *testing.T) {
	for _, ending := range []string{"\n", "\r\n", "\r", "\r\r\n"} {
		var actual [][]string
		path := writeTestFile(t, strings.ReplaceAll("# list\na 1\nb # c\nd\n", "\n", ending))
		require.NoError(t, ScanFields(path, func(fields []string) error {
			actual = append(actual, fields)
			return nil
		}))
		require.Equal(t, [][]string{{"a", "1"}, {"b"}, {"d"}}, actual, "%q", ending)
	}
}

func repeatNumbered(format string, count int) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprintf(&text, format, index)
	}
	return text.String()
}

func TestOversizeStructureIsRefusedWithLittleMemory(t *testing.T) {
	for _, test := range []struct {
		text, expected string
		target         any
	}{
		{repeatNumbered("key%d = 1\n", 8000), `:1: unknown key "key0"`, &testConfig{}},
		{repeatNumbered("[[peer]]\nfiel = %d\n", 8000), `:2: unknown key "peer.fiel"`, &testConfig{}},
		{repeatNumbered("key%d = 1\n", 100_000), "20000 distinct keys", &map[string]any{}},
		{repeatNumbered("[table%d]\n", 100_000), "20000 distinct keys", &map[string]any{}},
		{"a = {" + repeatNumbered("key%d = 1,", 20_000) + "b = 1}", "20000 distinct keys", &map[string]any{}},
		{strings.Repeat("a.", 100) + "a = 1", "nested deeper", &map[string]any{}},
		{strings.Repeat("a.", maxDotCount+1) + "a = 1", "2000000 values", &map[string]any{}},
		{"peer = [" + strings.Repeat("1,", maxValueCount) + "]", "2000000 values", &testConfig{}},
	} {
		path := writeTestFile(t, test.text)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.ErrorContains(t, Load(path, test.target), test.expected)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64<<20), test.expected)
	}
}

func TestLongArrayOfTablesIsAccepted(t *testing.T) {
	var loaded testConfig
	require.NoError(t, Load(writeTestFile(t, "asn = 1\n"+repeatNumbered("[[peer]]\nName = '%d'\n", 2*maxKeyCount)), &loaded))
	require.Len(t, loaded.Peers, 2*maxKeyCount)
}

func FuzzLoad(f *testing.F) {
	f.Add(validText)
	f.Fuzz(func(t *testing.T, text string) {
		if err := Load(writeTestFile(t, text), &testConfig{}); err != nil && !errors.As(err, new(*InputError)) {
			t.Errorf("error %v is not an InputError", err)
		}
	})
}
