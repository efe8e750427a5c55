/*
 * The quorums of a round and of a check, with the reserve witness and changes of the lists (R35). See docs/protocols/witnesses.md.
 *
 * The backend is a sequence of puts, each a map or a batch, and a rollback keeps any prefix. A record is the highest position that a witness has seen.
 * Each server may be silent in any call. A set of servers is a bit mask.
 *
 *   Map  Witnesses  Fallback list
 *   0    0 to 4     none            before cluster version 13
 *   1    0 to 4     0 to 5
 *   2    1 to 5     1 to 6          server 0 has left, and two hosts or one zone have servers 1 to 4, so 5 and 6 are a quorum
 *   3    3 to 6     3 to 6          four servers remain, so any two are a quorum
 *
 * The counted exceptions are omitted, since they have no guarantee. rollback.pml covers the boots, the waivers and the order of the calls.
 */

#define LAST_POSITION 4
#define LAST_MAP 3
#define SERVER_COUNT 7
#define ALL_SERVERS 127

#define get_witnesses(map) ((map) <= 1 -> 31 : ((map) == 2 -> 62 : 120))
#define get_fallback(map) ((map) == 0 -> 0 : ((map) == 1 -> 63 : ((map) == 2 -> 126 : 120)))

byte position, map_at[LAST_POSITION + 1], record[SERVER_COUNT];
/* The last position that a successful round has covered, the map of that round, and the last position that was answered. */
byte protected, protected_map, acknowledged;
hidden byte size[ALL_SERVERS + 1];

#define has_majority(set, map) (2 * size[(set) & get_witnesses(map)] > size[get_witnesses(map)])
#ifdef MUTANT_ANY_TWO_SERVERS
#define has_write_quorum(set, map) (size[set] >= 2)
#elif defined(MUTANT_NO_FALLBACK)
#define has_write_quorum(set, map) has_majority(set, map)
#else
#define has_write_quorum(set, map) (has_majority(set, map) || has_fallback_quorum(set, map))
#endif
#define has_fallback_quorum(set, map) (size[(set) & get_fallback(map)] >= (size[get_fallback(map)] < 6 -> 2 : 3) || (map) == 2 && ((set) & 96) == 96)

#define has_half(set, map) (2 * size[(set) & get_witnesses(map)] >= size[get_witnesses(map)])
#ifdef MUTANT_CHECK_ONLY_ASKS_RESERVE
#define has_check_quorum(set, map) has_half(set, map)
#else
#define has_check_quorum(set, map) (has_half(set, map) && !has_fallback_quorum(ALL_SERVERS & ~(set), map))
#endif

/* A snapshot may end at any map from the protected one on, and its check reads that map's lists. */
#ifdef MUTANT_ONLY_CURRENT_LISTS
#define is_required(map) ((map) == owner_map)
#elif defined(MUTANT_ONLY_PROTECTED_LISTS)
#define is_required(map) ((map) == protected_map)
#elif defined(PROBE_OWNER_SKIPS_A_MAP)
#define is_required(map) ((map) == protected_map || (map) == owner_map)
#else
#define is_required(map) ((map) >= protected_map && (map) <= owner_map)
#endif

active proctype run_cluster() {
	byte responsive, index, snapshot, owner_map;
	bool is_recorded, holds_acknowledged_writes, has_two_records, tolerates_three_silent, has_no_new_wait;
	d_step {
		for (index : 1 .. ALL_SERVERS) { size[index] = size[index >> 1] + (index & 1) };
		index = 0
	}
	do
	:: d_step { position < LAST_POSITION -> position++; map_at[position] = map_at[position - 1] }
	:: d_step { position < LAST_POSITION && map_at[position] < LAST_MAP -> position++; map_at[position] = map_at[position - 1] + 1 }
	:: atomic { /* A round. */
		protected < position ->
		owner_map = map_at[position];
#ifdef PROBE_OWNER_LAGS
		select(owner_map : protected_map .. map_at[position]);
#endif
		select(responsive : 0 .. ALL_SERVERS);
		d_step {
			is_recorded = true;
			for (index : 0 .. LAST_MAP) { is_recorded = is_recorded && (!is_required(index) || has_write_quorum(responsive, index)) };
			/* Three silent servers stop no round, while two remain. */
			tolerates_three_silent = is_recorded || protected_map == 0 || size[responsive] < SERVER_COUNT - 3 || size[responsive & get_fallback(owner_map)] < 2;
			assert(tolerates_three_silent);
			if
			:: is_recorded ->
				protected = position; protected_map = owner_map;
				for (index : 0 .. SERVER_COUNT - 1) { record[index] = ((responsive >> index & 1) -> position : record[index]) }
			:: else /* The records of a failed round could only refute more. */
			fi;
#ifdef MUTANT_ANSWER_UNPROTECTED
			acknowledged = position;
#else
			acknowledged = protected;
#endif
			responsive = 0; index = 0; owner_map = 0; is_recorded = false; tolerates_three_silent = false
		}
	}
	:: atomic { /* A rollback, and the check of its boot. */
		select(snapshot : 0 .. position);
		d_step {
			/* In the worst case, exactly those servers answer that do not refute the snapshot. */
			for (index : 0 .. SERVER_COUNT - 1) { responsive = responsive | (record[index] <= snapshot) << index };
			/* A start asks every server. So whatever map an owner has used, a loss needs two silent ones. */
			has_two_records = snapshot >= acknowledged || size[responsive] <= SERVER_COUNT - 2;
			assert(has_two_records);
#ifndef ONLY_TWO_RECORDS
			holds_acknowledged_writes = !has_check_quorum(responsive, map_at[snapshot]) || snapshot >= acknowledged;
			assert(holds_acknowledged_writes);
#endif
#ifdef PROBE_START_BESIDE_HALF
			has_no_new_wait = !has_half(responsive, map_at[snapshot]) || has_check_quorum(responsive, map_at[snapshot]);
			assert(has_no_new_wait);
#endif
			responsive = 0; index = 0; snapshot = 0; holds_acknowledged_writes = false; has_two_records = false; has_no_new_wait = false
		}
	}
	od
}
