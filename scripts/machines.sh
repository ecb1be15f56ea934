#!/usr/bin/env bash
# Runs one machine's share of a trial on separate machines. Run the same command on all of them at
# once, changing only --host. They need Java 17, curl, the binary and the jars, and 1,400
# open ports. Nothing is secured, so use a private network.
set -euo pipefail

usage() {
  cat <<'TEXT'
Usage: scripts/machines.sh OPTIONS ACTION [ARGUMENTS]

  --host NAME         this machine
  --log-servers HOST,...
                      the order log; give three or more
  --brokers HOST,...  Kafka's brokers; give a multiple of three. Without any, the nodes serve the
                      topics at the brokers' port, --ports + 92, and `bench` uses those unless --posted
  --no-topics         without --brokers, the ledger takes only posted events
  --controllers HOST,...
                      Kafka's controllers. Keep them off the brokers' machines, or losing one
                      machine can cost an election first  [the first three of --brokers]
  --loaders HOST,...  load generators; the first creates the ledger, and prints the figures
  --stores HOST,...   S3 servers, which share the load  [the first loader]
  --nodes HOST,...    each shard's first replica in turn, then their second; a host may repeat
  --spares HOST,...   machines for the further nodes of a `resize`
  --zone NAME=HOST,...
                      the machines of one zone; repeat it so that all nodes and log servers have one
  --replicas N        [2]
  --lanes N           [8]
  --wallets N         [40000000]
  --entries N         aged entries, of which each machine of --nodes generates a share  [0]
  --versions N        the nodes hold Tallyway as versions 1 to N, for `activate`  [1]
  --unsynced-sources  brokers do not fsync the sources, so a power cut can lose events
  --tune NAME=VALUE   a line for the [tuning] section; may be repeated
  --kafka NAME=VALUE  a line for the [kafka] section; may be repeated
  --set NAME=VALUE    a setting for Kafka's brokers and controllers; may be repeated
  --untuned-kafka     brokers and controllers run with Kafka's own defaults
  --ports N           the first of the ports  [9000]
  --binary FILE       the ledgerline binary
  --jars DIR          a copy of the folder that `ledgerline local fetch` prints
  --dir DIR           for all data
  --logs DIR          [DIR of --dir]

Actions:
  up                  starts whatever is down, creates the ledger, and returns when it serves
  start               starts whatever is down on this machine, and returns at once
  stop-nodes          stops the nodes, as before another --tune or --binary
  servers             starts only Kafka and the S3 servers, and returns at once
  floor               in place of the nodes, has each shard's first replica only copy sources to
                      results, on topics of its own; measure it with `bench --floor`
  stop-floor
  bench ARGUMENTS     sends a load; the arguments go to `ledgerline bench`. For a stock client,
                      see tools/trials/README.md. Latencies by the second go to run-N.json in --logs
  stolen FROM SECONDS how busy this machine was, and how much of its time its host took, in so many
                      seconds from the `from=` of a run
  verify [ARGUMENTS]  checks all that was sent against a serial run; with --entries, add
                      `--sample-entries 50` to read only that share of them. After `bench --posted`,
                      it gathers the answers that the loaders recorded, so run it on all of them
  trial OPTIONS       sends a load through faults and changes, and prints each second's longest wait.
                      It needs root, nftables, Python 3 and clocks that agree. `trial --help` says more
  chaos ARGUMENTS     records and checks a load while you break things; see tools/trials/CHAOS.md
  sample [SECONDS]    from now on, adds each process's memory, files and bytes on disk to
                      samples-HOST.csv in --logs this often, and returns at once  [10]
  stop-sampling
  resize SHARDS       changes to the first SHARDS x --replicas of --nodes and --spares; later
                      actions remember it, so keep the options as they are
  activate VERSION    switches to a later version
  lose-disk NODE      kills the node of that number, deletes its folder, starts it, and returns
                      when it is ready
  bases [NODE...]     has nodes write new bases, which their logs tell of  [each first replica]
  down                kills everything, and deletes the data

To do something under load, run `bench` in the background. Times are printed in seconds since 1970.
If an action fails on one machine, those that wait in the same action fail within 10 s, and name
it. Run the action again on all of them: `up` resumes where it was interrupted.
TEXT
}

replicas=2 lanes=8 wallets=40000000 entries=0 versions=1 brokers=() log_servers=() spares=() ports=9000
logs='' topics=yes tuning='' kafka='' broker_settings=()
declare -A zones=()
while [[ ${1:-} == --* ]]; do
  case $1 in
    --log-servers) IFS=, read -ra log_servers <<<"$2" ;;
    --brokers | --controllers | --loaders | --stores | --nodes | --spares) IFS=, read -ra "${1#--}" <<<"$2" ;;
    --host | --replicas | --lanes | --wallets | --entries | --versions | --ports) ;&
    --binary | --jars | --dir | --logs) printf -v "${1#--}" %s "$2" ;;
    --unsynced-sources) kafka+=$'allow_event_loss_on_power_cut = true\n' && shift && continue ;;
    --no-topics) topics='' && shift && continue ;;
    --untuned-kafka) broker_settings+=(--untuned) && shift && continue ;;
    --zone) IFS=, read -ra members <<<"${2#*=}" && for member in "${members[@]}"; do zones[$member]=${2%%=*}; done ;;
    --tune) tuning+=$2$'\n' ;;
    --kafka) [[ $2 == dedicated* ]] && echo "Ignoring $2: brokers are no longer sidelined." >&2 || kafka+=$2$'\n' ;;
    --set) broker_settings+=(--set "$2") ;;
    *) usage && exit 2 ;;
  esac
  shift 2
done
(($#)) || { usage && exit 2; }
export LEDGERLINE_JARS=$jars
[[ -v controllers ]] || controllers=("${brokers[@]:0:3}")
[[ -v stores ]] || stores=("${loaders[0]}")
s3_port=$((ports + 90)) broker_port=$((ports + 92)) controller_port=$((ports + 93))
logs=${logs:-$dir} config=$dir/ledgerline.toml trial=http://${stores[0]}:$s3_port/ledgerline/trial
all_nodes=("${nodes[@]}" "${spares[@]}") versioned=("$binary")
((versions == 1)) || versioned+=(--versions "$versions")
mkdir -p "$dir" "$logs"

for part in processes ledger nodes load sample faults; do source "$(dirname "$0")/machines/$part.sh"; done

choose_nodes "$(cat "$dir/shards" 2>/dev/null || echo $((${#nodes[@]} / replicas)))"
write_config
action=$1 launched=() failure=''
if [[ $action =~ ^(up|floor|bench|trial|verify|resize|activate)$ && ${2:-} != --help ]]; then
  take_back_failure
  trap report_failure EXIT
fi
case $1 in
  up)
    start_servers
    generate_entries
    if is_first_loader; then create_ledger; fi
    await curl -fs "$trial/created"
    start_log_servers
    start_nodes
    await_nodes
    ;;
  start) start_servers && start_log_servers && start_nodes ;;
  stop-nodes) kill_all 'node-*' ;;
  servers) start_servers ;;
  floor) start_floor ;;
  stop-floor) kill_all 'floor-*' ;;
  stolen) stolen "$2" "$3" ;;
  bench) bench "${@:2}" ;;
  verify) "$@" ;;
  trial) if [[ ${2:-} == --help ]]; then trial_usage; else run_trial "${@:2}"; fi ;;
  chaos) if is_first_loader; then "$@"; fi ;;
  sample) launch sampler sample_for_ever "${2:-10}" ;;
  stop-sampling) kill_all sampler ;;
  resize) resize "$2" ;;
  activate) once_for_all timed version activate --to "$2" ;;
  lose-disk) lose_disk "$2" ;;
  bases) ask_for_bases "${@:2}" ;;
  down)
    kill_all '*'
    forget_notes
    rm -rf "$dir"/{node-*,log-*[0-9],broker,controller,s3,chaos,recording,shards,*.count}
    ;;
  *) usage && exit 2 ;;
esac
