/*
 * Replica recovery and exclusion: R3 and R25 of docs/protocols, for one write-once key on one replica set.
 *
 * A process keeps the highest boot ID that it has heard for each position, on its disk. An even ID names a run of
 * a process. The next odd ID excludes that run. A process chooses any unused ID above its record of itself.
 *
 * Any process can restart. A disk can be emptied, or rolled back to its snapshot, but only while no other is
 * recovering from such a loss. With REPLACEMENT, process 3 takes position 0 with an empty disk or the snapshot while
 * process 0 keeps running. Any process excludes any peer at any time, so no timeout is trusted. With OPERATOR, a
 * process that has lost no disk may be told to catch up without an excluded peer, after which it loses none.
 *
 * BOOT_LIMIT bounds the new boot IDs, and EXCLUSION_LIMIT the exclusions.
 */

#ifndef BOOT_LIMIT
#define BOOT_LIMIT 1
#endif
#ifndef EXCLUSION_LIMIT
#define EXCLUSION_LIMIT 1
#endif
#ifndef RESTART_LIMIT
#define RESTART_LIMIT BOOT_LIMIT
#endif
#ifdef REPLACEMENT
#define PROCESS_COUNT 4
#else
#define PROCESS_COUNT 3
#endif
#define NO_PROCESS 4
#define FIRST_BOOT_ID 2

#define get_position(process) ((process) % 3)
#define get_next(process) (((process) + 1) % 3)
#define get_previous(process) (((process) + 2) % 3)
#define get_third(process, peer) (3 - get_position(process) - get_position(peer))
#define get_record(process, position) record[(process) * 3 + (position)]
#define get_progress(process, position) progress[(process) * 3 + (position)]
#define is_excluded(process, position) (get_record(process, position) % 2 == 1)
#define is_current(process) (boot_id[process] == get_record(process, get_position(process)))
#define is_running(process) ((process) < 3 || has_replacement)
#define has_same_records(left, right) (get_record(left, 0) == get_record(right, 0) && \
	get_record(left, 1) == get_record(right, 1) && get_record(left, 2) == get_record(right, 2))

/* The values of progress. Any change of a record resets it. */
#define UNCONFIRMED 0
#define CONFIRMED 1 /* The peer's current run has shown that it durably holds the same records. */
#define MERGED 2

/* On disk. */
bool has_value[PROCESS_COUNT];
byte record[PROCESS_COUNT * 3] = FIRST_BOOT_ID;
/* 1 + the position whose current exclusion this disk covers: it holds every write that the position acknowledged. */
byte covered[PROCESS_COUNT];
/* The disk was emptied, and has not caught up since. */
bool is_blank[PROCESS_COUNT];

/* In memory. */
byte boot_id[PROCESS_COUNT] = FIRST_BOOT_ID;
bool is_serving[PROCESS_COUNT] = true;
byte progress[PROCESS_COUNT * 3];
/* 1 + the position that catch-up may skip, since the other peer covers it or the operator said so. */
byte skipped[PROCESS_COUNT];

/* One snapshot. */
byte snapshot_owner = NO_PROCESS;
bool snapshot_has_value;
byte snapshot_record[3];
byte snapshot_covered;

byte restart_count, boot_count, exclusion_count;
byte used_boot_ids[3];
byte lossy_process = NO_PROCESS;
bool has_replacement, has_operator_acted;

/* The client saves any one reply and pairs it with any later one. The get starts after the put has succeeded. */
bool put_succeeded, get_returned_absent;
byte saved_position = NO_PROCESS;
byte saved_record[3];

hidden byte element, new_id;

#define can_lose_disk(process) (!has_operator_acted && (lossy_process == NO_PROCESS || lossy_process == (process)))

#define has_other_reply(process) (saved_position != NO_PROCESS && saved_position != get_position(process))
#ifdef MUTANT_NO_BOOT_ID_AGREEMENT
#define forms_quorum(process) has_other_reply(process)
#elif defined(MUTANT_EXCLUDED_REPLICA_COUNTS)
#define forms_quorum(process) (has_other_reply(process) && \
	saved_record[get_position(process)] / 2 == boot_id[process] / 2 && \
	saved_record[saved_position] / 2 == get_record(process, saved_position) / 2)
#else
#define forms_quorum(process) (has_other_reply(process) && saved_record[get_position(process)] == boot_id[process] && \
	saved_record[saved_position] == get_record(process, saved_position))
#endif

#ifdef MUTANT_SKIP_UNCOVERED_PEER
#define can_skip(process, position) is_excluded(process, position)
#elif defined(MUTANT_CATCH_UP_FROM_ONE_PEER)
#define can_skip(process, position) (get_progress(process, get_third(process, position)) != UNCONFIRMED)
#else
#define can_skip(process, position) (skipped[process] == 1 + (position) || covered[process] == 1 + (position))
#endif
#define has_reached(process, position, step) (get_progress(process, position) >= (step) || can_skip(process, position))
#define has_reached_all(process, step) \
	((get_progress(process, get_next(process)) >= (step) || get_progress(process, get_previous(process)) >= (step)) && \
	has_reached(process, get_next(process), step) && has_reached(process, get_previous(process), step))

#ifdef MUTANT_CONFIRM_OWN_RECORD_ONLY
#define can_confirm(process, peer) (get_record(peer, get_position(process)) == boot_id[process])
#elif defined(MUTANT_MERGE_BEFORE_ANNOUNCEMENT)
#define can_confirm(process, peer) true
#else
#define can_confirm(process, peer) (is_current(peer) && has_same_records(process, peer))
#endif

inline reset_progress(process) {
	get_progress(process, 0) = UNCONFIRMED;
	get_progress(process, 1) = UNCONFIRMED;
	get_progress(process, 2) = UNCONFIRMED;
	skipped[process] = 0
}

inline set_record(process, position, id) {
	get_record(process, position) = id;
#ifndef MUTANT_COVER_OUTLIVES_EXCLUSION
	covered[process] = (covered[process] == 1 + position -> 0 : covered[process]);
#endif
	is_serving[process] = is_serving[process] && is_current(process);
#ifdef MUTANT_CONFIRM_OWN_RECORD_ONLY
	if
	:: position == get_position(process) -> reset_progress(process)
	:: else
	fi
#else
	reset_progress(process)
#endif
}

inline exclude_peer(process, peer) {
	exclusion_count++;
	new_id = get_record(process, get_position(peer)) + 1;
	set_record(process, get_position(peer), new_id)
}

inline stop_process(process) {
	restart_count++;
	boot_id[process] = 0;
	is_serving[process] = false;
	reset_progress(process)
}

inline load_disk(process, from_snapshot) {
	for (element : 0 .. 2) { get_record(process, element) = (from_snapshot -> snapshot_record[element] : 0) }
	has_value[process] = from_snapshot && snapshot_has_value;
	covered[process] = (from_snapshot -> snapshot_covered : 0);
	is_blank[process] = !from_snapshot;
	lossy_process = process
}

inline save_reply(position, first, second, third) {
	saved_position = position;
	saved_record[0] = first;
	saved_record[1] = second;
	saved_record[2] = third
}

#define get_boot_bit(id) (1 << ((id) / 2 - 1))
#define can_choose(process, id) (!is_current(process) || boot_id[process] == 0) && \
	is_running(process) && boot_count < BOOT_LIMIT && (id) <= FIRST_BOOT_ID + 2 * BOOT_LIMIT && \
	(id) > get_record(process, get_position(process)) && (used_boot_ids[get_position(process)] & get_boot_bit(id)) == 0 && \
	!(has_replacement && (process) == 0)

inline choose_boot_id(process, id) {
	boot_count++;
	used_boot_ids[get_position(process)] = used_boot_ids[get_position(process)] | get_boot_bit(id);
	boot_id[process] = id;
	set_record(process, get_position(process), id)
}

proctype run_process(byte process) {
	do
	:: d_step { is_running(process) && restart_count < RESTART_LIMIT -> stop_process(process) }
	:: d_step {
		is_running(process) && restart_count < RESTART_LIMIT && can_lose_disk(process) ->
		stop_process(process);
		load_disk(process, false)
	}
#ifdef ROLLBACK
	/* State reduction: the positions are symmetric, so only process 0 has a snapshot. */
	:: d_step {
		process == 0 && snapshot_owner == NO_PROCESS && restart_count < RESTART_LIMIT ->
		for (element : 0 .. 2) { snapshot_record[element] = get_record(process, element) }
		snapshot_has_value = has_value[process];
		snapshot_covered = covered[process];
		snapshot_owner = process
	}
	:: d_step {
		is_running(process) && snapshot_owner == get_position(process) && restart_count < RESTART_LIMIT && can_lose_disk(process) ->
		stop_process(process);
		load_disk(process, true)
	}
#endif
#ifdef REPLACEMENT
	:: d_step {
		process == 3 && !has_replacement && can_lose_disk(process) ->
		has_replacement = true;
		stop_process(process);
		load_disk(process, (snapshot_owner == 0))
	}
#endif
	:: d_step { can_choose(process, 4) -> choose_boot_id(process, 4) }
	:: d_step { can_choose(process, 6) -> choose_boot_id(process, 6) }
	:: d_step { can_choose(process, 8) -> choose_boot_id(process, 8) }
	:: d_step {
		is_running(process) && !is_serving[process] && boot_id[process] != 0 && is_current(process) && has_reached_all(process, MERGED) ->
		is_serving[process] = true;
		is_blank[process] = false;
		lossy_process = (lossy_process == process -> NO_PROCESS : lossy_process);
		reset_progress(process)
	}
	/* The write of the put. A write after put_succeeded only adds a copy and is omitted. */
	:: d_step { !put_succeeded && is_serving[process] && !has_value[process] -> has_value[process] = true }
	/* A reply to the put, or one to the get that lacks the value. The boot IDs are read after the write. */
	:: d_step {
		is_serving[process] && has_value[process] != put_succeeded ->
		save_reply(get_position(process), get_record(process, 0), get_record(process, 1), get_record(process, 2))
	}
	:: d_step {
		is_serving[process] && has_value[process] != put_succeeded && forms_quorum(process) ->
		get_returned_absent = put_succeeded;
		assert(!get_returned_absent);
		put_succeeded = true;
		save_reply(NO_PROCESS, 0, 0, 0)
	}
#ifdef MUTANT_BOOT_IDS_READ_BEFORE_WRITE
	/* Process 1 read the first boot IDs for its reply, and writes only now. */
	:: d_step {
		process == 1 && boot_id[1] == FIRST_BOOT_ID && !put_succeeded && saved_position == 0 && saved_record[0] == FIRST_BOOT_ID &&
		saved_record[1] == FIRST_BOOT_ID ->
		has_value[1] = true;
		put_succeeded = true;
		save_reply(NO_PROCESS, 0, 0, 0)
	}
#endif
	od
}

#ifdef MUTANT_RECORD_ANY_BOOT_ID
#define get_heard_id(process, peer, position) \
	((position) == get_position(peer) && boot_id[peer] != 0 && is_current(peer) -> boot_id[peer] : get_record(process, position))
#else
#define get_heard_id(process, peer, position) \
	(get_record(peer, position) > get_record(process, position) -> get_record(peer, position) : get_record(process, position))
#endif
#define has_newer_record(process, peer, position) (get_heard_id(process, peer, position) != get_record(process, position))

/* A blank disk cannot tell a replaced process from its successor. It needs the operator's word that there is none. */
#if defined(MUTANT_BLANK_DISK_TRUSTS_COVER) || !defined(REPLACEMENT)
#define can_trust_cover(process) true
#else
#define can_trust_cover(process) (!is_blank[process])
#endif

#ifdef MUTANT_COVER_FROM_RECOVERING_PEER
#define can_cover_from(peer) true
#else
#define can_cover_from(peer) is_serving[peer]
#endif
#define needs_cover(process, peer) \
	(is_serving[process] && is_excluded(process, get_third(process, peer)) && covered[process] != 1 + get_third(process, peer))

/* What process does with peer. A peer answers even while it recovers. */
proctype synchronize_peer(byte process; byte peer) {
	do
	:: d_step {
		is_running(process) && is_running(peer) && (has_newer_record(process, peer, 0) || has_newer_record(process, peer, 1) || has_newer_record(process, peer, 2)) ->
		for (element : 0 .. 2) {
			if
			:: has_newer_record(process, peer, element) -> new_id = get_heard_id(process, peer, element); set_record(process, element, new_id)
			:: else
			fi
		}
		new_id = 0
	}
	:: d_step {
		boot_id[process] != 0 && is_current(process) && get_progress(process, get_position(peer)) == UNCONFIRMED &&
		boot_id[peer] != 0 && can_confirm(process, peer) && (!is_serving[process] || needs_cover(process, peer) && can_cover_from(peer)) ->
		get_progress(process, get_position(peer)) = CONFIRMED;
		skipped[process] = (!is_serving[process] && can_trust_cover(process) && covered[peer] == 1 + get_third(process, peer) -> covered[peer] : skipped[process])
	}
	/* A merge names the run that it expects. */
	:: d_step {
		get_progress(process, get_position(peer)) == CONFIRMED && boot_id[peer] == get_record(process, get_position(peer)) &&
		(is_serving[process] || has_reached_all(process, CONFIRMED)) ->
		has_value[process] = has_value[process] || has_value[peer];
		get_progress(process, get_position(peer)) = MERGED
	}
	:: d_step {
		is_serving[process] && exclusion_count < EXCLUSION_LIMIT && !is_excluded(process, get_position(peer)) ->
		exclude_peer(process, peer)
	}
#ifdef MUTANT_COVER_WITHOUT_MERGE
	:: d_step { needs_cover(process, peer) && get_progress(process, get_position(peer)) == CONFIRMED -> covered[process] = 1 + get_third(process, peer) }
#elif defined(MUTANT_COVER_BEFORE_PEER_EXCLUDES)
	:: d_step {
		needs_cover(process, peer) && is_serving[peer] ->
		has_value[process] = has_value[process] || has_value[peer];
		covered[process] = 1 + get_third(process, peer)
	}
#else
	:: d_step {
		needs_cover(process, peer) && get_progress(process, get_position(peer)) == MERGED ->
		covered[process] = 1 + get_third(process, peer);
		reset_progress(process)
	}
#endif
#ifdef OPERATOR
	:: d_step {
#ifndef MUTANT_OPERATOR_AFTER_DISK_LOSS
		(lossy_process == NO_PROCESS || lossy_process == peer) &&
#endif
		!is_serving[process] && skipped[process] == 0 && (is_excluded(process, get_position(peer)) || exclusion_count < EXCLUSION_LIMIT) ->
		if
		:: !is_excluded(process, get_position(peer)) ->
			exclude_peer(process, peer)
		:: else
		fi;
		has_operator_acted = true;
		skipped[process] = 1 + get_position(peer)
	}
#endif
	od
}

init {
	byte process, peer;
	atomic {
#ifdef REPLACEMENT
		is_serving[3] = false;
		boot_id[3] = 0;
#endif
		for (process : 0 .. PROCESS_COUNT - 1) {
			run run_process(process);
			for (peer : 0 .. PROCESS_COUNT - 1) {
				if
				:: get_position(process) != get_position(peer) -> run synchronize_peer(process, peer)
				:: else
				fi
			}
		}
	}
}
