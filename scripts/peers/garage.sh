#!/usr/bin/env bash
# Runs Garage: three nodes with two copies, which syncs its data and metadata unless HAS_SYNCS=false. See common.sh for the interface.
set -euo pipefail
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

install_package garage=2.2.0
has_syncs=${HAS_SYNCS:-true}
garage=$package_directory/bin/garage
rpc_secret=$(od -An -N32 -tx1 /dev/urandom | tr -d ' \n')
# Garage accepts only keys of this form.
access_key=GK${rpc_secret:0:24} secret_key=$secret_key$secret_key

# run_command SERVER_NUMBER ARGUMENT...
run_command() { "$garage" --config "node-$1.toml" "${@:2}" 2>>logs/setup.log; }

endpoints=()
for index in 0 1 2; do
  endpoints+=("127.0.0.1:$((base_port + index))")
  cat >"node-$index.toml" <<TOML
metadata_dir = "$PWD/metadata-$index"
data_dir = "$PWD/data-$index"
db_engine = "lmdb"
replication_factor = 2
metadata_fsync = $has_syncs
data_fsync = $has_syncs
compression_level = "none"
rpc_bind_addr = "127.0.0.1:$((base_port + 10 + index))"
rpc_public_addr = "127.0.0.1:$((base_port + 10 + index))"
rpc_secret = "$rpc_secret"

[s3_api]
s3_region = "us-east-1"
api_bind_addr = "${endpoints[index]}"
TOML
  # The default level logs each request.
  RUST_LOG=warn start_process node "$garage" --config "node-$index.toml" server
done
for index in 0 1 2; do
  wait_until run_command "$index" status
  node_address=$(run_command "$index" node id --quiet)
  ((index == 0)) || run_command 0 node connect "$node_address" >>logs/setup.log
  wait_until run_command 0 layout assign --zone "zone-$index" --capacity 1T "${node_address%@*}"
done
{
  run_command 0 layout apply --version 1
  wait_until run_command 0 key import --yes "$access_key" "$secret_key"
  run_command 0 key allow --create-bucket "$access_key"
} >>logs/setup.log
for index in 1 2; do wait_until run_command "$index" key info "$access_key"; done
serve_cluster "Garage 2.2.0: 3 nodes, 2 copies, LMDB, metadata_fsync and data_fsync $has_syncs" "${endpoints[@]}"
