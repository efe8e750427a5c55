# shellcheck shell=bash
# The cluster of scripts/bench-overload, whose processes can be restricted and restarted. Source bench.sh first.

readonly quota_period_microseconds=20000
cgroup_parent=${CGROUP_PARENT:-/sys/fs/cgroup/cpu$(awk -F: '$2 ~ /(^|,)cpu(,|$)/ { print $3 }' /proc/self/cgroup)}
has_quota=

run_admin() { "${SERVER:-$tenure}" "$@" --config "$config"; }

# read_status prints the JSON status, healthy or not.
read_status() { run_admin status --json 2>/dev/null || true; }

# list_nodes [ROLE]
list_nodes() { awk -F "'" -v prefix="^${1:-}" '/^name = / && $2 ~ prefix { print $2 }' "$config"; }

# control_nodes STEP NODE... runs a step of scripts/deploy/host.
control_nodes() {
  local node
  for node in "${@:2}"; do
    GOMEMLIMIT=${MEMORY_LIMIT:-1GiB} GOMAXPROCS=${MAX_PROCS:-2} taskset -c "$server_cpus" chrt --batch 0 prlimit --data="${MEMORY_CAP:-unlimited}" \
      "$repository/scripts/deploy/host" --binary "${SERVER:-$tenure}" --config "$config" --run-dir "$run_directory" "$1" "$node"
    if [[ $1 == start && -n $has_quota && $node == "$bottleneck_role"-* ]]; then restrict_node "$node"; fi
  done
}

# restrict_node NODE moves the process to a cgroup of its own, of version 1 or 2.
restrict_node() {
  local cgroup=$cgroup_parent/tenure-bench-$$-$1 quota_percent=${limit%\%}
  local quota=$((quota_period_microseconds * quota_percent / 100)) period=$quota_period_microseconds
  # The kernel's smallest quota is 1 ms.
  ((quota >= 1000)) || quota=1000 period=$((100000 / quota_percent))
  mkdir -p "$cgroup"
  if [[ -e $cgroup/cpu.max ]]; then
    echo "$quota $period" >"$cgroup/cpu.max"
  else
    echo "$period" >"$cgroup/cpu.cfs_period_us"
    echo "$quota" >"$cgroup/cpu.cfs_quota_us"
  fi
  cat "$run_directory/$1.pid" >"$cgroup/cgroup.procs"
}

# limit_bandwidth gives the traffic to each node of the role a queue of its own, on the loopback device of this network namespace.
limit_bandwidth() {
  local address class=0
  # Each connection may queue two packets, so those of the default 64 KiB would add hundreds of milliseconds.
  ip link set lo mtu 4096 gso_max_size 8192
  tc qdisc add dev lo root handle 1: htb
  for address in $(awk -F "'" -v prefix="^$bottleneck_role-" '/^name = / { name = $2 } /^address = / && name ~ prefix { print $2 }' "$config"); do
    tc class add dev lo parent 1: classid "1:$((++class))" htb rate "$limit" burst 32k cburst 32k quantum 8192
    tc filter add dev lo parent 1: protocol ip u32 match ip dst "${address%:*}" match ip dport "${address#*:}" 0xffff flowid "1:$class"
  done
}

restrict_bottleneck() {
  local node
  [[ $limit == *% ]] || { limit_bandwidth && return; }
  has_quota=1
  for node in $(list_nodes "$bottleneck_role"); do restrict_node "$node"; done
}

# format_hosts COUNT
format_hosts() { seq -s, -f "127.19.1.%g" "$1"; }

start_deployment() {
  [[ $limit != *% || -w $cgroup_parent ]] || { echo "CGROUP_PARENT $cgroup_parent must be a writable cgroup with the cpu controller" >&2 && exit 2; }
  ip link set lo up
  config=$work_directory/tenure.toml run_directory=$work_directory/run
  cluster_file=$work_directory/cluster.json flood_cluster_file=$work_directory/flood.json
  run_admin init --hosts "$(format_hosts 3)" --gateway-hosts "$(format_hosts "${GATEWAY_COUNT:-2}")" --metadata-hosts "$(format_hosts "${OWNER_COUNT:-3}")" \
    --data-dir "$work_directory/data" --shard-count 32 --pprof >/dev/null
  sed -i "s/^volume_size = .*/volume_size = '32MiB'/; s/^grace_period = .*/grace_period = '10s'/; s/^interval = .*/interval = '2s'/
    s/^index_cache_size = .*/index_cache_size = '${INDEX_CACHE_SIZE:-8MiB}'/" "$config"
  mapfile -t all_nodes < <(list_nodes)
  trap 'stop_deployment; clean_up' EXIT
  control_nodes start "${all_nodes[@]}"
  # Earlier releases create the cluster without this command.
  if run_admin create --help &>/dev/null; then run_admin create >/dev/null; fi
  control_nodes wait "${all_nodes[@]}"
  run_admin key create --write '*' --json >"$work_directory/flood-key.json"
  describe_deployment
}

stop_deployment() {
  control_nodes kill "${all_nodes[@]}" 2>/dev/null || true
  rmdir "$cgroup_parent/tenure-bench-$$"-* 2>/dev/null || true
  mkdir -p "$results_directory/logs"
  cp "$run_directory"/*.log "$run_directory/events" "$results_directory/logs"
}

# describe_deployment writes the files for `tenure bench --cluster`, with the current PIDs.
describe_deployment() {
  local node
  for node in "${all_nodes[@]}"; do echo "{\"role\": \"${node%-*}\", \"pid\": $(<"$run_directory/$node.pid")}"; done |
    jq -s --rawfile config "$config" 'def find_values(key): [$config | scan("(?m)^\(key) = .(.*).$")[]];
      {processes: ., endpoints: find_values("s3_address"), access_key: find_values("access_key")[0], secret_key: find_values("secret_key")[0]}' >"$cluster_file"
  jq -s add "$cluster_file" "$work_directory/flood-key.json" >"$flood_cluster_file"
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
  while sleep 1; do du -sm "$work_directory/data" 2>/dev/null || true; done >"$work_directory/disk" &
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
