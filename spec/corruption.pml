/*
 * The removal of a corrupt backend value: R2 of docs/protocols/backend.md.
 * The implementation is internal/backend/replication/corruption.go.
 *
 * One key is stored on the holder, and perhaps on its peer. The third replica lacks it, and is omitted.
 * The holder restarts up to boot LAST_BOOT, and its value becomes corrupt at any time. It misses a delete, as a snapshot does.
 * The peer restarts at any time, on its disk or on any earlier state of it, and an operator may exclude a stopped holder.
 * A removal leaves the holder's lineage unchanged, so no check of R32 would notice the loss of an acknowledged value.
 */

#ifndef LAST_BOOT
#define LAST_BOOT 4
#endif

/* Holder. key_boot is the boot that has stored the key, or 0. */
byte boot = 1, key_boot;
bool is_running = true, is_corrupt;

/* The peer's disk. Its lineage holds all commits of the holder's boots through merged_boot, and the cover of covered_boot. */
bool has_value;
byte merged_boot, covered_boot;
bool snapshot_has_value;
byte snapshot_merged_boot, snapshot_covered_boot;

/* The peer's memory. heard_boot is the holder's run that it has heard, and that no operator has excluded. */
bool is_caught_up = true;
byte heard_boot;

bool is_acknowledged, is_deleted;

#ifdef MUTANT_ABSENCE_SUFFICES
#define has_proof true
#elif defined(MUTANT_CAUGHT_UP_PEER_SUFFICES)
#define has_proof is_caught_up
#elif defined(MUTANT_LAST_COVER_SUFFICES)
#define has_proof (merged_boot >= boot - 1 || covered_boot == boot - 1)
#else
#define has_proof (merged_boot >= boot - 1 || covered_boot == boot - 1 && merged_boot >= boot - 2)
#endif

active proctype run_replicas() {
	bool keeps_acknowledged_value = true;
	do
	:: d_step { is_running && key_boot == 0 -> key_boot = boot }
	:: d_step { is_running && key_boot == boot && is_caught_up && !is_corrupt && !is_deleted -> has_value = true; is_acknowledged = true }
	:: d_step { is_acknowledged -> is_deleted = true; has_value = false }
	:: d_step { key_boot != 0 -> is_corrupt = true }
	:: d_step { is_running -> is_running = false }
	:: d_step { !is_running && boot < LAST_BOOT -> boot++; is_running = true }
	:: d_step { is_running -> heard_boot = boot }
	/* A merge fails on a corrupt value that the peer lacks. */
	:: d_step {
		is_running && (!is_corrupt || has_value || is_deleted) ->
		has_value = has_value || key_boot != 0 && !is_deleted;
		merged_boot = boot - 1;
		is_caught_up = true
	}
	:: d_step { !is_running && is_caught_up && heard_boot == boot -> covered_boot = boot }
	:: d_step { !is_running && !is_caught_up -> is_caught_up = true; heard_boot = 0 }
	:: d_step { snapshot_has_value = has_value; snapshot_merged_boot = merged_boot; snapshot_covered_boot = covered_boot }
	:: d_step { is_caught_up = false; heard_boot = 0 }
	:: d_step {
		is_caught_up = false; heard_boot = 0;
		has_value = snapshot_has_value; merged_boot = snapshot_merged_boot; covered_boot = snapshot_covered_boot
	}
	:: d_step {
		is_running && is_corrupt && key_boot < boot && !has_value && has_proof ->
		keeps_acknowledged_value = !is_acknowledged || is_deleted;
		assert(keeps_acknowledged_value);
#ifdef PROBE_REMOVAL_OF_FAILED_PUT
		assert(is_acknowledged);
#endif
#ifdef PROBE_REMOVAL_OF_DELETED_KEY
		assert(!is_deleted);
#endif
	}
	od
}
