# Builds and checks a release, and keeps its files with the run. It publishes nothing.
name: release
on:
  push:
    tags: ["v*"]
  workflow_dispatch:
permissions:
  contents: read
env:
  RUSTUP_TOOLCHAIN: "1.95" # rust-version in Cargo.toml

jobs:
  check:
    uses: ./.github/workflows/check.yaml

  build:
    needs: check
    # The binary needs this system's glibc or a newer one.
    runs-on: ubuntu-24.04
    timeout-minutes: 240
    steps:
      - uses: actions/checkout@v4
        with: { persist-credentials: false, fetch-depth: 0 }
      - name: The tag names the version
        if: github.ref_type == 'tag'
        run: grep -xF "version = \"${GITHUB_REF_NAME#v}\"" Cargo.toml
      - run: rustup toolchain install "$RUSTUP_TOOLCHAIN" --profile default
      - run: scripts/release.sh
      - run: checks/release/install.sh dist
      - run: checks/release/from-scratch.sh target/release/ledgerline
      - uses: actions/upload-artifact@v4
        with:
          name: ledgerline
          path: dist
          if-no-files-found: error
