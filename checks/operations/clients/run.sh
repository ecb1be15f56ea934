#!/usr/bin/env bash
# Installs the Python and Java libraries into a scratch folder, as a user would, and tests them.
#
#   checks/operations/clients/run.sh BANK [ARGUMENTS FOR unittest]    # BANK is the binary of examples/bank
set -euo pipefail
BANK=$(realpath "$1")
cd "$(dirname "$0")"
python=${PYTHON:-/usr/bin/python3}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

# Both builds write beside their sources.
cp -r ../../../examples/clients/{python,java} "$scratch"
PIP_ROOT_USER_ACTION=ignore "$python" -m pip install --quiet --no-index --no-build-isolation \
  --target "$scratch/installed" "$scratch/python"
mvn --quiet --batch-mode --file "$scratch/java/pom.xml" package
jars=("$scratch"/java/target/*.jar)
export BANK PYTHONPATH=$scratch/installed PYTHONUTF8=1 PYTHONDONTWRITEBYTECODE=1 CLASSPATH=${jars[0]}:$scratch
javac -d "$scratch" Driver.java
"$python" -m unittest "${@:2}"
