package cli

import (
	"testing"

	"pathseal.example/pathseal/internal/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }
