/*
 * The check of a boot that is still catching up: R32 of docs/protocols/history.md.
 * The implementation is internal/backend/replication/catchup.go and internal/backend/backendrpc/lineage.go.
 *
 * Replicas 0 and 1 have acknowledged a value, a client has the observation of that quorum, and all three have restarted.
 * Each restarts again at any time, on its disk or on one with or without the value. The value's group is merged last, and the others serve earlier.
 * An observation of two caught-up boots refuses the same disks as the first, so the model does not tell those two apart.
 * With UPGRADE, the value precedes cluster version 13, before which no observation is provisional. Replica 0 then keeps its disk.
 */

#define REPLICA_COUNT 3

/* Disks. has_lineage means that the stored lineage includes the observation. */
bool has_value[REPLICA_COUNT], has_lineage[REPLICA_COUNT];

/* Boots. offers_lineage is has_lineage for the pending lineage. is_merging lasts until the boot of a source changes. */
bool has_offer[REPLICA_COUNT], offers_lineage[REPLICA_COUNT], is_merging[REPLICA_COUNT], is_serving[REPLICA_COUNT], is_caught_up[REPLICA_COUNT];

/* The client. */
bool is_verified[REPLICA_COUNT], has_observation = true;

#define is_in_any(flags) (flags[0] || flags[1] || flags[2])
#define peer ((_pid + 1) % REPLICA_COUNT)

/* While omits_source is set, a catch-up takes the value of replica 0 for corrupt, and merges only the other two. */
bool omits_source[REPLICA_COUNT];
#define is_in_sources(flags) (flags[0] && !omits_source[_pid] || flags[1] || flags[2])
#ifdef MUTANT_CLAIM_OMITTED
#define merges_lineage is_in_any(has_lineage)
#else
#define merges_lineage is_in_sources(has_lineage)
#endif

#ifdef UPGRADE
/* permits_omission is Membership.PermitsOmission. A disk without the value is older than the finalization. */
bool is_finalized, permits_omission[REPLICA_COUNT];
#ifdef MUTANT_OMIT_IF_FINALIZED
#define can_omit is_finalized
#else
#define can_omit permits_omission[_pid]
#endif
#else
#define can_omit true
#endif

#ifdef MUTANT_PERMIT_SMALLER
#define has_changed (has_offer[_pid] && !offers_lineage[_pid] && merges_lineage)
#elif defined(MUTANT_PERMIT_LARGER)
#define has_changed (has_offer[_pid] && offers_lineage[_pid] && !merges_lineage)
#else
#define has_changed (has_offer[_pid] && offers_lineage[_pid] != merges_lineage)
#endif

inline take_boot() {
	has_offer[_pid] = false; offers_lineage[_pid] = false; is_serving[_pid] = false; is_caught_up[_pid] = false; is_verified[_pid] = false;
	is_merging[0] = false; is_merging[1] = false; is_merging[2] = false
}

bool is_initialized;

active [REPLICA_COUNT] proctype run_replica() {
	bool keeps_acknowledged_value = true;
	if
	:: d_step { !is_initialized -> has_value[0] = true; has_value[1] = true; has_lineage[0] = true; has_lineage[1] = true; is_initialized = true }
	:: is_initialized
	fi;
	do
	:: d_step { take_boot() }
	:: d_step { _pid != 0 && !is_caught_up[_pid] && can_omit -> omits_source[_pid] = !omits_source[_pid]; is_merging[_pid] = false }
	:: d_step { has_value[_pid] = true; has_lineage[_pid] = true; take_boot() }
#ifdef UPGRADE
	:: d_step { _pid != 0 -> has_value[_pid] = false; has_lineage[_pid] = false; permits_omission[_pid] = false; omits_source[_pid] = false; take_boot() }
	:: is_finalized = true
	:: d_step { is_finalized && is_caught_up[_pid] -> permits_omission[_pid] = true }
	:: d_step { !is_finalized && is_verified[_pid] && is_verified[peer] -> has_observation = false }
#else
	:: d_step { has_value[_pid] = false; has_lineage[_pid] = false; take_boot() }
#endif
	:: d_step { !is_caught_up[_pid] && has_changed -> take_boot() }
	:: d_step { !is_caught_up[_pid] && !has_changed -> has_offer[_pid] = true; offers_lineage[_pid] = merges_lineage; is_merging[_pid] = true }
	:: d_step { is_merging[_pid] && !is_serving[_pid] -> has_value[_pid] = is_in_sources(has_value); is_serving[_pid] = true }
	:: d_step { is_merging[_pid] && is_serving[_pid] -> has_lineage[_pid] = has_lineage[_pid] || offers_lineage[_pid]; is_caught_up[_pid] = true }
	:: d_step { has_offer[_pid] && (offers_lineage[_pid] || !has_observation) -> is_verified[_pid] = true }
#ifdef MUTANT_SUPERSEDE_EARLY
	/* Every later lineage includes one of these two boots. */
	:: d_step { is_verified[_pid] && is_verified[peer] && !is_caught_up[_pid] -> has_observation = false }
#endif
	:: d_step {
		is_verified[_pid] && is_serving[_pid] && is_verified[peer] && is_serving[peer] ->
		keeps_acknowledged_value = has_value[_pid] || has_value[peer];
		assert(keeps_acknowledged_value)
	}
	od
}
