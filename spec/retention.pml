/*
 * Cutoffs and the deletion of volumes without a scan: R19 to R22 of docs/protocols.
 * The implementation is internal/metadata and internal/metadata/collector.
 *
 * There is one key, and volume 0 is the one that may be deleted. The owner's map lags the
 * published one. A takeover is a step of the owner, which keeps the logged state and adopts the
 * published map. A lookup reads the cutoff and the entry in separate steps. A version's write time
 * is the time of the map that decided it, and a cutoff covers the versions below it.
 */

#ifndef MAX_TIME
#define MAX_TIME 2
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 3
#endif

/* The published map, and the owner's. */
byte time, cutoff, owner_time, owner_cutoff;
bool condemned, owner_condemned, deleted;
/* The controller holds the shard's confirmation for any time, while it waits for those of other shards. */
bool confirmed;

/* The key's entry and the shard's one open part. */
bool has_entry, entry_in_volume, has_part;
byte written_at;
/* The row of volume 0 for objects, and for parts. */
bool has_row, has_part_row;
byte newest;

/* A refresh that has copied the bytes of the current version. */
bool refresh_pending;
/* What clients have seen. */
bool seen_absent, absent_during_lookup;
byte write_count;

#define is_visible (has_entry && written_at >= owner_cutoff)

inline observe() {
	absent_during_lookup = absent_during_lookup || !is_visible
}

inline store_version(in_volume) {
	has_entry = true;
	entry_in_volume = in_volume;
	written_at = owner_time;
	if
	:: entry_in_volume ->
#ifdef MUTANT_FIRST_TIME_AS_MAXIMUM
		newest = (has_row -> newest : written_at);
#else
		newest = written_at;
#endif
		has_row = true
	:: else
	fi
}

inline count_write() {
	write_count++;
	seen_absent = false;
	refresh_pending = false
}

active proctype run_controller() {
	do
	:: time < MAX_TIME -> time++
	:: d_step { cutoff < time -> cutoff++ }
	:: condemned = true
#ifdef MUTANT_CONFIRMATION_OUTLIVES_CONDEMNATION
	/* As for a bucket, whose condemnation can be undone. */
	:: d_step { !deleted -> condemned = false }
#endif
	:: d_step { condemned && confirmed -> deleted = true }
	od
}

active proctype run_owner() {
	bool pointer_valid = true, no_return = true;
	do
	:: d_step { owner_time = time; owner_cutoff = cutoff; owner_condemned = condemned; observe() }
#ifdef MUTANT_SUCCESSOR_WITH_OLDER_MAP
	:: d_step { owner_cutoff > 0 -> owner_cutoff-- }
#endif
#ifdef MUTANT_SUCCESSOR_BEFORE_CONDEMNATION
	:: d_step { !deleted -> owner_condemned = false }
#endif
	/* A put, into volume 0 or another. */
	:: d_step { write_count < WRITE_COUNT && !owner_condemned -> store_version(true); count_write() }
	:: d_step { write_count < WRITE_COUNT -> store_version(false); count_write() }
	/* A copy onto itself keeps the pointer. */
	:: d_step { write_count < WRITE_COUNT && is_visible -> store_version(entry_in_volume); count_write() }
	/* A part, and its completion, which accepts a pointer into a condemned volume. */
	:: d_step { !has_part && !owner_condemned -> has_part = true; has_part_row = true }
	:: d_step { write_count < WRITE_COUNT && has_part -> has_part = false; store_version(true); count_write() }
	/* A hit, and its refresh. */
	:: d_step { is_visible -> refresh_pending = true }
#ifdef MUTANT_REFRESH_AFTER_CUTOFF
	:: d_step { refresh_pending -> refresh_pending = false; store_version(false) }
#else
	:: d_step { refresh_pending && is_visible -> refresh_pending = false; store_version(false) }
#endif
	/* A row is dropped. */
#ifdef MUTANT_PRUNE_BY_PUBLISHED_CUTOFF
	:: d_step { newest < cutoff -> has_row = false }
#else
	:: d_step { newest < owner_cutoff -> has_row = false }
#endif
#ifdef MUTANT_CUTOFF_COVERS_PARTS
	:: d_step { owner_cutoff > 0 -> has_part_row = false }
#else
	:: d_step { owner_condemned && !has_part -> has_part_row = false }
#endif
	/* The shard's confirmation. */
#ifdef MUTANT_REPORT_WITH_OLDER_MAP
	:: d_step { condemned && !has_row && !has_part_row -> confirmed = true }
#else
	:: d_step { owner_condemned && !has_row && !has_part_row -> confirmed = true }
#endif
	/* A read within a decision. */
	:: d_step {
		pointer_valid = !(deleted && is_visible && entry_in_volume);
		assert(pointer_valid);
		no_return = !(seen_absent && is_visible);
		assert(no_return);
		seen_absent = !is_visible
	}
	od
}

active proctype run_lookup() {
	byte read_cutoff, read_written_at;
	bool found, absence_observable = true;
	d_step { absent_during_lookup = !is_visible; read_cutoff = owner_cutoff };
	d_step { found = has_entry; read_written_at = written_at };
	d_step {
#ifdef MUTANT_CUTOFF_AFTER_ENTRY
		read_cutoff = owner_cutoff;
#endif
		absence_observable = (found && read_written_at >= read_cutoff || absent_during_lookup);
		assert(absence_observable)
	}
}
