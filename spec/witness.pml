/*
 * Protection of commits against a rollback of the backend: R4, R9 and R35 of docs/protocols/witnesses.md.
 * The implementation is internal/metadata/commitlog and internal/cluster/logwitness.
 *
 * One owner closes BATCH_COUNT batches after an observed batch 0. It may adopt one dependency, and change its list once.
 * The backend restarts once, and keeps any subset of its values, which covers snapshots of different instants.
 * An observation is the set of values that its holder has put or read. A real one is a count, which refuses more.
 * The cluster witnesses are one correct record, which stands for the intersection of two quorums.
 * The first list has LIST_LENGTH log witnesses on different hosts, and the second has one other. Any of them may be silent.
 * With WIPE one loses its copies and still answers, as after its journal was damaged, deleted or rolled back.
 * Timeouts are omitted: an unprotected answer has no guarantee. Truncation and the tail's walk are in log.pml.
 */

#ifndef BATCH_COUNT
#define BATCH_COUNT 2
#endif
#ifndef LIST_LENGTH
#define LIST_LENGTH 1
#endif
#ifndef REQUIRED_COUNT
#define REQUIRED_COUNT 1
#endif
#ifndef SEAL_COUNT
#define SEAL_COUNT 1
#endif

/* Sets of backend values. Batch n is bit n - 1. */
#define get_bit(index) (1 << (index))
#define get_batch(sequence) get_bit((sequence) - 1)
#define get_batches(last) (get_bit(last) - 1)
#define ALL_BATCHES get_batches(BATCH_COUNT)
#define DEPENDENCY 16
#define FENCE 32
#define get_prefix(set) (((set) & 1) -> (((set) & 2) -> (((set) & 4) -> 3 : 2) : 1) : 0)
#define get_highest(set) (((set) & 4) -> 3 : (((set) & 2) -> 2 : ((set) & 1)))
#define lacks_values(set) (((set) & ~stored) != 0)

/* Sets of lists. The only witness of SECOND_LIST has the index LIST_LENGTH. */
#define FIRST_LIST 1
#define SECOND_LIST 2

/* Backend and cluster witnesses. */
bit boot;
byte stored, recorded;
bool is_rolled_back;
byte header_lists[BATCH_COUNT + 1] = FIRST_LIST;
byte header_boots; /* The batches that were closed under boot 1. */

/* Log witnesses. copies has all that a witness has acknowledged, and read_copies what it still holds. */
byte copies[LIST_LENGTH + 1];
byte wiped_witnesses;

/* Owner. */
bit owner_boot;
byte owner_seen, closed, observed, acknowledged;
bool is_dependency_observed;
byte dependent_batches, copyable_batches;
byte list_sequence; /* The first batch of SECOND_LIST, or 0. */
byte copied_batches; /* Those with enough replies. */
byte fence_checked;

/* Successor. */
bit sealer_boot;
byte sealer_seen, restored_batches, sealed_end;
bool is_serving;

#ifdef MUTANT_PROTECT_WITHOUT_PREFIX
#define get_protected() get_highest(copied_batches | get_batches(observed))
#else
#define get_protected() get_prefix(copied_batches | get_batches(observed))
#endif
#define get_minimum(left, right) ((left) < (right) -> (left) : (right))
#define get_answerable() get_minimum(get_prefix(owner_seen), get_protected())

inline check_answers() {
	assert(!is_serving || acknowledged <= sealed_end);
	assert(!is_serving || (stored & DEPENDENCY) || !(dependent_batches & (restored_batches | get_batches(acknowledged))))
}

active proctype restart_backend() {
	byte lost;
	atomic {
		!is_serving;
		if :: lost = lost | (stored & 1) :: skip fi;
		if :: lost = lost | (stored & 2) :: skip fi;
		if :: lost = lost | (stored & 4) :: skip fi;
		if :: lost = lost | (stored & DEPENDENCY) :: skip fi;
		if :: lost = lost | (stored & FENCE) :: skip fi;
		boot = 1;
		is_rolled_back = lost != 0;
		stored = stored & ~lost;
		lost = 0
	}
}

#ifdef WIPE
active proctype wipe_witness() {
	wiped_witnesses = 1
}
#endif

#ifdef MUTANT_COPY_BEFORE_DEPENDENCY
#define are_dependencies_observed() true
#else
#define are_dependencies_observed() (!(owner_seen & DEPENDENCY) || is_dependency_observed)
#endif
#ifdef MUTANT_COPY_BEFORE_LIST
#define is_list_observed() true
#else
#define is_list_observed() (list_sequence <= observed)
#endif

inline close_batch() {
	closed++;
	header_boots = header_boots | (owner_boot -> get_batch(closed) : 0);
	if
	:: list_sequence == 0 -> list_sequence = closed
	:: skip
	fi;
	if
	:: list_sequence == 0 -> header_lists[closed] = FIRST_LIST
#ifdef MUTANT_HEADER_OMITS_FORMER_LIST
	:: else -> header_lists[closed] = SECOND_LIST
#else
	:: else -> header_lists[closed] = SECOND_LIST | (get_highest(copyable_batches & get_batches(list_sequence - 1)) > observed -> FIRST_LIST : 0)
#endif
	fi;
	dependent_batches = dependent_batches | ((owner_seen & DEPENDENCY) -> get_batch(closed) : 0);
	if
	:: are_dependencies_observed() && is_list_observed() -> copyable_batches = copyable_batches | get_batch(closed)
	:: else
	fi
}

#define uses_second_list(sequence) (list_sequence != 0 && (sequence) >= list_sequence)
#define count_reply(witness, sequence) ((witness) < LIST_LENGTH && (copies[(witness) % LIST_LENGTH] & get_batch(sequence)) -> 1 : 0)
#define count_replies(sequence) (count_reply(0, sequence) + count_reply(1, sequence) + count_reply(2, sequence))
#define may_copy(witness, sequence) ((copyable_batches & get_batch(sequence)) && !(copies[witness] & get_batch(sequence)) && \
	uses_second_list(sequence) == ((witness) == LIST_LENGTH) && !(wiped_witnesses & get_bit(witness)))

inline store_copy(witness, sequence) {
	copies[witness] = copies[witness] | get_batch(sequence);
	copied_batches = copied_batches | ((witness) == LIST_LENGTH || count_replies(sequence) >= REQUIRED_COUNT -> get_batch(sequence) : 0)
}

inline select_batch() {
	if :: sequence = 1 :: closed >= 2 -> sequence = 2 :: closed >= 3 -> sequence = 3 fi
}

active proctype run_owner() {
	byte sequence, witness;
	do
	:: atomic { owner_boot != boot && !lacks_values(owner_seen | recorded) -> owner_boot = 1 }
	:: atomic { owner_boot == boot && !(owner_seen & DEPENDENCY) && closed < BATCH_COUNT && !is_serving -> stored = stored | DEPENDENCY; owner_seen = owner_seen | DEPENDENCY }
	:: atomic { closed < BATCH_COUNT && !is_serving -> close_batch() }
	:: atomic { /* A put, whose reply may be lost. */
		owner_boot == boot && closed > 0 && !is_serving ->
		select_batch();
		stored = stored | get_batch(sequence);
		if :: owner_seen = owner_seen | get_batch(sequence) :: skip fi;
		sequence = 0
	}
	:: atomic {
		copyable_batches != 0 ->
		select_batch();
		select(witness : 0 .. LIST_LENGTH);
		if :: may_copy(witness, sequence) -> store_copy(witness, sequence) :: else fi;
		sequence = 0;
		witness = 0
	}
#ifdef MUTANT_FENCE_GET_BEFORE_PROTECTION
	:: atomic { owner_boot == boot && !(stored & FENCE) -> fence_checked = get_prefix(owner_seen) }
	:: atomic { get_minimum(fence_checked, get_answerable()) > acknowledged -> acknowledged++; check_answers() }
#else
	:: atomic { owner_boot == boot && !(stored & FENCE) -> acknowledged = get_answerable(); check_answers() }
#endif
	od
}

active proctype run_rounds() {
	byte sent;
	do
	:: atomic { owner_seen != recorded || get_prefix(owner_seen) > observed -> sent = owner_seen };
		atomic {
			recorded = recorded | sent;
			observed = get_prefix(sent);
			is_dependency_observed = (sent & DEPENDENCY) != 0;
			sent = 0
		}
	od
}

/* Each call of the backend first checks a new boot. A refusal blocks for ever. */
inline verify_boot() {
	assert(is_rolled_back || !lacks_values(sealer_seen | recorded));
	sealer_boot == boot || !lacks_values(sealer_seen | recorded);
	sealer_boot = boot;
	sealer_seen = (boot == 0 -> sealer_seen : 0)
}

/* Boot 1 loses nothing. */
inline observe_values(set) { sealer_seen = (boot == 0 -> sealer_seen | (set) : 0) }

/* A seal waits for all hosts but one. A list of one witness stands for a whole list. */
#ifdef MUTANT_ONE_OF_EACH_QUORUM_SUFFICES
#define READ_COUNT (LIST_LENGTH - REQUIRED_COUNT + 1)
#else
#define READ_COUNT (LIST_LENGTH > 1 -> LIST_LENGTH - 1 : 1)
#endif

#ifdef MUTANT_COPY_ONLY_DIGESTS
#define read_copies(witness) 0
#else
#define read_copies(witness) ((wiped_witnesses & get_bit(witness)) -> 0 : copies[witness] & ~get_batches(observed))
#endif

inline restore_copies() {
	for (witness : 0 .. LIST_LENGTH - 1) {
		if
		:: atomic {
			header_lists[highest] & FIRST_LIST ->
			fetched = fetched | read_copies(witness);
			answer_count++
		}
		:: skip
		fi
	};
	atomic {
		!(header_lists[highest] & FIRST_LIST) || answer_count >= READ_COUNT;
		fetched = fetched | ((header_lists[highest] & SECOND_LIST) -> read_copies(LIST_LENGTH) : 0);
		witness = 0;
		answer_count = 0
	};
#ifndef MUTANT_NO_SECOND_CHECK
	!lacks_values(recorded);
#endif
	atomic {
		verify_boot();
#ifdef MUTANT_GAPS_STAY
		fetched = fetched & ~get_batches(highest);
#endif
		fetched = fetched & get_batches(get_prefix(fetched | get_batches(highest)));
		restored_batches = restored_batches | (fetched & ~stored);
		stored = stored | fetched;
		fetched = 0
	}
}

/* R9. With SEAL_COUNT 2, the first sealer may fail before its map, and the second has seen nothing. */
active proctype seal_log() {
	byte highest, fetched, witness, answer_count, attempt = 1;
start_seal:
	atomic { verify_boot(); stored = stored | FENCE; observe_values(FENCE) };
	atomic { verify_boot(); highest = get_highest(stored); observe_values(stored & ALL_BATCHES) };
	atomic { verify_boot(); sealed_end = get_prefix(stored); observe_values(get_batches(sealed_end)) };
	if
#ifdef MUTANT_NEVER_READ_COPIES
	:: true
#else
	:: atomic {
		verify_boot();
		if
		:: boot == 0 || highest > 0 && (header_boots & get_batch(highest)) -> highest = 0; goto record_end
		:: else
		fi
	};
		restore_copies();
		atomic { verify_boot(); sealed_end = get_prefix(stored); highest = 0 }
#endif
	fi;
record_end:
	if
	:: atomic { attempt < SEAL_COUNT -> attempt++; sealer_seen = 0; sealer_boot = 0; sealed_end = 0; goto start_seal }
	:: atomic { /* The successor's first checkpoint is observed, so a later rollback of what it has read is refused. */
		verify_boot();
		is_serving = true;
		check_answers();
#ifdef PROBE_SURVIVAL
		assert(!(restored_batches & get_batches(acknowledged)))
#endif
	}
	fi
}
