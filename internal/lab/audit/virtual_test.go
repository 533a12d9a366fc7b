//go:build simulator

package audit_test

import _ "pathseal.example/pathseal/simulation/virtuallab"
