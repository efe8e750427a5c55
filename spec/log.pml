/*
 * Commit, truncation, seal and replay: R4-R7, R9 and R10 of docs/protocols.
 * The implementation is internal/metadata/commitlog.
 *
 * Backend abstraction. A read of a key returns:
 *   - absent, if no put of the key has begun;
 *   - present, if a put returned success before the get or list started and
 *     the key is not eligible for deletion;
 *   - either result, chosen per read, in every other case.
 * The last case covers in-flight puts, failed puts, late puts, deletes and
 * deleted keys that return. A failed put and its retries are one long put.
 *
 * Checkpoints are in shard.pml. Here replay_start takes every value that the
 * numeric bounds of R7 allow. R12 is abstracted to "the first recorded end is final".
 */

#ifndef BATCH_COUNT
#define BATCH_COUNT 4
#endif
#ifndef IN_FLIGHT_LIMIT
#define IN_FLIGHT_LIMIT 3
#endif
#ifndef FENCE_GET_COUNT
#define FENCE_GET_COUNT 1
#endif
#ifndef SEALER_COUNT
#define SEALER_COUNT 2
#endif

#define get_bit(index) (1 << (index))
#define has_bit(mask, index) (((mask) & get_bit(index)) != 0)
#define get_maximum(left, right) ((left) > (right) -> (left) : (right))

/* Backend state. Batches 1..last_sequence have a begun put. */
byte last_sequence;
byte durable_batches;
byte deletion_limit; /* Batches below this sequence are eligible for deletion. */
byte header_committed[BATCH_COUNT + 1];
byte header_replay_start[BATCH_COUNT + 1];
bool fence_begun, fence_durable;

/* Owner state. */
byte returned_batches; /* Batches whose put returned success to the owner. */
byte returned_prefix;
byte committed;
bool owner_fenced;

/* One read request at the owner. */
mtype = { READ_NOT_ARRIVED, READ_WAITING, READ_FENCE_CHECKED, READ_ANSWERED };
mtype read_state = READ_NOT_ARRIVED;
byte read_sequence; /* Highest batch that the answer was computed from. */
bool read_after_successor_commit;

/* Cluster map and successor state. */
bool end_recorded;
byte recorded_end;
bool successor_committed;

#define may_be_present(sequence) ((sequence) <= last_sequence)
#define may_be_absent(sequence, durable_at_start) \
	(!has_bit(durable_at_start, sequence) || (sequence) < deletion_limit)

inline check_recorded_end() {
	assert(!end_recorded || committed <= recorded_end);
	assert(!end_recorded || read_state != READ_ANSWERED || read_sequence <= recorded_end)
}

#ifdef MUTANT_REPLAY_START_ABOVE_COMMITTED
#define REPLAY_START_LIMIT last_sequence
#else
#define REPLAY_START_LIMIT get_maximum(committed, 1)
#endif

/* R7: builds the next header and begins the put of the batch. */
inline begin_batch_put() {
	last_sequence++;
	header_committed[last_sequence] = committed;
	header_replay_start[last_sequence] = get_maximum(header_replay_start[last_sequence - 1], 1);
	do
	:: header_replay_start[last_sequence] < REPLAY_START_LIMIT -> header_replay_start[last_sequence]++
	:: break
	od;
#ifdef MUTANT_DELETE_BEFORE_COMMIT
	deletion_limit = get_maximum(deletion_limit, header_replay_start[last_sequence]);
#endif
	skip
}

inline complete_batch_put(sequence) {
	select(sequence : returned_prefix + 1 .. last_sequence);
	durable_batches = durable_batches | get_bit(sequence);
	returned_batches = returned_batches | get_bit(sequence);
	sequence = 0;
	do
	:: has_bit(returned_batches, returned_prefix + 1) -> returned_prefix++
	:: else -> break
	od;
	skip
}

#if defined(MUTANT_NO_READ_FENCE_CHECK)
#define can_answer_read() (read_state == READ_WAITING && read_sequence <= committed)
#elif defined(MUTANT_READ_UNCOMMITTED)
#define can_answer_read() (read_state == READ_FENCE_CHECKED)
#else
#define can_answer_read() (read_state == READ_FENCE_CHECKED && read_sequence <= committed)
#endif

active proctype run_owner() {
	byte sequence;
	do
	:: atomic {
		!owner_fenced && last_sequence < BATCH_COUNT && last_sequence - committed < IN_FLIGHT_LIMIT ->
		begin_batch_put()
	}
	:: atomic { returned_prefix < last_sequence -> complete_batch_put(sequence) }
	:: atomic {
		!owner_fenced && read_state == READ_NOT_ARRIVED ->
		read_state = READ_WAITING;
		read_sequence = last_sequence;
		read_after_successor_commit = successor_committed
	}
	:: atomic { /* R5 */
		!owner_fenced && can_answer_read() ->
		read_state = READ_ANSWERED;
		assert(!read_after_successor_commit);
		check_recorded_end()
	}
	od
}

/* R4-R6: one fence get of the owner. Its reply can be delayed without bound. */
active [FENCE_GET_COUNT] proctype check_fence() {
	byte covered_prefix;
	bool covers_read;
	do
	:: atomic {
		!owner_fenced && !fence_durable && (returned_prefix > committed || read_state == READ_WAITING
#ifdef MUTANT_FENCE_CHECK_BEFORE_PUT
			|| last_sequence < BATCH_COUNT
#endif
		) ->
		covered_prefix = returned_prefix;
		covers_read = (read_state == READ_WAITING)
	};
	atomic { /* The get returns absent. */
		!owner_fenced ->
#ifdef MUTANT_FENCE_CHECK_BEFORE_PUT
		covered_prefix = returned_prefix;
#endif
		committed = get_maximum(committed, covered_prefix);
		deletion_limit = get_maximum(deletion_limit, header_replay_start[committed]);
		read_state = (covers_read && read_state == READ_WAITING -> READ_FENCE_CHECKED : read_state);
		covered_prefix = 0;
		covers_read = false;
		check_recorded_end()
	}
	:: atomic { !owner_fenced && fence_begun -> owner_fenced = true } /* The get returns present. */
	od
}

/* R9 */
active [SEALER_COUNT] proctype seal_log() {
	byte sequence, highest_sequence, first_sequence, end_sequence, durable_at_start;

	/* (a) */
	fence_begun = true;
#ifndef MUTANT_LIST_BEFORE_FENCE_RETURNS
	fence_durable = true;
#endif

	/* (b) */
list_batches:
	atomic { durable_at_start = durable_batches; highest_sequence = 0; sequence = 1 };
	do
	:: atomic { sequence <= BATCH_COUNT && may_be_present(sequence) -> highest_sequence = sequence; sequence++ }
	:: atomic { sequence <= BATCH_COUNT && may_be_absent(sequence, durable_at_start) -> sequence++ }
	:: atomic { sequence > BATCH_COUNT -> durable_at_start = 0; break }
	od;

	/* (c) The get of the listed batch can return absent; the sealer then lists again. */
	if
	:: highest_sequence > 0 && may_be_absent(highest_sequence, durable_batches) -> goto list_batches
	:: atomic {
#ifdef MUTANT_WALK_FROM_START
		first_sequence = 1;
#else
		first_sequence = header_committed[highest_sequence] + 1;
#endif
		highest_sequence = 0;
		sequence = first_sequence
	}
	fi;
	do
	:: atomic { may_be_present(sequence) -> sequence++ }
	:: atomic {
		may_be_absent(sequence, durable_batches) ->
		end_sequence = sequence - 1;
		sequence = first_sequence;
		first_sequence = 0;
		break
	}
	od;

	/* (d) */
#ifndef MUTANT_NO_TAIL_REPUT
	do
	:: atomic { sequence <= end_sequence -> durable_batches = durable_batches | get_bit(sequence); sequence++ }
	:: sequence > end_sequence -> break
	od;
#endif

	/* (e) */
	atomic {
		if
		:: !end_recorded -> end_recorded = true; recorded_end = end_sequence
		:: else
		fi;
		sequence = 0;
		end_sequence = 0;
		check_recorded_end()
	}
}

/* R10 */
active proctype open_shard() {
	byte sequence;
	bool batch_readable;

	atomic {
		end_recorded ->
		batch_readable = (recorded_end == 0 || !may_be_absent(recorded_end, durable_batches));
		assert(batch_readable);
		sequence = get_maximum(header_replay_start[recorded_end], 1)
	};
	do
	:: atomic {
		sequence <= recorded_end ->
		batch_readable = !may_be_absent(sequence, durable_batches);
		assert(batch_readable);
		sequence++
	}
	:: atomic {
		/* After this commit, a map can stop naming the sealed log, which is then deleted. */
		sequence > recorded_end ->
		successor_committed = true;
		deletion_limit = BATCH_COUNT + 1;
		break
	}
	od
}
