/*
 * Checkpoints, open, release and index garbage of one shard: R7, R8, R10, R11
 * and R14 of docs/protocols. The implementation is internal/metadata,
 * internal/metadata/index and the shard transitions of the controller.
 *
 * log.pml and map.pml justify the abstraction. A seal records any end from the
 * owner's committed batch through its last batch, and the owner commits nothing
 * past that end. The owner may keep running after a seal. Maps form one chain.
 *
 * Owner i holds the shard at epoch i. A decision is one bit. A run is a set of
 * decisions, and a manifest is a set of runs. A batch holds one decision or one
 * checkpoint; its header names the latest checkpoint. A checkpoint that inherits
 * also needs what the owner's source needed.
 */

#ifndef OWNER_COUNT
#define OWNER_COUNT 2
#endif
#ifndef BATCH_COUNT
#define BATCH_COUNT 4
#endif
#ifndef RUN_COUNT
#define RUN_COUNT 3
#endif
#ifndef DECISION_COUNT
#define DECISION_COUNT 2
#endif

#define get_bit(index) (1 << (index))
#define has_bit(mask, index) (((mask) & get_bit(index)) != 0)
#define is_subset(left, right) (((left) & ~(right)) == 0)
#define get_batch(owner, sequence) batches[(owner) * (BATCH_COUNT + 1) + (sequence)]
#define get_log_end() get_batch(log_owner, log_end)

typedef Batch {
	byte decision;
	byte manifest;
	byte replay_start;
	bool inherits
}

/* Backend state. */
Batch batches[OWNER_COUNT * (BATCH_COUNT + 1)];
byte last_sequence[OWNER_COUNT];
byte deletion_limit[OWNER_COUNT]; /* Batches below this sequence may be deleted. */
byte retired_logs;
byte parent_owner[OWNER_COUNT], parent_end[OWNER_COUNT]; /* The sealed log from which an owner inherits. */
byte run_count, deleted_runs;
byte run_content[RUN_COUNT];
byte runs_through_epoch[OWNER_COUNT]; /* The runs whose names have at most this epoch. */

/* Owner state that the controller or an assertion reads. */
byte committed[OWNER_COUNT];
bool open_reported[OWNER_COUNT], flush_reported[OWNER_COUNT], release_reported[OWNER_COUNT];

/* The cluster map. */
mtype = { SOURCE_EMPTY, SOURCE_LOG, SOURCE_MANIFEST, SOURCE_OPENED };
byte map_owner;
mtype source_kind = SOURCE_EMPTY;
byte source_owner, source_end;
bool needs_sealed_logs;
byte commit_limit[OWNER_COUNT] = BATCH_COUNT;

byte decision_count, acknowledged;

/* Temporaries, which are zero between steps. */
byte index, content, log_owner, log_end;
bool acknowledged_preserved, runs_readable, batches_readable;

/* Sets content to what a successor loads from the log of owner through end (R10). */
inline load_log(owner, end) {
	runs_readable = ((get_batch(owner, end).manifest & deleted_runs) == 0);
	assert(runs_readable);
	content = 0;
	for (index : 0 .. RUN_COUNT - 1) {
		content = content | (has_bit(get_batch(owner, end).manifest, index) -> run_content[index] : 0)
	};
	log_owner = owner;
	log_end = end;
	do
	:: log_end > 0 ->
		batches_readable = (get_log_end().replay_start > log_end || get_log_end().replay_start >= deletion_limit[log_owner] && !has_bit(retired_logs, log_owner));
		assert(batches_readable);
		for (index : 1 .. BATCH_COUNT) {
			content = content | (index >= get_log_end().replay_start && index <= log_end -> get_batch(log_owner, index).decision : 0)
		};
		log_end = (get_log_end().inherits -> parent_end[log_owner] : 0);
		log_owner = parent_owner[log_owner]
	:: else -> break
	od;
	log_owner = 0;
	index = 0;
	runs_readable = false;
	batches_readable = false
}

/* A release's manifest is the final checkpoint, whose replay_start is past the end. */
inline load_source() {
	if
	:: source_kind == SOURCE_LOG || source_kind == SOURCE_MANIFEST -> load_log(source_owner, source_end)
	:: else -> content = 0
	fi
}

/* The invariant: a seal of the current owner at any allowed end keeps every acknowledged decision. */
inline check_recovery() {
	for (end_sequence : committed[map_owner] .. last_sequence[map_owner]) {
		if
		:: end_sequence > 0 -> load_log(map_owner, end_sequence)
		:: else -> load_source()
		fi;
		acknowledged_preserved = is_subset(acknowledged, content);
		assert(acknowledged_preserved)
	};
	acknowledged_preserved = false;
	end_sequence = 0;
	content = 0
}

inline append_batch(batch_decision, batch_manifest, batch_replay_start, batch_inherits) {
	get_batch(owner, last_sequence[owner] + 1).inherits = batch_inherits;
	get_batch(owner, last_sequence[owner] + 1).decision = batch_decision;
	get_batch(owner, last_sequence[owner] + 1).manifest = batch_manifest;
	get_batch(owner, last_sequence[owner] + 1).replay_start = batch_replay_start;
	last_sequence[owner]++
}

/* Writes a run with the given decisions, and adds it to the owner's runs. */
inline write_run(decisions) {
	run_content[run_count] = decisions;
	for (index : owner .. OWNER_COUNT - 1) { runs_through_epoch[index] = runs_through_epoch[index] | get_bit(run_count) };
	index = 0;
	runs = runs | get_bit(run_count);
	run_count++
}

/* R14: the runs of the last committed checkpoint, of every later one, and of unfinished work. */
inline collect_references() {
	references = runs;
#ifndef MUTANT_IGNORE_COMMITTED_CHECKPOINT
	for (index : committed[owner] .. last_sequence[owner]) { references = references | get_batch(owner, index).manifest };
#endif
	index = 0
}

#define get_latest_batch() get_batch(owner, last_sequence[owner])
#define has_log_space() (last_sequence[owner] < BATCH_COUNT)
#define can_flush() (flush_start == 0 && (memtable == 0 || run_count < RUN_COUNT))

#ifdef MUTANT_DECIDE_DURING_RELEASE
#define can_decide() (committed[owner] > 0)
#else
#define can_decide() (committed[owner] > 0 && !is_releasing)
#endif
#ifdef MUTANT_COLLECT_BEFORE_FIRST_COMMIT
#define can_collect() (!is_releasing)
#else
#define can_collect() (committed[owner] > 0 && !is_releasing)
#endif
#ifdef MUTANT_COLLECT_HIGHER_EPOCH
#define get_candidates() (runs_through_epoch[OWNER_COUNT - 1] & ~deleted_runs)
#else
#define get_candidates() (runs_through_epoch[owner] & ~deleted_runs)
#endif

proctype run_owner(byte owner) {
	byte end_sequence, state, memtable, runs, flush_start, final_sequence;
	byte candidates, references;
	bool is_releasing;

	/* R10. An owner that lost the shard before it could open it never commits, and is omitted. */
	d_step {
		map_owner == owner ->
		load_source();
		state = content;
		runs = (source_kind == SOURCE_EMPTY -> 0 : get_batch(source_owner, source_end).manifest);
		for (index : 0 .. RUN_COUNT - 1) { content = content & ~(has_bit(runs, index) -> run_content[index] : 0) };
		memtable = content;
		parent_owner[owner] = source_owner;
		parent_end[owner] = source_end;
		index = 0;
		content = 0
	};
	do
	:: d_step { /* R10's checkpoint, without a flush. */
		last_sequence[owner] == 0 && flush_start == 0 && memtable != 0 ->
#ifdef MUTANT_INHERIT_NOTHING
		append_batch(0, runs, 1, false);
#else
		append_batch(0, runs, 1, true);
#endif
		check_recovery()
	}
	:: d_step { /* A decision. */
		can_decide() && has_log_space() && decision_count < DECISION_COUNT ->
		append_batch(get_bit(decision_count), get_latest_batch().manifest, get_latest_batch().replay_start, get_latest_batch().inherits);
		memtable = memtable | get_bit(decision_count);
		state = state | get_bit(decision_count);
		decision_count++;
		check_recovery()
	}
	:: d_step { /* A flush starts. It may include uncommitted decisions. The last one is R11's. */
		can_flush() && has_log_space() && final_sequence == 0 ->
		if
		:: memtable != 0 -> write_run(memtable)
		:: else
		fi;
		memtable = 0;
		flush_start = last_sequence[owner] + 1;
		final_sequence = (is_releasing -> BATCH_COUNT + 1 : 0)
	}
	:: d_step { /* The flush ends with a checkpoint. */
		flush_start != 0 && has_log_space() ->
#ifdef MUTANT_REPLAY_START_AT_FLUSH_END
		flush_start = last_sequence[owner] + 1;
#endif
		append_batch(0, runs, (final_sequence != 0 -> BATCH_COUNT + 1 : flush_start), false);
		final_sequence = (final_sequence != 0 -> last_sequence[owner] : 0);
		flush_start = 0;
#ifdef MUTANT_REPORT_OPEN_BEFORE_COMMIT
		open_reported[owner] = true;
#endif
#ifdef MUTANT_TRUNCATE_BY_UNCOMMITTED_CHECKPOINT
		deletion_limit[owner] = get_latest_batch().replay_start;
#endif
		check_recovery()
	}
	:: d_step { /* A merge. The next checkpoint records it. */
		runs != 0 && run_count < RUN_COUNT && flush_start == 0 && !is_releasing ->
		runs = 0;
		write_run(state & ~memtable)
	}
	:: d_step { /* R4, then R7's truncation and the reports of R10 and R11. */
		committed[owner] < last_sequence[owner] && committed[owner] < commit_limit[owner] ->
		committed[owner]++;
		acknowledged = acknowledged | get_batch(owner, committed[owner]).decision;
#ifndef MUTANT_TRUNCATE_BY_UNCOMMITTED_CHECKPOINT
		deletion_limit[owner] = get_batch(owner, committed[owner]).replay_start;
#endif
		open_reported[owner] = true;
		flush_reported[owner] = !get_batch(owner, committed[owner]).inherits;
		release_reported[owner] = release_reported[owner] || committed[owner] == final_sequence;
		check_recovery()
	}
	:: d_step { committed[owner] > 0 && !is_releasing && owner < OWNER_COUNT - 1 -> is_releasing = true }
#ifdef MUTANT_REFERENCES_BEFORE_LIST
	:: d_step { can_collect() && references == 0 -> collect_references() }
	:: d_step { references != 0 -> deleted_runs = deleted_runs | (get_candidates() & ~references); references = 0; check_recovery() }
#else
	/* R14. Deleting at once is the worst case, since a deleted run never becomes readable again. */
	:: d_step { can_collect() && candidates == 0 && get_candidates() != 0 -> candidates = get_candidates() }
	:: d_step {
		candidates != 0 ->
		collect_references();
		deleted_runs = deleted_runs | (candidates & ~references);
		candidates = 0;
		references = 0;
		check_recovery()
	}
#endif
	od
}

inline move_shard(kind, owner, end) {
	source_kind = kind;
	needs_sealed_logs = (kind == SOURCE_LOG || kind == SOURCE_OPENED && needs_sealed_logs);
	source_owner = owner;
	source_end = end
}

proctype run_controller() {
	byte end_sequence;
	do
	:: atomic { /* R9 */
		map_owner < OWNER_COUNT - 1 ->
		select(end_sequence : committed[map_owner] .. last_sequence[map_owner]);
		d_step {
			commit_limit[map_owner] = end_sequence;
			if
#ifndef MUTANT_SOURCE_WITHOUT_CHECKPOINT
			:: end_sequence == 0
#endif
			:: else -> move_shard(SOURCE_LOG, map_owner, end_sequence)
			fi;
			map_owner++;
			check_recovery()
		}
	}
	:: d_step { /* R10 */
		open_reported[map_owner] && source_kind != SOURCE_OPENED ->
		move_shard(SOURCE_OPENED, 0, 0);
		check_recovery()
	}
	:: d_step { /* R7: the report of a flush, or a source that is no log, retires every sealed log. */
#ifdef MUTANT_RETIRE_BEFORE_FLUSH
		(source_kind == SOURCE_OPENED || !needs_sealed_logs) && retired_logs != get_bit(map_owner) - 1 ->
#else
		(source_kind == SOURCE_OPENED && flush_reported[map_owner] || !needs_sealed_logs) && retired_logs != get_bit(map_owner) - 1 ->
#endif
		needs_sealed_logs = false;
		retired_logs = get_bit(map_owner) - 1;
		check_recovery()
	}
	:: d_step { /* R11 */
		map_owner < OWNER_COUNT - 1 && release_reported[map_owner] ->
		move_shard(SOURCE_MANIFEST, map_owner, committed[map_owner]);
		map_owner++;
		check_recovery()
	}
#ifdef MUTANT_STALE_RELEASE_REPORT
	:: d_step {
		map_owner == 1 && release_reported[0] ->
		move_shard(SOURCE_MANIFEST, 0, committed[0]);
		map_owner++;
		check_recovery()
	}
#endif
	od
}

init {
	byte owner;
	atomic {
		for (owner : 0 .. OWNER_COUNT - 1) { run run_owner(owner) };
		run run_controller()
	}
}
