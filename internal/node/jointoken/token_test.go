package jointoken

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/identity"
)

var testToken = Token{
	Holder: identity.Identity{ASN: 64500, Role: identity.RoleRouter, Name: "Umeå 1"}, Secret: Secret{1, 2}, Pin: identity.Pin{3, 4},
	Addresses: []string{"ca.example.net:8443", "[2001:db8::1]:8443"}, ExpiresAt: time.Unix(1800000000, 0).UTC(),
}

func TestTokenSurvivesLineBreaks(t *testing.T) {
	text := testToken.Encode()
	require.Equal(t, testToken, testutil.Must(Parse(text)))
	require.Equal(t, testToken, testutil.Must(Parse(" "+text[:72]+"\r\n"+text[72:]+"\n")))
}

func TestEveryTruncationAndSubstitutionIsNamed(t *testing.T) {
	text := testToken.Encode()
	for index := len(prefix); index < len(text); index++ {
		replacement := "A"
		if text[index] == 'A' {
			replacement = "B"
		}
		for _, damaged := range []string{text[:index], text[:index] + replacement + text[index+1:]} {
			_, err := Parse(damaged)
			require.ErrorContains(t, err, "incomplete or mistyped")
		}
	}
	_, err := Parse("TOKEN")
	require.ErrorContains(t, err, "not a join token")
}

func TestValidateRefusesOtherRolesAndAddresses(t *testing.T) {
	for _, address := range []string{"host", ":8443", "host:1/path", "a,b:1", "a\nb:1", "user@host:1", strings.Repeat("a", 300) + ":1"} {
		token := testToken
		token.Addresses = []string{address}
		require.ErrorContains(t, token.Validate(), "CA address", address)
	}
	for _, holder := range []identity.Identity{
		{ASN: 64500, Role: identity.RoleCA, Name: "ca"}, {ASN: 64500, Role: identity.RoleRepo, Name: "repo"},
		{Role: identity.RoleOperator, Name: "noc"}, {ASN: 64500, Role: identity.RoleRouter},
	} {
		token := testToken
		token.Holder = holder
		require.Error(t, token.Validate(), holder)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(testToken.Encode())
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := Parse(text); err == nil {
			require.Equal(t, token, testutil.Must(Parse(token.Encode())))
		}
	})
}
