# shellcheck shell=bash
# Cluster control and measurement for the benchmark scripts.

repository=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../..")
core_count=$(nproc)
load_core_count=$((core_count >= 4 ? core_count / 4 : 1))
server_cpus=${SERVER_CPUS:-0-$((core_count > 1 ? core_count - load_core_count - 1 : 0))}
load_cpus=${LOAD_CPUS:-$((core_count - load_core_count))-$((core_count - 1))}
results_directory=${RESULTS:-$repository/bench-results}
duration=${DURATION:-10}
warmup=${WARMUP:-2}
tenure=${TENURE:-$repository/bin/tenure}
cluster_pid=
work_directory=

# prepare_run builds the binary unless TENURE names one, and arranges the cleanup.
prepare_run() {
  [[ -n ${TENURE:-} ]] || make -s -C "$repository" build >&2
  mkdir -p "$results_directory"
  work_directory=$(mktemp -d "${WORK_PARENT:-/var/tmp}/tenure-bench.XXXXXX")
  cluster_file=$work_directory/cluster/cluster.json
  trap clean_up EXIT
  trap 'exit 130' INT TERM
}

clean_up() {
  local job_pids
  stop_cluster
  mapfile -t job_pids < <(jobs -p)
  ((${#job_pids[@]} == 0)) || kill "${job_pids[@]}" 2>/dev/null || true
  rm -rf "$work_directory"
}

# scale_rate RATE converts a rate for 32 cores to this machine.
scale_rate() { echo $(($1 * core_count / 32)); }

# start_cluster STORE starts tenure or a peer from scripts/peers on the server CPUs.
start_cluster() {
  local directory=$work_directory/cluster command up_flags
  read -ra up_flags <<<"${UP_FLAGS:-}"
  command=("$repository/scripts/peers/$1.sh" "$directory")
  if [[ $1 == tenure ]]; then
    command=("${SERVER:-$tenure}" up --dir "$directory" --backend "${BACKEND:-ordered}" --base-port "${BASE_PORT:-9000}" "${up_flags[@]}")
  fi
  taskset -c "$server_cpus" "${command[@]}" >"$work_directory/cluster.log" 2>&1 &
  cluster_pid=$!
  until [[ -f $cluster_file ]]; do
    if ! kill -0 "$cluster_pid" 2>/dev/null; then
      echo "$1 exited before it was ready:" >&2
      tail -n 20 "$work_directory/cluster.log" >&2
      exit 1
    fi
    sleep 0.1
  done
}

# shut_down_cluster keeps the data.
shut_down_cluster() {
  [[ -n $cluster_pid ]] || return 0
  kill "$cluster_pid" 2>/dev/null || true
  wait "$cluster_pid" || true
  cluster_pid=
}

# stop_cluster keeps the logs and deletes the data.
stop_cluster() {
  [[ -n $cluster_pid ]] || return 0
  shut_down_cluster
  rm -rf "$results_directory/logs"
  cp -r "$work_directory/cluster/logs" "$results_directory/logs" 2>/dev/null || true
  rm -rf "$work_directory/cluster"
}

# run_bench NAME FLAG... writes the report NAME.json. Its text goes to stderr.
run_bench() {
  rm -f "$results_directory/$1.json"
  taskset -c "$load_cpus" "$tenure" bench --cluster "$cluster_file" --output "$results_directory/$1.json" "${@:2}" >&2
}

# get_figure NAME FIGURE prints one figure of the report NAME.json, or nothing if it has none.
get_figure() { jq -r --arg figure "$2" '.summary[$figure] // empty' "$results_directory/$1.json"; }

# sum_metric ROLE NAME prints the sum of a metric over the processes of a role, or nothing if none has it.
sum_metric() {
  jq -r --arg role "$1" '.processes[] | select(.role == $role and .monitoring_address) | "http://\(.monitoring_address)/metrics"' "$cluster_file" |
    xargs --no-run-if-empty curl --silent --fail | awk -v name="$2" '$1 == name { sum += $2 } END { print sum }'
}

# calculate EXPRESSION prints the value of a jq expression, rounded to three decimals.
calculate() { jq -n "($1) * 1000 | round / 1000"; }

# measure_disk [ROUND_COUNT] prints the synced write bandwidth in MiB/s of eight files on the cluster's disk,
# for each round of 2 GiB. A virtual disk can be much faster in its first rounds.
measure_disk() {
  local source=$work_directory/random start_time round index pids
  head -c 256M /dev/urandom >"$source"
  sync "$source"
  for round in $(seq "${1:-1}"); do
    start_time=$(date +%s.%N) pids=()
    for index in {1..8}; do
      taskset -c "$server_cpus" dd if="$source" of="$source-$round-$index" bs=1M oflag=direct,dsync status=none &
      pids+=($!)
    done
    wait "${pids[@]}"
    calculate "8 * 256 / ($(date +%s.%N) - $start_time) | round"
  done
  rm "$source"*
}
