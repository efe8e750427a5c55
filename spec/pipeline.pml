/*
 * Pipelined writes: R34 of docs/protocols, for four writes of one connection.
 *
 * A copy that was sent can arrive at any later time, any number of times, and at any owner. Any write may have
 * a committed outcome from an earlier attempt. The model takes R4 from log.pml: a handoff loses the decisions since the last commit.
 */

#define WRITE_COUNT 4
#define ALL_WRITES ((1 << WRITE_COUNT) - 1)
#define get_bit(index) (1 << (index))
#define get_earlier(index) (get_bit(index) - 1)
#define contains(set, subset) (((set) & (subset)) == (subset))

/* Sets of writes. Those in timed_out got a 503, and may take effect at any time. */
byte sent_speculative, sent_plain, answered, timed_out, decided, committed;
/* The owner's count of settled writes. */
byte settled_count;

#ifdef MUTANT_WAIT_FOR_PREVIOUS_ANSWER_ONLY
#define may_send_plain(index) contains(answered, get_bit(index) >> 1)
#else
#define may_send_plain(index) contains(answered, get_earlier(index))
#endif

#ifdef MUTANT_CHECK_PREVIOUS_OUTCOME
#define is_in_turn(index) contains(decided, get_bit(index) >> 1)
#else
#define is_in_turn(index) (settled_count >= (index))
#endif

#define has_arrived(index) (contains(sent_plain, get_bit(index)) || contains(sent_speculative, get_bit(index)) && is_in_turn(index))

inline settle_write(index) {
	settled_count = (settled_count > index -> settled_count : index + 1)
}

proctype run_write(byte index) {
	bool follows_earlier_writes = true;
	do
	:: atomic { !contains(answered, get_bit(index)) -> sent_speculative = sent_speculative | get_bit(index) }
	:: atomic { !contains(answered, get_bit(index)) && may_send_plain(index) -> sent_plain = sent_plain | get_bit(index) }
	:: atomic { !contains(answered, get_bit(index)) -> answered = answered | get_bit(index); timed_out = timed_out | get_bit(index) }
	:: atomic { contains(committed, get_bit(index)) -> answered = answered | get_bit(index) }
	:: atomic {
		has_arrived(index) ->
		follows_earlier_writes = contains(decided, get_bit(index)) || contains(decided | timed_out, get_earlier(index));
		assert(follows_earlier_writes);
		decided = decided | get_bit(index);
		settle_write(index)
	}
#ifdef MUTANT_SETTLE_WITHOUT_DECISION
	:: atomic { has_arrived(index) -> settle_write(index) }
#endif
	od
}

init {
	atomic {
		select(committed : 0 .. ALL_WRITES);
		decided = committed;
		run run_write(0); run run_write(1); run run_write(2); run run_write(3)
	}
	do
	:: committed = decided
	:: settled_count = 0 /* The table is full. */
	:: atomic {
		decided = committed; /* A handoff. */
#ifndef MUTANT_COUNT_SURVIVES_HANDOFF
		settled_count = 0
#endif
	}
	od
}
