package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestNamesCannotAddLinesOrReorderText(t *testing.T) {
	const name, escaped = "umeå\n\u202e\u2028\u009b\U000e0041", `umeå\n\u202e\u2028\u009b\U000e0041`
	var stdout bytes.Buffer
	command := &cobra.Command{}
	command.SetOut(&stdout)
	require.NoError(t, printResult(command, nil, func(output *textOutput) {
		output.addRow(name)
		output.addLine("\n%s %v %q %4.1f %d %[5]v%s", name, errors.New(name), name, 0.25, time.Microsecond, multiline("\nlast"))
	}))
	require.Equal(t, escaped+"\n\n"+escaped+" "+escaped+` "`+escaped+`"  0.2 1000 1µs`+"\nlast\n", stdout.String())

	stdout.Reset()
	command.Flags().Bool("json", true, "")
	require.NoError(t, printResult(command, name, nil))
	require.Contains(t, stdout.String(), `"umeå\n\u202e\u2028\u009b\udb40\udc41"`)
	var decoded string
	require.NoError(t, json.Unmarshal(stdout.Bytes(), &decoded))
	require.Equal(t, name, decoded)
}
