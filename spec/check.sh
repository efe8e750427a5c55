#!/usr/bin/env bash
# Usage: check.sh [quick|full] [catchup|content|copies|corruption|cut|identical|log|map|move|pipeline|plan|prune|publication|quorum|reserve|retention|role|rollback|roster|shard|version|witness]...   (default: quick, all models)
#
# quick checks small bounds in under two minutes; full adds the large bounds.
# Prints one line per case. Exits with 1 if any result differs from the expected
# result. Requires spin and a C compiler. Generated files go to a temporary directory.
set -euo pipefail

model_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
memory_limit_mb=${MEMORY_LIMIT_MB:-18000}
exit_code=0
scope=quick
if [[ ${1:-} == quick || ${1:-} == full ]]; then
	scope=$1
	shift
fi

# Usage: check_case MODEL EXPECTED [MACRO]...
# EXPECTED is "pass", or a substring of the assertion that must be violated.
check_case() {
	local model=$1 expected=$2
	shift 2
	local output violated_assertion state_count result verdict=UNEXPECTED
	# A counterexample is found in less time than the optimizer takes.
	local optimization_flag=-O0
	[[ $expected != pass ]] || optimization_flag=-O1

	cp "$model_directory/$model.pml" "$build_directory"
	output=$(
		cd "$build_directory" &&
			spin "${@/#/-D}" -a "$model.pml" 2>&1 &&
			cc "$optimization_flag" -w -DSAFETY -DMEMLIM="$memory_limit_mb" -o pan pan.c 2>&1 &&
			./pan -E -n -m100000 -w22 2>&1
	) || true
	violated_assertion=$(sed -n 's/^pan:1: assertion violated *\(.*\) (at depth.*/\1/p' <<<"$output")
	state_count=$(awk '/states, stored/ { print $1 }' <<<"$output")

	if [[ -n $violated_assertion ]]; then
		result="counterexample: $violated_assertion"
		if [[ $expected != pass && $violated_assertion == *"$expected"* ]]; then verdict=ok; fi
	elif [[ $output != *"errors: 0"* ]]; then
		result="error: $(head -n 1 <<<"$output")"
	elif grep -qE 'Search not completed|search depth too small|MEMLIM bound|out of memory' <<<"$output"; then
		result="incomplete search"
	else
		result="pass, exhaustive"
		if [[ $expected == pass ]]; then verdict=ok; fi
	fi

	[[ $verdict == ok ]] || exit_code=1
	printf '%-10s %-6s %-68s %10s states  %s\n' "$verdict" "$model" "${*:-default}" "${state_count:-0}" "$result"
}

check_large_case() {
	[[ $scope == quick ]] || check_case "$@"
}

check_catchup() {
	check_case catchup pass
	local mutant
	for mutant in PERMIT_SMALLER PERMIT_LARGER CLAIM_OMITTED SUPERSEDE_EARLY; do
		check_case catchup keeps_acknowledged_value "MUTANT_$mutant"
	done
	check_case catchup pass UPGRADE
	check_case catchup keeps_acknowledged_value UPGRADE MUTANT_OMIT_IF_FINALIZED
}

check_content() {
	check_case content pass
	check_case content part_matches MUTANT_GATEWAY_DECIDES
	check_case content part_matches MUTANT_ANY_PARTS
}

check_copies() {
	check_case copies pass
	check_large_case copies pass MAX_VERSION=9
	check_case copies class_suffices MUTANT_OWNER_ACCEPTS_ANY_VOLUME
	check_case copies keeps_three_copies MUTANT_CONFIRMATION_BEFORE_DEMOTION
	check_case copies keeps_three_copies MUTANT_CONFIRMATION_BEFORE_SETTING
	check_case copies has_all_copies MUTANT_COPY_WITHOUT_SEAL
	check_case copies has_all_copies MUTANT_ADD_A_STALE_COPY
	check_case conversion pass
	check_case conversion row_covers_pointers MUTANT_SCAN_BEFORE_SETTING
	check_case conversion row_covers_pointers MUTANT_REMOVE_ANY_ROW
	check_case conversion has_third_copy MUTANT_COUNT_ENDS_CONVERSION
}

check_corruption() {
	check_case corruption pass
	local mutant
	for mutant in ABSENCE CAUGHT_UP_PEER LAST_COVER; do
		check_case corruption keeps_acknowledged_value "MUTANT_${mutant}_SUFFICES"
	done
	# Both kinds of needless value are removed.
	check_case corruption is_acknowledged PROBE_REMOVAL_OF_FAILED_PUT
	check_case corruption is_deleted PROBE_REMOVAL_OF_DELETED_KEY
}

check_cut() {
	check_case cut pass
	local mutant
	for mutant in NO_HOLD TIMEOUT_UNREPORTED NO_FENCE_CHECK RELEASE_BEFORE_ALL_MARKS; do
		check_case cut cut_has_manifest "MUTANT_$mutant"
	done
	check_case cut has_committed_artifact MUTANT_CONFIRM_UNCOMMITTED
}

check_identical() {
	check_case identical pass
	check_case identical part_bytes==version_bytes MUTANT_ANY_VERSION
	check_case identical part_bytes==version_bytes MUTANT_ANY_PARTS
}

check_log() {
	check_case log pass BATCH_COUNT=3
	check_large_case log pass
	check_large_case log pass BATCH_COUNT=3 FENCE_GET_COUNT=2
	check_case log 'committed<=recorded_end' MUTANT_FENCE_CHECK_BEFORE_PUT BATCH_COUNT=3
	check_case log read_after_successor_commit MUTANT_NO_READ_FENCE_CHECK BATCH_COUNT=3
	check_case log batch_readable MUTANT_NO_TAIL_REPUT BATCH_COUNT=3
	check_case log 'committed<=recorded_end' MUTANT_WALK_FROM_START BATCH_COUNT=3
	check_case log 'read_sequence<=recorded_end' MUTANT_READ_UNCOMMITTED BATCH_COUNT=3
	check_case log 'committed<=recorded_end' MUTANT_REPLAY_START_ABOVE_COMMITTED BATCH_COUNT=3
	check_case log batch_readable MUTANT_DELETE_BEFORE_COMMIT BATCH_COUNT=3
	check_case log 'committed<=recorded_end' MUTANT_LIST_BEFORE_FENCE_RETURNS BATCH_COUNT=3
}

check_map() {
	check_case map pass
	check_large_case map pass MAPS_PER_BALLOT=3
	check_large_case map pass CANDIDATE_COUNT=4
	check_case map chain_valid MUTANT_NO_BALLOT_RECHECK
	check_case map version_unused MUTANT_NO_BALLOT_RECHECK CHECK_VERSIONS_ONLY
	check_case map chain_valid MUTANT_LIST_BEFORE_BALLOT_RETURNS
	check_case map chain_valid MUTANT_CHECK_BEFORE_PROPOSAL_RETURNS
	check_case map chain_valid MUTANT_ADOPT_BY_VERSION_ONLY
	check_case map chain_valid MUTANT_DELETE_BELOW_UNCOMMITTED
	# Properties that R12 and R13 do not provide.
	check_case map commit_in_version_order PROBE_COMMIT_ORDER
	check_case map ancestors_durable PROBE_VERSION_GAP
}

check_pipeline() {
	check_case pipeline pass
	local mutant
	for mutant in WAIT_FOR_PREVIOUS_ANSWER_ONLY CHECK_PREVIOUS_OUTCOME SETTLE_WITHOUT_DECISION COUNT_SURVIVES_HANDOFF; do
		check_case pipeline follows_earlier_writes "MUTANT_$mutant"
	done
}

check_plan() {
	check_case plan pass LAST_VERSION=4
	check_large_case plan pass
	check_case plan records_kept MUTANT_ANY_BASE
	check_case plan records_kept MUTANT_TERM_FORGETS_CHANGES
	check_case plan pointer_valid MUTANT_PLANNER_VERSION
	check_case plan cutoff_has_rule MUTANT_ANY_BUCKET
}

check_prune() {
	check_case prune pass
	local mutant
	for mutant in COMMIT_ON_ANY_BASE PUBLISH_BEFORE_COMMIT PRUNE_EVERY_ROUND FILES_BEFORE_POINTS; do
		check_case prune stored_files "MUTANT_$mutant"
	done
	check_case prune pass RESTORE COORDINATOR_COUNT=1
	check_large_case prune pass RESTORE
	for mutant in PINS_LISTED_FIRST CHECK_BEFORE_PIN; do
		check_case prune stored_files "MUTANT_$mutant" RESTORE COORDINATOR_COUNT=1
	done
	check_case prune pass CLONE
	for mutant in CHECK_BEFORE_CLAIM TRUST_PRUNED_CLAIMS; do
		check_case prune stored_files "MUTANT_$mutant" CLONE
	done
}

check_publication() {
	check_case publication pass
	local mutant
	for mutant in MUTANT_{ROUND_AFTER_PUBLICATION,ROUND_BEFORE_PROPOSAL,PUT_ON_ANY_BOOT} PROBE_ROUND_FAILS; do
		check_case publication successor_has_every_map "$mutant"
	done
}

check_quorum() {
	check_case quorum pass ROLLBACK
	check_case quorum pass REPLACEMENT
	check_case quorum pass OPERATOR
	check_large_case quorum pass BOOT_LIMIT=3 RESTART_LIMIT=2
	check_large_case quorum pass BOOT_LIMIT=2 RESTART_LIMIT=1 ROLLBACK
	check_large_case quorum pass BOOT_LIMIT=2 REPLACEMENT
	check_large_case quorum pass BOOT_LIMIT=2 OPERATOR
	check_large_case quorum pass EXCLUSION_LIMIT=2
	local mutant
	for mutant in NO_BOOT_ID_AGREEMENT CATCH_UP_FROM_ONE_PEER MERGE_BEFORE_ANNOUNCEMENT BOOT_IDS_READ_BEFORE_WRITE \
		EXCLUDED_REPLICA_COUNTS SKIP_UNCOVERED_PEER COVER_WITHOUT_MERGE COVER_FROM_RECOVERING_PEER COVER_BEFORE_PEER_EXCLUDES; do
		check_case quorum get_returned_absent "MUTANT_$mutant"
	done
	check_case quorum get_returned_absent MUTANT_RECORD_ANY_BOOT_ID REPLACEMENT EXCLUSION_LIMIT=0
	check_case quorum get_returned_absent MUTANT_OPERATOR_AFTER_DISK_LOSS OPERATOR
	check_case quorum get_returned_absent MUTANT_COVER_OUTLIVES_EXCLUSION BOOT_LIMIT=2 RESTART_LIMIT=1
	check_large_case quorum get_returned_absent MUTANT_BLANK_DISK_TRUSTS_COVER BOOT_LIMIT=2 REPLACEMENT
	check_large_case quorum get_returned_absent MUTANT_CONFIRM_OWN_RECORD_ONLY BOOT_LIMIT=3 RESTART_LIMIT=2
}

check_move() {
	check_case move pass
	check_large_case move pass LOSS_LIMIT=2
	local mutant
	for mutant in SERVE_BEFORE_IMPORT SOURCE_KEEPS_SERVING IMPORT_BEFORE_SOURCE_STOPS IMPORT_FROM_ONE_SOURCE LAYOUT_READ_BEFORE_WRITE FINISH_AFTER_ONE_IMPORT; do
		check_case move get_returned_absent "MUTANT_$mutant"
	done
	for mutant in IMPORT_WITHOUT_BOOT_ID_AGREEMENT FINISH_WITHOUT_BOOT_ID_AGREEMENT CATCH_UP_IGNORES_LAYOUT; do
		check_large_case move get_returned_absent "MUTANT_$mutant"
	done
}

check_reserve() {
	check_case reserve pass
	local mutant
	for mutant in ANY_TWO_SERVERS CHECK_ONLY_ASKS_RESERVE ONLY_CURRENT_LISTS ONLY_PROTECTED_LISTS; do
		check_case reserve holds_acknowledged_writes "MUTANT_$mutant"
	done
	check_case reserve has_two_records MUTANT_ANSWER_UNPROTECTED
	check_case reserve tolerates_three_silent MUTANT_NO_FALLBACK
	# What the fallback costs, and what holds for an owner that has not used the snapshot's map.
	check_case reserve has_no_new_wait PROBE_START_BESIDE_HALF
	check_case reserve holds_acknowledged_writes PROBE_OWNER_LAGS
	check_case reserve holds_acknowledged_writes PROBE_OWNER_SKIPS_A_MAP
	check_large_case reserve pass PROBE_OWNER_LAGS PROBE_OWNER_SKIPS_A_MAP ONLY_TWO_RECORDS
}

check_role() {
	check_case role pass
	local mutant
	for mutant in ROLE_BY_NAME NO_REVOCATION_ON_UPDATE NO_WAIT_FOR_OWNERS; do
		check_case role was_permitted "MUTANT_$mutant"
	done
}

check_rollback() {
	check_case rollback pass LAST_BOOT_ID=2
	check_large_case rollback pass
	check_large_case rollback pass LAST_BOOT_ID=2 WRONG_OPERATOR
	check_large_case rollback pass LAST_BOOT_ID=2 WITNESS_COUNT=4
	local mutant
	for mutant in EXEMPT_UNTIL_RECORDED COMMIT_AWAITS_MINORITY CHECK_AWAITS_MINORITY MEMBER_CONFIRMS_ANY_BOOT WAIVER_OUTLIVES_BOOT \
		RECORDS_READ_BEFORE_BOOT NO_CALL_AFTER_RECORDS; do
		check_case rollback holds_acknowledged_writes "MUTANT_$mutant" LAST_BOOT_ID=2
	done
	check_case rollback obeys_every_answer MUTANT_WAIVER_OVERRIDES_ANSWER WRONG_OPERATOR LAST_BOOT_ID=2
	check_case rollback pass ABSENT_COUNT=2 LAST_BOOT_ID=2 SERVER_COUNT=1
	check_large_case rollback pass ABSENT_COUNT=2 LAST_BOOT_ID=2
	check_large_case rollback pass ABSENT_COUNT=1 LAST_BOOT_ID=2
	for mutant in COMMIT_COUNTS_ABSENT CHECK_COUNTS_ABSENT CHECK_OMITS_REGISTERED REGISTRATION_UNRECORDED; do
		check_case rollback holds_acknowledged_writes "MUTANT_$mutant" ABSENT_COUNT=2 LAST_BOOT_ID=2 SERVER_COUNT=1
	done
	# Faults that R32 does not cover.
	for mutant in COMMIT_TIMEOUT SILENT_WITNESSES_SHARE_A_HOST WITNESS_ROLLED_BACK; do
		check_case rollback holds_acknowledged_writes "PROBE_$mutant" LAST_BOOT_ID=2
	done
}

check_roster() {
	check_case roster pass
	local mutant
	for mutant in MUTANT_{SETTLE_AT_ONCE,SHORT_LIFETIME,ENTRIES_BEFORE_UPTIME,LAST_LIST_WINS,ANY_EXIT_COUNTS} PROBE_LONG_SILENCE; do
		check_case roster finds_node "$mutant"
	done
}

check_shard() {
	check_case shard pass BATCH_COUNT=3
	check_large_case shard pass
	check_case shard pass OWNER_COUNT=3 BATCH_COUNT=2 RUN_COUNT=2
	check_large_case shard pass OWNER_COUNT=3 BATCH_COUNT=3 RUN_COUNT=2
	check_case shard acknowledged_preserved MUTANT_REPLAY_START_AT_FLUSH_END
	check_case shard batches_readable MUTANT_TRUNCATE_BY_UNCOMMITTED_CHECKPOINT
	check_case shard acknowledged_preserved MUTANT_REPORT_OPEN_BEFORE_COMMIT BATCH_COUNT=2
	check_case shard acknowledged_preserved MUTANT_INHERIT_NOTHING BATCH_COUNT=2
	check_case shard batches_readable MUTANT_RETIRE_BEFORE_FLUSH BATCH_COUNT=2
	check_case shard acknowledged_preserved MUTANT_SOURCE_WITHOUT_CHECKPOINT OWNER_COUNT=3 BATCH_COUNT=2 RUN_COUNT=2
	check_case shard acknowledged_preserved MUTANT_DECIDE_DURING_RELEASE BATCH_COUNT=3
	check_case shard acknowledged_preserved MUTANT_STALE_RELEASE_REPORT OWNER_COUNT=3 BATCH_COUNT=2
	check_case shard runs_readable MUTANT_COLLECT_BEFORE_FIRST_COMMIT BATCH_COUNT=3
	check_case shard runs_readable MUTANT_COLLECT_HIGHER_EPOCH BATCH_COUNT=3
	check_case shard runs_readable MUTANT_IGNORE_COMMITTED_CHECKPOINT BATCH_COUNT=3
	check_case shard runs_readable MUTANT_REFERENCES_BEFORE_LIST BATCH_COUNT=3
}

check_retention() {
	check_case retention pass
	check_large_case retention pass MAX_TIME=4 WRITE_COUNT=5
	check_case retention pointer_valid MUTANT_FIRST_TIME_AS_MAXIMUM
	check_case retention pointer_valid MUTANT_PRUNE_BY_PUBLISHED_CUTOFF
	check_case retention pointer_valid MUTANT_CUTOFF_COVERS_PARTS
	check_case retention pointer_valid MUTANT_REPORT_WITH_OLDER_MAP
	check_case retention pointer_valid MUTANT_CONFIRMATION_OUTLIVES_CONDEMNATION
	check_case retention pointer_valid MUTANT_SUCCESSOR_BEFORE_CONDEMNATION
	check_case retention no_return MUTANT_SUCCESSOR_WITH_OLDER_MAP
	check_case retention no_return MUTANT_REFRESH_AFTER_CUTOFF
	check_case retention absence_observable MUTANT_CUTOFF_AFTER_ENTRY
}

check_version() {
	check_case version pass
	check_large_case version pass RESTART_LIMIT=12
	local mutant
	for mutant in ACCEPT_ANY_FRAME VERSION_ONLY_FROM_CONTROLLER RECEIVER_KEEPS_VERSION RECORD_AFTER_USE OPEN_ANY_FORMAT MIGRATE_BEFORE_RAISE; do
		check_case version format_known "MUTANT_$mutant"
	done
	check_case version can_go_back MUTANT_RAISE_AT_OPEN
	check_case version can_go_back MUTANT_START_AT_MAX_VERSION
	check_case version migration_complete MUTANT_MIGRATION_NOT_RECORDED
}

check_witness() {
	check_case witness pass
	check_case witness pass BATCH_COUNT=1 LIST_LENGTH=3 REQUIRED_COUNT=2 SEAL_COUNT=2
	check_case witness pass BATCH_COUNT=1 LIST_LENGTH=3 REQUIRED_COUNT=3 WIPE
	check_large_case witness pass LIST_LENGTH=3 REQUIRED_COUNT=2
	check_large_case witness pass LIST_LENGTH=3 REQUIRED_COUNT=3 WIPE SEAL_COUNT=2
	local mutant
	for mutant in FENCE_GET_BEFORE_PROTECTION COPY_ONLY_DIGESTS NEVER_READ_COPIES COPY_BEFORE_LIST; do
		check_case witness 'acknowledged<=sealed_end' "MUTANT_$mutant" BATCH_COUNT=1
	done
	for mutant in PROTECT_WITHOUT_PREFIX HEADER_OMITS_FORMER_LIST GAPS_STAY; do
		check_case witness 'acknowledged<=sealed_end' "MUTANT_$mutant"
	done
	check_case witness is_serving MUTANT_NO_SECOND_CHECK BATCH_COUNT=1
	check_case witness 'acknowledged<=sealed_end' MUTANT_ONE_OF_EACH_QUORUM_SUFFICES BATCH_COUNT=1 LIST_LENGTH=3 REQUIRED_COUNT=3 WIPE
	# A fault that R35 does not cover: one of two copies is damaged, and the host of the other is down.
	check_case witness 'acknowledged<=sealed_end' BATCH_COUNT=1 LIST_LENGTH=3 REQUIRED_COUNT=2 WIPE
	check_case witness dependent_batches MUTANT_COPY_BEFORE_DEPENDENCY
	# The successor serves an acknowledged batch that the backend had lost.
	check_case witness restored_batches PROBE_SURVIVAL BATCH_COUNT=1
}

(($# > 0)) || set -- catchup content copies corruption cut identical log map move pipeline plan prune publication quorum reserve retention role rollback roster shard version witness
for model in "$@"; do
	case $model in
	catchup | content | copies | corruption | cut | identical | log | map | move | pipeline | plan | prune | publication | quorum | reserve | retention | role | rollback | roster | shard | version | witness) "check_$model" ;;
	*)
		echo "unknown model '$model': expected catchup, content, copies, corruption, cut, identical, log, map, move, pipeline, plan, prune, publication, quorum, reserve, retention, role, rollback, roster, shard, version or witness" >&2
		exit 2
		;;
	esac
done
exit "$exit_code"
