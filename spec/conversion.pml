/*
 * The row of a bucket whose copy count changes: R22 of docs/protocols/retention.md and R39 of docs/protocols/data.md.
 * The implementation is internal/metadata/conversion.go.
 *
 * There is one bucket, one sealed volume and one owner, whose map lags the published one. The row's count of bytes
 * may be wrong in any way. The scan skips the pointers that are not misplaced under the map that it has then.
 */

#define MAX_VERSION 7
#define may_publish (version < MAX_VERSION)
#define is_misplaced (owner_bucket_has_three != owner_class_has_three)

/* The published map, and the owner's. */
byte version = 1, volume_changed_at, bucket_changed_at;
bool bucket_has_three, class_has_three;
byte owner_version = 1, owner_volume_changed_at, owner_bucket_changed_at;
bool owner_bucket_has_three, owner_class_has_three;

/* A pointer is early if the snapshot of the running scan has it. */
bool has_early_pointer, has_late_pointer, has_row, counts_bytes;
/* The version of the map at the snapshot, or 0. */
byte scan_version;
bool has_visited;

active proctype run_controller() {
	do
	:: d_step { may_publish -> version++; bucket_changed_at = version; bucket_has_three = !bucket_has_three }
	:: d_step { may_publish -> version++; volume_changed_at = version; class_has_three = !class_has_three }
	od
}

active proctype run_owner() {
	bool row_covers_pointers = true, has_third_copy = true;
	do
	:: d_step {
		owner_version = version; owner_volume_changed_at = volume_changed_at; owner_bucket_changed_at = bucket_changed_at;
		owner_bucket_has_three = bucket_has_three; owner_class_has_three = class_has_three
	}
	:: d_step { owner_class_has_three || !owner_bucket_has_three -> has_late_pointer = true; has_row = true }
	:: d_step { counts_bytes = !counts_bytes }
	:: d_step { has_early_pointer = has_early_pointer || has_late_pointer; has_late_pointer = false; scan_version = owner_version; has_visited = false }
	:: d_step { scan_version > 0 && !has_visited -> has_visited = true; has_early_pointer = has_early_pointer && !is_misplaced }
	:: d_step {
		has_visited && is_misplaced && owner_volume_changed_at <= scan_version &&
#ifndef MUTANT_SCAN_BEFORE_SETTING
		owner_bucket_changed_at <= scan_version &&
#endif
#ifndef MUTANT_REMOVE_ANY_ROW
		owner_bucket_has_three &&
#endif
		true -> has_row = false;
		row_covers_pointers = !has_early_pointer && !has_late_pointer;
		assert(row_covers_pointers)
	}
	/* The owner reports the bucket as converted. */
	:: d_step {
#ifdef MUTANT_COUNT_ENDS_CONVERSION
		owner_bucket_has_three && !(counts_bytes && is_misplaced) ->
#else
		owner_bucket_has_three && !(has_row && is_misplaced) ->
#endif
		has_third_copy = owner_class_has_three || !has_early_pointer && !has_late_pointer;
		assert(has_third_copy)
	}
	od
}
