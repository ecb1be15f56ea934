#!/usr/bin/env bash
# Checks the documentation, and builds its site in target/site. It installs mkdocs into a cache folder.
#
#   scripts/docs.sh [serve]    # serve: previews the site at http://127.0.0.1:8000
set -euo pipefail
cd "$(dirname "$0")/.."
export PYTHONDONTWRITEBYTECODE=1
fail() { echo "$*" >&2; exit 1; }
most_words=35000
packages=scripts/docs/requirements.txt
tools=${XDG_CACHE_HOME:-$HOME/.cache}/ledgerline/docs-$(cksum <$packages | cut -d' ' -f1)

mkdir -p "$(dirname "$tools")"
(
  # Another check may be installing them just now.
  flock 9
  [[ ! -e $tools/installed ]] || exit 0
  rm -rf "$tools"
  scripts/python-environment.sh "$tools" $packages
  touch "$tools/installed"
) 9>"$tools.lock"

case $* in
  '') ;;
  serve) exec "$tools/bin/mkdocs" serve ;;
  *) fail "usage: scripts/docs.sh [serve]" ;;
esac

"$tools/bin/python" scripts/docs/links.py

while read -r page; do
  grep -qF "$page" examples/bank/src/lib.rs || fail "Add $page to examples/bank/src/lib.rs, which tests its code."
done < <(grep -rlE '^```rust(,no_run)?$' docs)

words=$(find docs -name '*.md' -exec cat {} + | wc -w)
((words <= most_words)) || fail "The manual has $words words, and may have $most_words."

output=$("$tools/bin/mkdocs" build 2>&1) || fail "$output"
echo "The site is in target/site. The manual has $words words of at most $most_words."
