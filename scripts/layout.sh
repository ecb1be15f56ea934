#!/usr/bin/env bash
# Fails if an import points down ARCHITECTURE.md's list of crates, or if the library that
# applications link carries a test rig or the planted bugs.
set -euo pipefail
cd "$(dirname "$0")/.."
fail() { echo "$*" >&2; exit 1; }

listed=$(sed -n '/^| crate |/,/^$/s/^| `\([a-z-]*\)`.*/\1/p' ARCHITECTURE.md)
for folder in crates/*; do
  crate=${folder#crates/}
  grep -qx "$crate" <<<"$listed" || fail "Add $crate to the list of crates in ARCHITECTURE.md."
  above=$(sed "/^$crate\$/,\$d" <<<"$listed")
  [ "$crate" != ledgerline ] || above+=$'\nlocal'
  for import in $(sed -n '/^\[dependencies]/,/^\[/s/^ledgerline-\([a-z-]*\).*/\1/p' "$folder/Cargo.toml"); do
    grep -qx "$import" <<<"$above" || fail "$crate imports $import, which is not above it in ARCHITECTURE.md."
  done
done

linked=$(cargo tree --locked -p ledgerline --edges normal --prefix none --format '{p} {f}')
if grep -E '^(rdkafka|openssl(-sys)? |tallyway|ledgerline-(trials|simulator|cli)|ledgerline-local .*[ ,]harness)' <<<"$linked" >&2; then
  fail "The library that applications link must not carry those."
fi

# Cargo unifies features, so one member that asked for the planted bugs would put them into releases.
features=$(cargo tree --locked --workspace --edges normal,build,dev --prefix none --format '{p} {f}')
if grep -E '^ledgerline-planted .*[ ,]bugs' <<<"$features" >&2; then
  fail "No manifest may turn on the feature \`bugs\`. Only scripts/planted-bugs.sh does."
fi
