# shellcheck shell=bash
# A cluster in the script's own network namespace, whose processes can be restarted. Source bench.sh first.

# after_start is a command that gets the name of each node that control_nodes has started.
after_start=true
# scheduling_policy is an option of chrt. The default is what nodes select if they know that they share a machine.
scheduling_policy=--batch
# small_cache_settings makes the space of a cache of a few hundred MiB return within seconds.
readonly small_cache_settings="s/^volume_size = .*/volume_size = '32MiB'/; s/^grace_period = .*/grace_period = '10s'/; s/^interval = .*/interval = '2s'/"

run_admin() { "${SERVER:-$tenure}" "$@" --config "$config"; }

# read_status prints the JSON status, healthy or not.
read_status() { run_admin status --json 2>/dev/null || true; }

# list_nodes [ROLE]
list_nodes() { awk -F "'" -v prefix="^${1:-}" '/^name = / && $2 ~ prefix { print $2 }' "$config"; }

# control_nodes STEP NODE... runs a step of scripts/deploy/host.
control_nodes() {
  local node
  for node in "${@:2}"; do
    GOMEMLIMIT=${MEMORY_LIMIT:-1GiB} GOMAXPROCS=${MAX_PROCS:-2} taskset -c "$server_cpus" chrt "$scheduling_policy" 0 prlimit --data="${MEMORY_CAP:-unlimited}" \
      "$repository/scripts/deploy/host" --binary "${SERVER:-$tenure}" --config "$config" --run-dir "$run_directory" "$1" "$node"
    [[ $1 != start ]] || "$after_start" "$node"
  done
}

# format_hosts COUNT
format_hosts() { seq -s, -f "127.19.1.%g" "$1"; }

# start_deployment DIRECTORY SED_SCRIPT FLAG... starts the cluster in DIRECTORY. A new one gets the FLAGs of `tenure init`, and SED_SCRIPT edits its configuration.
start_deployment() {
  local is_new=
  ip link set lo up
  config=$1/tenure.toml data_directory=$1/data run_directory=$work_directory/run cluster_file=$work_directory/cluster.json
  if [[ ! -f $config ]]; then
    is_new=1
    run_admin init --data-dir "$data_directory" --pprof "${@:3}" >/dev/null
    sed -i "$2" "$config"
  fi
  mapfile -t all_nodes < <(list_nodes)
  trap 'stop_deployment; clean_up' EXIT
  control_nodes start "${all_nodes[@]}"
  # Earlier releases create the cluster without this command.
  if [[ -n $is_new ]] && run_admin create --help &>/dev/null; then run_admin create >/dev/null; fi
  control_nodes wait "${all_nodes[@]}"
  describe_deployment
}

stop_deployment() {
  control_nodes kill "${all_nodes[@]}" 2>/dev/null || true
  [[ -z ${cgroup_parent:-} ]] || rmdir "$cgroup_parent/tenure-bench-$$"-* 2>/dev/null || true
  mkdir -p "$results_directory/logs"
  cp "$run_directory"/*.log "$run_directory/events" "$results_directory/logs"
}

# describe_deployment writes the file for `tenure bench --cluster`, with the current PIDs.
describe_deployment() {
  local node
  for node in "${all_nodes[@]}"; do echo "{\"role\": \"${node%-*}\", \"pid\": $(<"$run_directory/$node.pid")}"; done |
    jq -s --rawfile config "$config" 'def find_values(key): [$config | scan("(?m)^\(key) = .(.*).$")[]];
      {processes: ., endpoints: find_values("s3_address"), access_key: find_values("access_key")[0], secret_key: find_values("secret_key")[0]}' >"$cluster_file"
}

# wait_until_settled gives the cluster a minute to become healthy, with even shares of shards that no longer move.
wait_until_settled() {
  local deadline=$((SECONDS + 60))
  control_nodes start "${all_nodes[@]}"
  describe_deployment
  until read_status | jq -e '.healthy and ([.nodes[].metadata | values] | all(.moving_shard_count == 0 and .shard_count > 0))' >/dev/null; do
    ((SECONDS < deadline)) || { echo "the cluster did not settle within 60 s" >&2 && return; }
    sleep 0.5
  done
}

# read_whole_status repeats read_status, for up to 30 s, until it has a map. A saturated backend can delay that.
read_whole_status() {
  local deadline=$((SECONDS + 30))
  until read_status | jq -e 'select(.map_version > 0 and (.shards | length) > 0)' || ((SECONDS > deadline)); do sleep 0.5; done
}

start_observation() {
  read_whole_status >"$work_directory/status.json"
  while sleep 1; do du -sm "$data_directory" 2>/dev/null || true; done >"$work_directory/disk" &
  disk_sampler_pid=$!
}

# finish_observation ends a row's line. A lost lease, a kill and a restart each give a metadata server a new incarnation.
finish_observation() {
  kill "$disk_sampler_pid"
  read_whole_status | jq -j --slurpfile before "$work_directory/status.json" '
    def list_incarnations: [.nodes[].metadata.incarnation | values];
    " lost_leases=\(($before[0] | list_incarnations) - list_incarnations | length) moved_shards=\([.shards[]? | select(.epoch > $before[0].map_version)] | length)"'
  echo " peak_disk_mib=$(cut -f1 "$work_directory/disk" | sort -n | tail -n 1)"
}
