package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func executeCommand(t *testing.T, arguments []string) (stdout, stderr string, exitCode int) {
	var output, errorOutput strings.Builder
	exitCode = Execute(t.Context(), arguments, &output, &errorOutput)
	return output.String(), errorOutput.String(), exitCode
}

// expectCommand matches expectedPattern against standard output on success, and against standard error otherwise.
func expectCommand(t *testing.T, arguments []string, expectedCode int, expectedPattern string) string {
	t.Helper()
	stdout, stderr, exitCode := executeCommand(t, arguments)
	actual := stdout
	if expectedCode != exitSuccess {
		actual = stderr
	}
	if exitCode != expectedCode || !regexp.MustCompile(expectedPattern).MatchString(actual) {
		t.Errorf("%q: exit code %d, expected %d and output matching %q:\n%s%s", arguments, exitCode, expectedCode, expectedPattern, stdout,
			stderr)
	}
	return actual
}

func TestBadUsageExitsWithCode2(t *testing.T) {
	for _, name := range []string{"PATHSEAL_LAB", "PATHSEAL_SERVER", "PATHSEAL_CREDENTIALS"} {
		t.Setenv(name, "")
	}
	for commandLine, expected := range map[string]string{
		"rolover":                       "Did you mean",
		"rollover begin":                "unknown command",
		"rollover start":                "start ROUTER",
		"key list --all":                "unknown flag",
		"router run":                    `"config" not set`,
		"router run --config none.toml": "none.toml: no such file",
		"key list":                      "PATHSEAL_LAB",
		"key list --server 127.0.0.1:1": "requires --credentials",
		"member request d --asn 0 -o f": "expected an AS number",
	} {
		expectCommand(t, strings.Fields(commandLine), exitBadInput, expected)
	}
}

func TestConfigCheckDetectsRoleAndErrors(t *testing.T) {
	const routerText = "asn = 64500\nrouter_id = '192.0.2.1'\nlisten = '127.0.0.1:1790'\ndata_directory = 'data'\n"
	path := filepath.Join(t.TempDir(), "node.toml")
	for _, test := range []struct {
		text            string
		expectedCode    int
		expectedPattern string
	}{
		{routerText, exitSuccess, "valid router configuration"},
		{routerText + "hold_time = 90", exitBadInput, `node.toml:5: invalid duration "90"`},
		{routerText + "holdtime = '90s'", exitBadInput, `node.toml:5: unknown key "holdtime"`},
		{routerText + "api_listen = '127.0.0.1:1'", exitBadInput, "requires ca_file"},
		{"data_directory = 'data'\ntal_file = 'a.tal'", exitBadInput, "a cache requires"},
		{"", exitBadInput, "a required key is missing"},
	} {
		if err := os.WriteFile(path, []byte(test.text), 0o600); err != nil {
			t.Fatal(err)
		}
		expectCommand(t, []string{"config", "check", path}, test.expectedCode, test.expectedPattern)
	}
}

func TestExternalEnrolmentNamesAnExistingCommand(t *testing.T) {
	source, err := os.ReadFile("ca_router.go")
	matches := regexp.MustCompile(`'pathseal ([a-z-]+) ([a-z-]+)`).FindAllStringSubmatch(string(source), -1)
	if err != nil || len(matches) == 0 {
		t.Fatalf("ca_router.go names %d commands, error %v", len(matches), err)
	}
	for _, match := range matches {
		if command, _, err := newRootCommand().Find(match[1:]); err != nil || command.Name() != match[2] {
			t.Errorf("ca_router.go names the unknown command %q", match[1:])
		}
	}
}

func TestControlCharactersAreEscaped(t *testing.T) {
	if actual, expected := escapeControls("umeå\x1b[2J\t\n", "\n"), `umeå\x1b[2J\t`+"\n"; actual != expected {
		t.Errorf("escaped text = %q, expected %q", actual, expected)
	}
}

func TestHelpShowsCommandDetails(t *testing.T) {
	expectCommand(t, strings.Fields("key revoke --help"), exitSuccess, "even without a leader")
}
