//go:build simulator

package scenarios_test

import _ "pathseal.example/pathseal/simulation/virtuallab"
