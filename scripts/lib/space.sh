# shellcheck shell=bash
# Configuration and metrics for scripts/soak, scripts/steady and scripts/collection-cost. Source bench.sh first.

# start_configured_cluster SED_SCRIPT starts `tenure up` with its configuration edited by SED_SCRIPT.
start_configured_cluster() {
  start_cluster tenure
  suspend_cluster
  edit_configuration "$1"
  start_cluster tenure
}

# suspend_cluster stops the cluster and keeps its data.
suspend_cluster() {
  kill "$cluster_pid"
  wait "$cluster_pid" || true
  cluster_pid=
}

edit_configuration() { sed -i "$1" "$work_directory/cluster/tenure.toml"; }

# read_metrics prints every node's metrics, each line prefixed by the node's role.
read_metrics() {
  local role address
  jq -r '.processes[] | "\(.role) \(.monitoring_address)"' "$cluster_file" | while read -r role address; do
    curl -fsS --noproxy '*' "http://$address/metrics" | sed "s/^/$role /"
  done
}

# sum_metric ROLE METRIC sums a metric without labels over the output of read_metrics on stdin.
sum_metric() { awk -v role="$1" -v metric="$2" '$1 == role && $2 == metric { sum += $3 } END { printf "%.0f\n", sum }'; }

# sum_columns COLUMNS prints one line of CSV from the output of read_metrics on stdin: the time, and a sum
# for each line of COLUMNS, which holds a column name, a role, a metric and a divisor.
sum_columns() {
  local metrics role metric divisor row=$SECONDS
  metrics=$(cat)
  while read -r _ role metric divisor; do
    row+=,$(($(sum_metric "$role" "$metric" <<<"$metrics") / divisor))
  done <<<"$1"
  echo "$row"
}

# print_maximums CSV_FILE prints each column's maximum in each sixth of the run.
print_maximums() {
  jq -Rrn --argjson duration "$duration" '
    (input | split(",")) as $names
    | [inputs | split(",") | map(tonumber)]
    | group_by([.[0] * 6 / $duration | floor, 5] | min)
    | [$names] + map(transpose | map(max)) | transpose[] | @tsv' "$1" | expand -t 22,32,42,52,62,72
}
