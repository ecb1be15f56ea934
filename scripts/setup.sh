#!/usr/bin/env bash
# Installs what building and testing Ledgerline needs, or says exactly how.
#
#   scripts/setup.sh
#   scripts/setup.sh --build-only    # leaves out Java and Maven, which run Kafka, and the tools of the checks
#   scripts/setup.sh --demo          # the same, but with kcat
#
# checks/operations/run.sh installs its own tools, such as Chromium.
set -euo pipefail

if ! command -v cargo >/dev/null; then
  echo "Rust is missing. Install Rust 1.95 or newer with rustup (https://rustup.rs), and run this again." >&2
  exit 1
fi

has_libclang() {
  [ -n "${LIBCLANG_PATH:-}" ] ||
    compgen -G '/usr/lib/llvm-*/lib/libclang.so' >/dev/null ||
    compgen -G '/usr/lib*/libclang.so*' >/dev/null
}

missing=()
command -v c++ >/dev/null || missing+=(g++)
command -v make >/dev/null || missing+=(make)
command -v cmake >/dev/null || missing+=(cmake)
has_libclang || missing+=(libclang-dev)
echo '#include <zlib.h>' | cc -E - >/dev/null 2>&1 || missing+=(zlib1g-dev)
echo '#include <openssl/ssl.h>' | cc -E - >/dev/null 2>&1 || missing+=(libssl-dev)
command -v pkg-config >/dev/null || missing+=(pkg-config)
[ "${1:-}" = --build-only ] || command -v kcat >/dev/null || missing+=(kcat)
if [ "${1:-}" != --build-only ] && [ "${1:-}" != --demo ]; then
  command -v javac >/dev/null || missing+=(default-jdk-headless)
  command -v curl >/dev/null || missing+=(curl)
  command -v pg_ctl >/dev/null || compgen -G '/usr/lib/postgresql/*/bin/pg_ctl' >/dev/null || missing+=(postgresql)
  command -v mvn >/dev/null || missing+=(maven)
  command -v unzip >/dev/null || missing+=(unzip)
  command -v strace >/dev/null || missing+=(strace)
  command -v shellcheck >/dev/null || missing+=(shellcheck)
  "${PYTHON:-/usr/bin/python3}" -c 'import ensurepip' 2>/dev/null || missing+=(python3-venv)
  PATH=$PATH:/usr/sbin:/sbin command -v ip >/dev/null || missing+=(iproute2)
  # Only root can run the checks that cut the network.
  [ "$(id -u)" != 0 ] || command -v nft >/dev/null || missing+=(nftables)
fi
[ ${#missing[@]} -gt 0 ] || exit 0

as_root=()
[ "$(id -u)" = 0 ] || as_root=(sudo)
if command -v apt-get >/dev/null && { [ "$(id -u)" = 0 ] || command -v sudo >/dev/null; }; then
  echo "Installing ${missing[*]}" >&2
  "${as_root[@]}" apt-get update -qq &&
    "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${missing[@]}" >&2 &&
    exit 0
fi
cat >&2 <<TEXT
Some tools are missing. On Debian or Ubuntu, run:
  sudo apt-get install ${missing[*]}
On Fedora:
  sudo dnf install gcc-c++ make cmake clang-devel zlib-devel openssl-devel pkgconf java-latest-openjdk-devel perl maven curl kcat strace unzip ShellCheck python3 nftables iproute
TEXT
exit 1
