/*
 * The roster: R47 of docs/protocols. The implementation is internal/cluster/roster.
 *
 * One joined node holds state from the start, and a reader must find it before it decides that no node has any. Keepers restart at any
 * time with an empty memory. The reader's call to each keeper may fail, and its calls end at different times.
 *
 * Unlike the other rules, this one needs time: a step of the clock is one announcement interval, and the node's announcements reach a
 * running keeper at least once in every MAX_SILENCE steps. PROBE_LONG_SILENCE shows what happens otherwise.
 */

#define KEEPER_COUNT 3
#ifdef MUTANT_SETTLE_AT_ONCE
#define SETTLING_TIME 0
#else
#define SETTLING_TIME 3
#endif
#ifdef MUTANT_SHORT_LIFETIME
#define ENTRY_LIFETIME 1
#else
#define ENTRY_LIFETIME 10
#endif
#ifdef PROBE_LONG_SILENCE
#define MAX_SILENCE SETTLING_TIME
#else
#define MAX_SILENCE 2
#endif

/* uptime stops at SETTLING_TIME. silence counts the steps since the keeper's start or the last announcement. */
byte uptime[KEEPER_COUNT], silence[KEEPER_COUNT];
bool has_entry[KEEPER_COUNT];

active [KEEPER_COUNT] proctype keeper() {
	end: do
	:: d_step { has_entry[_pid] = true; silence[_pid] = 0 }
	:: d_step { has_entry[_pid] = false; silence[_pid] = 0; uptime[_pid] = 0 }
	:: d_step {
		silence[_pid] < MAX_SILENCE ->
		silence[_pid]++;
		uptime[_pid] = (uptime[_pid] < SETTLING_TIME -> uptime[_pid] + 1 : uptime[_pid]);
		has_entry[_pid] = has_entry[_pid] && silence[_pid] <= ENTRY_LIFETIME
	}
#ifdef MUTANT_ANY_EXIT_COUNTS
	/* The exit of an earlier process at the node's address arrives late, and replaces its entry. */
	:: has_entry[_pid] = false
#endif
	od
}

active proctype reader() {
	byte index;
	bool is_settled, finds_node;

	for (index : 0 .. KEEPER_COUNT - 1) {
		if
		:: skip
#ifdef MUTANT_ENTRIES_BEFORE_UPTIME
		:: finds_node = finds_node || has_entry[index]; is_settled = is_settled || uptime[index] >= SETTLING_TIME
#elif defined(MUTANT_LAST_LIST_WINS)
		:: d_step { finds_node = has_entry[index]; is_settled = is_settled || uptime[index] >= SETTLING_TIME }
#else
		:: d_step { finds_node = finds_node || has_entry[index]; is_settled = is_settled || uptime[index] >= SETTLING_TIME }
#endif
		fi
	}
	end: is_settled -> assert(finds_node)
}
