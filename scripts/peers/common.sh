# shellcheck shell=bash
# Shared by the peer scripts, each of which is called as: PEER.sh DIRECTORY
#
# A peer script behaves like `tenure up`: it starts a cluster on loopback, writes
# DIRECTORY/cluster.json when the cluster is ready, and stops it on SIGINT or SIGTERM.
# BASE_PORT (default 9000) is the first of 100 ports. PEER_TOOLS (default .tools/peers)
# is where micromamba installs the packages from conda-forge.

if (($# != 1)); then
  echo "usage: $0 DIRECTORY" >&2
  exit 2
fi
tools_directory=$(realpath -m "${PEER_TOOLS:-$(dirname "${BASH_SOURCE[0]}")/../../.tools/peers}")
base_port=${BASE_PORT:-9000}
access_key=benchmark
secret_key=$(od -An -N16 -tx1 /dev/urandom | tr -d ' \n')
pids=()
process_entries=()
export AWS_EC2_METADATA_DISABLED=true
umask 077
mkdir -p "$1/logs"
cd "$1" || exit

stop_cluster() {
  rm -f cluster.json
  # Benchmark data needs no orderly shutdown.
  ((${#pids[@]} == 0)) || kill -KILL "${pids[@]}" 2>/dev/null || true
  wait 2>/dev/null
}
trap stop_cluster EXIT
trap 'exit 0' INT TERM

# install_package NAME=VERSION sets package_directory.
install_package() {
  package_directory=$tools_directory/${1/=/-}
  [[ -d $package_directory/conda-meta ]] || micromamba create -y -q -p "$package_directory" -c conda-forge "$1" >&2
}

# start_process ROLE COMMAND...
start_process() {
  HOME=$PWD "${@:2}" </dev/null >"logs/$1-${#pids[@]}.log" 2>&1 &
  pids+=($!)
  process_entries+=("{\"role\": \"$1\", \"pid\": $!}")
}

# wait_until COMMAND... repeats COMMAND until it succeeds.
wait_until() {
  local deadline=$((SECONDS + 90))
  until "$@" >/dev/null 2>&1; do
    if ((SECONDS > deadline)); then
      echo "timeout after 90 s waiting for: $*; see $PWD/logs" >&2
      return 1
    fi
    sleep 0.2
  done
}

fetch_url() { curl --silent --fail --noproxy '*' --max-time 2 "$1"; }

# serve_cluster DESCRIPTION ENDPOINT... publishes cluster.json and waits for a signal.
serve_cluster() {
  local endpoints IFS=,
  endpoints=$(printf '"%s",' "${@:2}")
  cat >cluster.json.new <<JSON
{"description": "$1", "endpoints": [${endpoints%,}], "access_key": "$access_key", "secret_key": "$secret_key", "processes": [${process_entries[*]}]}
JSON
  mv cluster.json.new cluster.json
  wait
}
