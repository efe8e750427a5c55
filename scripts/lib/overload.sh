# shellcheck shell=bash
# The limits of scripts/bench-overload. Source deployment.sh first.

readonly quota_period_microseconds=20000
cgroup_parent=${CGROUP_PARENT:-/sys/fs/cgroup/cpu$(awk -F: '$2 ~ /(^|,)cpu(,|$)/ { print $3 }' /proc/self/cgroup)}

# restrict_node NODE moves a process of the bottleneck to a cgroup of its own, of version 1 or 2.
restrict_node() {
  [[ $1 == "$bottleneck_role"-* ]] || return 0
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
  after_start=restrict_node
  for node in $(list_nodes "$bottleneck_role"); do restrict_node "$node"; done
}
