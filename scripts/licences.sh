#!/usr/bin/env bash
# Fails if any dependency, for any platform, can't be used under a permissive licence.
set -euo pipefail

allowed='0BSD Apache-2.0 BSD-2-Clause BSD-3-Clause BSL-1.0 CC0-1.0 CDLA-Permissive-2.0 ISC MIT MIT-0
  Unicode-3.0 Unlicense Zlib'

# An expression becomes arithmetic, in which AND binds tighter than OR as it does in SPDX.
# An exception only ever grants more, so it is dropped.
is_allowed() {
  local word formula=''
  for word in $(sed -E 's/ WITH [^ )]+//g; s|/| OR |g; s/[()]/ & /g' <<<"$1"); do
    case $word in
      AND) formula+='&&' ;;
      OR) formula+='||' ;;
      '(' | ')') formula+=$word ;;
      *) if [[ " $allowed " == *[[:space:]]"$word"[[:space:]]* ]]; then formula+=' 1'; else formula+=' 0'; fi ;;
    esac
  done
  ((${formula:-0}))
}

cd "$(dirname "$0")/.."
packages=$(cargo tree --locked --workspace --target all --prefix none --format '{p}|{l}' |
  sed 's/ (\*)$//' | grep . | sort -u)
status=0
while read -r licence; do
  is_allowed "$licence" && continue
  awk -F'|' -v licence="$licence" '$2 == licence { print $1 " is under \"" $2 "\"" }' <<<"$packages" >&2
  status=1
done < <(cut -d'|' -f2 <<<"$packages" | sort -u)
if ((status)); then
  echo "Replace those packages, or review their licences and add them to $0." >&2
  exit 1
fi
echo "All $(wc -l <<<"$packages") packages have a permissive licence."
