#!/usr/bin/env bash
# Runs distributed MinIO: four nodes with one drive each. See common.sh for the interface.
set -euo pipefail
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

install_package minio-server=2025.01.20.14.49.07
export MINIO_ROOT_USER=$access_key MINIO_ROOT_PASSWORD=$secret_key MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off
# The single-host test mode permits drives on the root file system.
export MINIO_CI_CD=1

endpoints=() drives=()
for index in 0 1 2 3; do
  mkdir -p "drive-$index"
  endpoints+=("127.0.0.1:$((base_port + index))")
  drives+=("http://${endpoints[index]}$PWD/drive-$index")
done
for endpoint in "${endpoints[@]}"; do
  # In a container, MinIO treats a loopback endpoint as local only if _MINIO_SERVER_LOCAL names it.
  _MINIO_SERVER_LOCAL=$endpoint start_process node "$package_directory/bin/minio" server --address "$endpoint" "${drives[@]}"
done
for endpoint in "${endpoints[@]}"; do wait_until fetch_url "http://$endpoint/minio/health/cluster"; done
serve_cluster "MinIO 2025-01-20: 4 nodes, 2 data and 2 parity shards, default durability" "${endpoints[@]}"
