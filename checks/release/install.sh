#!/usr/bin/env bash
# Installs a release's archive and wheel outside the checkout, and uses each with no Rust on PATH.
#
#   checks/release/install.sh DIST    # the folder that scripts/release.sh wrote
set -euo pipefail
dist=$(realpath "${1:?usage: checks/release/install.sh DIST}")
jobs=$(realpath "$(dirname "$0")/jobs.py")
python=${PYTHON:-/usr/bin/python3}
scratch=$(realpath "$(mktemp -d)")
trap 'rm -rf "$scratch"' EXIT

listed() { echo "$dist/$(grep -o "[^ ]*\.$1\$" "$dist/SHA256SUMS")"; }

# LD_LIBRARY_PATH is for a binary that links the prebuilt RocksDB.
as_user() { env -i PATH="$prefix/bin:$scratch/clients" LD_LIBRARY_PATH="${LD_LIBRARY_PATH:-}" PYTHONDONTWRITEBYTECODE=1 "$@"; }

try_installation() {
  prefix=$1 vectors=$1/share/ledgerline/examples/tallyway/vectors
  cd "$(mktemp -d -p "$scratch")"
  as_user "$python" "$jobs" contract "$vectors"
  as_user ledgerline new shop >/dev/null
  grep -F "$prefix/share/ledgerline/crates/ledgerline" shop/Cargo.toml
  # Cargo loads every manifest of the installed source for this.
  cargo update --quiet --workspace --manifest-path shop/Cargo.toml
  grep -rq --include THIRD-PARTY-LICENSES 'rocksdb/LICENSE.Apache' "$prefix"
}

(cd "$dist" && sha256sum --check --strict SHA256SUMS)
mkdir "$scratch/clients" "$scratch/archive"
ln -s "$(command -v kcat)" "$scratch/clients"

tar -xzf "$(listed tar.gz)" --strip-components 1 -C "$scratch/archive"
try_installation "$scratch/archive"
as_user "$python" "$jobs" trial

"$python" -m venv "$scratch/wheel"
"$scratch/wheel/bin/pip" install --quiet --no-index "$(listed whl)"
try_installation "$scratch/wheel"
as_user python "$jobs" client "$vectors"

unzip -l "$(listed jar)" ledgerline/client/Client.class >/dev/null
echo "The archive and the wheel work."
