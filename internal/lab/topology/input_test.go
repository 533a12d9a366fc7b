package topology

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"pathseal.example/pathseal/internal/node/config"
)

const exampleDirectory = "../../../examples/topology"

var inputFiles = []string{routersFile, relationshipsFile, linksFile, prefixesFile}

// loadEditedExample loads the example topology after edit has changed the text of one file.
func loadEditedExample(t *testing.T, editedName string, edit func(text string) string) (*Topology, error) {
	t.Helper()
	directory := t.TempDir()
	for _, name := range inputFiles {
		text, err := os.ReadFile(filepath.Join(exampleDirectory, name))
		if name == editedName {
			text = []byte(edit(string(text)))
		}
		if err := errors.Join(err, os.WriteFile(filepath.Join(directory, name), text, 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	return Load(directory)
}

func appendLine(line string) func(string) string {
	return func(text string) string { return text + line + "\n" }
}

func TestEquivalentFormsGiveTheSameTopology(t *testing.T) {
	expected, err := Load(exampleDirectory)
	if err != nil || len(expected.Routers) != 8 || len(expected.Networks) != 6 || expected.CountPrefixes() != 7 || len(expected.Warnings) > 0 {
		t.Fatalf("the example gave %+v, %v", expected, err)
	}
	checkForm := func(name, form string, edit func(string) string) {
		if actual, err := loadEditedExample(t, name, edit); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s with %s gave %+v, %v", name, form, actual, err)
		}
	}
	for _, name := range inputFiles {
		checkForm(name, "CRLF", strings.NewReplacer("\n", "\r\n").Replace)
		checkForm(name, "CR", strings.NewReplacer("\n", "\r").Replace)
		checkForm(name, "comments and empty lines", strings.NewReplacer("\n", " \n\n# note\n").Replace)
		checkForm(name, "spaces", strings.NewReplacer(",", " , ", "|", " | ", "\t", "  ").Replace)
		checkForm(name, "no final newline", strings.TrimSpace)
		checkForm(name, "a byte order mark", func(text string) string { return "\ufeff" + text })
		checkForm(name, "UTF-16", func(text string) string {
			encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
			return encoded
		})
	}
	checkForm(routersFile, "semicolons", strings.NewReplacer(",", ";").Replace)
	checkForm(routersFile, "other spellings", strings.NewReplacer("true", "YES", "false", `"0"`, "asn", "ASN", ",645", ",AS645").Replace)
	checkForm(routersFile, "an extra column", strings.NewReplacer("\n", ",site\n").Replace)
	checkForm(routersFile, "a title and an empty row", func(text string) string { return "Routers,,\n" + text + ",,\n" })
	checkForm(relationshipsFile, "a fourth column", strings.NewReplacer("\n", "|bgp\n").Replace)
	checkForm(relationshipsFile, "a repeated peering and other networks", appendLine("64501|64500|0\n1|2|-1"))
	checkForm(relationshipsFile, "reserved and asdot ASNs", appendLine("64500|23456|0|mlp\n0|64501|-1\n3.21|64500|0"))
	checkForm(linksFile, "a link in both directions", appendLine("lulea-1,umea-1"))
	checkForm(prefixesFile, "an AS set", strings.NewReplacer("_", ",").Replace)
}

func TestMalformedInputNamesFileLineAndCause(t *testing.T) {
	for _, test := range []struct{ name, line, expected string }{
		{routersFile, "umea-1,64500,true", `:10: duplicate router "umea-1": line 2`},
		{routersFile, "r,4294967296,true", `:10: ASN "4294967296"`},
		{routersFile, "r,23456,true", ":10: ASN 23456 is reserved"},
		{prefixesFile, "::ffff:0:0\t96\t64500", ":8: prefix ::ffff:0.0.0.0/96 is IPv4-mapped"},
		{routersFile, "r,1,maybe", `:10: signing "maybe"`},
		{routersFile, "r,1", ":10: the row has 2 fields"},
		{routersFile, "r,64,500,true", ":10: the row has 4 fields"},
		{routersFile, strings.Repeat("r", config.MaxLineBytes), ":10: the line exceeds"},
		{relationshipsFile, "64500|64503", ":8: expected provider|customer|-1"},
		{relationshipsFile, "64500|64503|1", `:8: relationship "1"`},
		{relationshipsFile, "64500|64500|0", ":8: AS64500 has a relationship with itself"},
		{relationshipsFile, "64502|64500|-1", ":8: the relationship of AS64502 and AS64500 conflicts with line 3"},
		{relationshipsFile, "64505|64501|-1", ":8: provider cycle"},
		{linksFile, "umea-1,other", `:8: unknown router "other"`},
		{linksFile, "umea-1,umea-2", `:8: routers "umea-1" and "umea-2" are both in AS64500`},
		{linksFile, "umea-1,kalix-1", ":8: AS64500 (umea-1) and AS64505 (kalix-1) have no relationship"},
		{prefixesFile, "192.0.2.0\t33\t64500", `:8: prefix length "33"`},
		{prefixesFile, "192.0.2.1\t24\t64500", ":8: prefix 192.0.2.1/24 has host bits"},
		{prefixesFile, "192.0.256.0\t24\t64500", `:8: address "192.0.256.0"`},
		{prefixesFile, "192.0.2.0\t24\t64500_", `:8: ASN ""`},
	} {
		_, err := loadEditedExample(t, test.name, appendLine(test.line))
		if !errors.As(err, new(*config.InputError)) || !strings.Contains(err.Error(), test.name+test.expected) {
			t.Errorf("%s with %.40q: error is %v, expected %q", test.name, test.line, err, test.expected)
		}
	}
}

func TestQuestionableInputGivesAWarning(t *testing.T) {
	for _, test := range []struct{ name, line, expected string }{
		{prefixesFile, "192.0.2.0\t25\t65000", "pfx2as.txt:8: skipped a prefix"},
		{prefixesFile, "10.0.0.0\t8\t23456\n10.0.0.1\t8\t0_65000,23456\n::ffff:0:0\t96\t3.21", "(3 in total)"},
		{routersFile, "isolated,65000,true", "AS65000 has no valley-free path"},
	} {
		actual, err := loadEditedExample(t, test.name, appendLine(test.line))
		if err != nil || len(actual.Warnings) != 1 || !strings.Contains(actual.Warnings[0], test.expected) {
			t.Errorf("%s with %q gave %+v, %v; expected the warning %q", test.name, test.line, actual, err, test.expected)
		}
	}
}

func FuzzLoad(f *testing.F) {
	for index, name := range inputFiles {
		text, err := os.ReadFile(filepath.Join(exampleDirectory, name))
		if err != nil {
			f.Fatal(err)
		}
		f.Add(uint8(index), string(text))
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, text string) {
		actual, err := loadEditedExample(t, inputFiles[int(fileIndex)%len(inputFiles)], func(string) string { return text })
		if inputError, ok := errors.AsType[*config.InputError](err); err != nil && (!ok || inputError.File == "") {
			t.Errorf("the error names no file: %v", err)
		} else if err == nil && (len(actual.Routers) == 0 || actual.CountPrefixes() == 0) {
			t.Errorf("an empty topology was accepted: %+v", actual)
		}
	})
}
