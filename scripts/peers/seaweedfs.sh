#!/usr/bin/env bash
# Runs SeaweedFS: one master, three volume servers, one filer and two S3 gateways, with two
# copies of each body. See common.sh for the interface.
#
# This is its fastest configuration, and it syncs nothing. SYNC=1 sets the synchronous-update
# attribute on the data directories, since S3 PUT in 4.18 ignores `fs.configure -fsync`.
set -euo pipefail
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

install_package seaweedfs=4.18
weed=$package_directory/bin/weed
# These runtime settings raise its create rate on a machine with many cores.
export GOGC=400 GOMAXPROCS=8
# An address has the form HOST:HTTP_PORT.GRPC_PORT.
master_port=$((base_port + 10)) filer_port=$((base_port + 11))
master=127.0.0.1:$master_port.$((master_port + 50))
filer=127.0.0.1:$filer_port.$((filer_port + 50))

# start_weed ROLE PORT ARGUMENT...
start_weed() { start_process "$1" "$weed" "$1" -ip.bind=127.0.0.1 -port="$2" -port.grpc=$(($2 + 50)) "${@:3}"; }

check_volume_servers() { [[ $(fetch_url "http://127.0.0.1:$master_port/dir/status" | grep -o '"Url"' | wc -l) == 3 ]]; }

mkdir -p master filer volume-{0,1,2}
durability="no fsync"
if [[ ${SYNC:-0} == 1 ]]; then
  chattr +S filer volume-*
  durability="synchronous files"
fi
start_weed master "$master_port" -ip=127.0.0.1 -mdir=master -peers=none -defaultReplication=001 -telemetry=false
wait_until fetch_url "http://127.0.0.1:$master_port/cluster/status"
for index in 0 1 2; do
  start_weed volume $((base_port + 20 + index)) -ip=127.0.0.1 -dir="volume-$index" -master="$master" -max=32
done
wait_until check_volume_servers
start_weed filer "$filer_port" -ip=127.0.0.1 -master="$master" -defaultStoreDir=filer -localSocket=filer.sock
wait_until fetch_url "http://127.0.0.1:$filer_port/"

cat >s3.json <<JSON
{"identities": [{"name": "benchmark", "actions": ["Admin", "Read", "Write", "List"], "credentials": [{"accessKey": "$access_key", "secretKey": "$secret_key"}]}]}
JSON
endpoints=()
for index in 0 1; do
  endpoints+=("127.0.0.1:$((base_port + index))")
  start_weed s3 $((base_port + index)) -port.iceberg=0 -filer="$filer" -config=s3.json -localSocket="s3-$index.sock"
done
for endpoint in "${endpoints[@]}"; do wait_until fetch_url "http://$endpoint/status"; done
# A PUT in the first 13 s after the start stalls or fails.
sleep 15
serve_cluster "SeaweedFS 4.18: 2 copies of data, 1 of metadata, $durability" "${endpoints[@]}"
