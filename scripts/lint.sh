#!/usr/bin/env bash
# Runs ruff and mypy on Python, and shellcheck on scripts, except for the files in scripts/unlinted.txt.
# It installs ruff and mypy into a cache folder. scripts/setup.sh installs shellcheck.
set -euo pipefail
cd "$(dirname "$0")/.."
packages=scripts/lint-requirements.txt
tools=${XDG_CACHE_HOME:-$HOME/.cache}/ledgerline/lint-$(cksum <$packages | cut -d' ' -f1)

scripts/setup.sh
mkdir -p "$(dirname "$tools")"
(
  # Another check may be installing them just now.
  flock 9
  [[ ! -e $tools/installed ]] || exit 0
  rm -rf "$tools"
  scripts/python-environment.sh "$tools" $packages
  touch "$tools/installed"
) 9>"$tools.lock"

files_named() {
  find . \( -name target -o -name dist -o -name node_modules -o -name '.?*' \) -prune -o -type f -name "$1" -printf '%P\n' |
    { grep -vxFf scripts/unlinted.txt || true; } | sort
}
mapfile -t scripts < <(files_named '*.sh')
mapfile -t python < <(files_named '*.py')

status=0
shellcheck --external-sources --source-path=SCRIPTDIR "${scripts[@]}" || status=1
if ((${#python[@]})); then
  "$tools/bin/ruff" check --quiet --no-cache --isolated --target-version py311 --select E4,E7,E9,F,B "${python[@]}" || status=1
fi
# Scripts in different folders share names, so mypy takes them one by one.
for file in "${python[@]}"; do
  options=(--cache-dir "${CARGO_TARGET_DIR:-target}/mypy" --no-error-summary --follow-imports=silent --ignore-missing-imports)
  # Tests need no annotations.
  [[ /$file =~ /(tests/|test_[^/]*$|[^/]*_test\.py$) ]] || options+=(--disallow-untyped-defs)
  "$tools/bin/mypy" "${options[@]}" "$file" || status=1
done
((status)) || echo "${#python[@]} Python files and ${#scripts[@]} scripts pass the linters."
exit $status
