#!/usr/bin/env bash
# Runs ruff and shellcheck on the scripts of the known issues.
set -euo pipefail
cd "$(dirname "$0")/../knownissues"

mapfile -t python_scripts < <(grep -rl '^#!.*python' scripts)
mapfile -t shell_scripts < <(grep -rl '^#!.*bash' scripts)
ruff check --no-cache "${python_scripts[@]}" scripts/lib
if ((${#shell_scripts[@]} > 0)); then
	shellcheck --severity warning --external-sources --check-sourced --source-path scripts:scripts/lib "${shell_scripts[@]}"
fi
