#!/usr/bin/env bash
# Builds a release into dist/: an archive, a Python wheel, the Java client's jar, and their checksums.
# It publishes nothing.
#
#   scripts/release.sh [--out DIR]                  # compiles RocksDB, which takes over an hour of CPU
#   scripts/release.sh [--out DIR] --binary FILE    # packages a binary that exists, to check the packaging
#
# The binary needs the glibc and libstdc++ of this machine, or newer ones. The wheel's tag says which.
set -euo pipefail
fail() { echo "$*" >&2 && exit 1; }
root=$(cd "$(dirname "$0")/.." && pwd)
out=$root/dist given=''
while (($#)); do
  case $1 in
    --out) out=$(realpath -m "${2:?--out needs a folder}") ;;
    --binary) given=$(realpath -e "${2:?--binary needs a file}") ;;
    *) fail "usage: scripts/release.sh [--out DIR] [--binary FILE]" ;;
  esac
  shift 2
done
cd "$root"
umask 022
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
version=$(sed -n 's/^version = "\(.*\)"$/\1/p' Cargo.toml)
name=ledgerline-$version-$(uname -m)-linux
tree=$work/$name

check_versions() {
  local file line
  while read -r file line; do
    grep -qF -- "$line" "$file" || fail "Cargo.toml has version $version, so $file needs: $line"
  done <<LIST
examples/clients/python/pyproject.toml version = "$version"
examples/clients/java/pom.xml <version>$version</version>
deploy/kubernetes/kustomization.yaml newTag: $version
CHANGELOG.md ## $version
LIST
}

# What `ledgerline new` builds on, with the examples, the deployment files and the docs.
source_files() {
  local parts=(Cargo.lock Cargo.toml LICENSE ./*.md crates deploy docs examples scripts tools)
  if [[ -e .git ]]; then
    git ls-files -z -- "${parts[@]}"
  else
    find "${parts[@]}" \( -name target -o -name __pycache__ \) -prune -o -type f -print0
  fi
}

make_tree() {
  mkdir -p "$tree/bin" "$tree/share/ledgerline"
  strip -o "$tree/bin/ledgerline" "$1"
  [[ $("$tree/bin/ledgerline" --version) == "ledgerline $version "* ]] || fail "$1 is not ledgerline $version."
  source_files | tar -c --null --files-from - | tar -x -C "$tree/share/ledgerline"
  cp LICENSE "$tree"
  "$work/tools/bin/python" scripts/release/third_party.py >"$tree/THIRD-PARTY-LICENSES"
}

# pip puts scripts/ into bin/ and data/ beside it, so an environment gets the archive's layout.
make_wheel() {
  local wheel=$work/wheel tag
  local data=$wheel/ledgerline-$version.data info=$wheel/ledgerline-$version.dist-info
  mkdir -p "$data/data" "$info/licenses"
  cp -al "$tree/bin" "$data/scripts"
  cp -al "$tree/share" "$data/data"
  cp -al "$tree/share/ledgerline/examples/clients/python/ledgerline_client" "$wheel"
  cp "$tree"/*LICENSE* "$info/licenses"
  cat >"$info/METADATA" <<TEXT
Metadata-Version: 2.4
Name: ledgerline
Version: $version
Summary: The ledgerline binary, and the Python client ledgerline_client
License-Expression: Apache-2.0
License-File: LICENSE
License-File: THIRD-PARTY-LICENSES
Requires-Python: $(sed -n 's/^requires-python = "\(.*\)"$/\1/p' examples/clients/python/pyproject.toml)
TEXT
  cat >"$info/WHEEL" <<TEXT
Wheel-Version: 1.0
Generator: scripts/release.sh
Root-Is-Purelib: false
Tag: py3-none-linux_$(uname -m)
TEXT
  "$work/tools/bin/wheel" pack --dest-dir "$work/out" "$wheel" >/dev/null
  # auditwheel finds the oldest systems that have every library and symbol that the binary needs.
  tag=$("$work/tools/bin/auditwheel" show "$work"/out/*.whl | tr '\n' ' ' | grep -oP 'platform +tag: +"\K[^"]+')
  [[ -n $given || $tag == manylinux_* ]] || fail "The binary needs libraries that other machines may lack: $(ldd "$tree/bin/ledgerline")"
  "$work/tools/bin/wheel" tags --remove --platform-tag "$tag" "$work"/out/*.whl >/dev/null
}

make_jar() {
  cp -r "$tree/share/ledgerline/examples/clients/java" "$work/java"
  install -D -m 644 LICENSE "$work/java/src/main/resources/META-INF/LICENSE"
  mvn --quiet --batch-mode --file "$work/java/pom.xml" package >&2
  cp "$work/java/target/ledgerline-client-$version.jar" "$work/out"
}

check_versions
scripts/setup.sh
scripts/python-environment.sh "$work/tools" scripts/release/requirements.txt
if [[ -z $given ]]; then
  cargo build --release --locked --package ledgerline-cli --features vendored-openssl
fi
mkdir -p "$work/out" "$out"
make_tree "${given:-${CARGO_TARGET_DIR:-target}/release/ledgerline}"
tar -cz --sort=name --owner=0 --group=0 --numeric-owner -f "$work/out/$name.tar.gz" -C "$work" "$name"
make_wheel
make_jar
(cd "$work/out" && sha256sum -- *) >"$work/SHA256SUMS"
mv "$work"/out/* "$work/SHA256SUMS" "$out"
echo "The release is in $out:"
cat "$out/SHA256SUMS"
