/*
 * A design that is not built: a reserve list of witnesses, in place of unprotected answers. See journal/unprotected-answers.md.
 *
 * The backend is a sequence of puts, each a map or a batch, and a rollback keeps any prefix. A record is the highest position that a witness has seen.
 * Servers 0 to 2 are the primary list. Map 0 has no reserve, as before the cluster version is raised. Map 1 names servers 3 to 5, and map 2 servers 5 to 7.
 * Each server is on its own host, and may be silent in any call. A set of servers is a bit mask.
 * rollback.pml covers the boots, the waivers and the order of the calls.
 */

#define LAST_POSITION 4
#define LAST_MAP 2
#define SERVER_COUNT 8

#define PRIMARY 7
#define get_reserve(map) ((map) == 0 -> 0 : ((map) == 1 -> 56 : 224))
/* Each list has three servers, so a majority is any two. */
#define has_two(set) (((set) & ((set) - 1)) != 0)
#define has_majority(list) has_two(responsive & (list))

byte position, map_at[LAST_POSITION + 1], record[SERVER_COUNT];
/* The last position that a successful round has covered, and the last one that was answered. */
byte protected, acknowledged;

#define current_map map_at[position]
#define protected_map map_at[protected]

/* A snapshot may end at any map from the protected one on, and its check reads that map's reserve. */
#ifdef MUTANT_ONLY_CURRENT_RESERVE
#define has_reserves has_majority(get_reserve(current_map))
#elif defined(MUTANT_ONLY_PROTECTED_RESERVE)
#define has_reserves has_majority(get_reserve(protected_map))
#elif defined(MUTANT_ANY_TWO_SERVERS)
#define has_reserves has_two(responsive)
#else
#define has_reserves (has_majority(get_reserve(protected_map)) && has_majority(get_reserve(current_map)))
#endif

#ifdef MUTANT_CHECK_ONLY_ASKS_RESERVE
#define has_check_quorum(map) has_majority(PRIMARY)
#else
#define has_check_quorum(map) (has_majority(PRIMARY) && ((map) == 0 || has_majority(get_reserve(map))))
#endif

/* Further records could only refute more, so a round reaches two servers of a list or none. */
inline select_pair(first) {
	if
	:: responsive = responsive | 3 << first
	:: responsive = responsive | 5 << first
	:: responsive = responsive | 6 << first
	:: skip
	fi
}

active proctype run_cluster() {
	byte responsive, server, snapshot;
	bool holds_acknowledged_writes, has_no_new_wait;
	do
	:: d_step { position < LAST_POSITION -> position++; map_at[position] = map_at[position - 1] }
	:: d_step { position < LAST_POSITION && current_map < LAST_MAP -> position++; map_at[position] = map_at[position - 1] + 1 }
	:: atomic { /* A round. */
		protected < position ->
		if
		:: select_pair(0)
		:: select_pair(3); select_pair(5)
		fi;
		if
		:: has_majority(PRIMARY) || has_reserves ->
			protected = position;
			for (server : 0 .. SERVER_COUNT - 1) { record[server] = ((responsive >> server & 1) -> position : record[server]) }
		:: else
		fi;
#ifdef PROBE_ANSWER_WITHOUT_PRIMARY
		assert(protected < position || has_majority(PRIMARY));
#endif
#ifdef MUTANT_ANSWER_UNPROTECTED
		acknowledged = position;
#else
		acknowledged = protected;
#endif
		responsive = 0; server = 0
	}
	:: atomic { /* A rollback, and the check of its boot. */
		select(snapshot : 0 .. position);
		/* In the worst case, exactly those servers answer that do not refute the snapshot. */
		for (server : 0 .. SERVER_COUNT - 1) { responsive = responsive | (record[server] <= snapshot) << server };
#ifdef PROBE_ONLY_PRIMARY_ANSWERS
		responsive = responsive & PRIMARY;
#endif
		holds_acknowledged_writes = !has_check_quorum(map_at[snapshot]) || snapshot >= acknowledged;
		assert(holds_acknowledged_writes);
#ifdef PROBE_ONLY_PRIMARY_ANSWERS
		has_no_new_wait = !has_majority(PRIMARY) || has_check_quorum(map_at[snapshot]);
		assert(has_no_new_wait);
#endif
		responsive = 0; server = 0; snapshot = 0; holds_acknowledged_writes = false; has_no_new_wait = false
	}
	od
}
