/*
 * Replica recovery: R3 of docs/architecture.md, for one write-once key on three replicas.
 *
 * Replica 0 can lose its disk or roll back at a restart; for one write-once key
 * both remove the value. With ANY_REPLICA_LOSES_DISK every replica can, but only
 * while no other replica is still recovering from such a loss. Every replica
 * can restart with its disk intact. At most one process runs per replica.
 *
 * Boot IDs are unique and are compared only for equality, since neither the disk
 * nor a clock can order them. The records of peers' boot IDs are volatile.
 *
 * How a replica learns a peer's boot ID:
 *   default                 weaker than R3: from the peer's announcement, or from
 *                           the reply to its own. Delivery is instantaneous.
 *   DELAYED_ANNOUNCEMENTS   as default, and a copy of an earlier announcement
 *                           can arrive at any time.
 *   DELAYED_REPLIES         as default, and the reply to an announcement can be
 *                           delayed. No message is duplicated.
 *   FETCH_BOOT_ID           R3: only from the reply to its own latest
 *                           fetch from that peer. An announcement only triggers a
 *                           fetch, and is acknowledged once the record equals the
 *                           announced ID. Fetches start at any time, which covers
 *                           delayed and duplicate announcements, and their replies
 *                           are delayed without bound.
 */

#ifndef RESTART_LIMIT
#define RESTART_LIMIT 3
#endif
#define REPLICA_COUNT 3
#define NO_REPLICA REPLICA_COUNT
#define UNKNOWN_BOOT_ID 0

#define get_pair_index(replica, peer) ((replica) * REPLICA_COUNT + (peer))
#define get_known_boot_id(replica, peer) known_boot_id[get_pair_index(replica, peer)]
#define get_boot_id(replica) get_known_boot_id(replica, replica)
#define get_pending_boot_id(replica, peer) pending_boot_id[get_pair_index(replica, peer)]
#define is_announced(replica, peer) announced[get_pair_index(replica, peer)]
#define is_merged(replica, peer) merged[get_pair_index(replica, peer)]
#define get_next_peer(replica) (((replica) + 1) % REPLICA_COUNT)
#define get_previous_peer(replica) (((replica) + 2) % REPLICA_COUNT)

/* Replica state. */
bool has_value[REPLICA_COUNT];
byte known_boot_id[REPLICA_COUNT * REPLICA_COUNT] = 1;
byte pending_boot_id[REPLICA_COUNT * REPLICA_COUNT]; /* Boot ID in a reply that is in flight. */
bool announced[REPLICA_COUNT * REPLICA_COUNT] = true;
bool merged[REPLICA_COUNT * REPLICA_COUNT] = true;
byte restart_count;
byte last_loss_replica;

/*
 * Client state. The client saves any one reply and pairs it with any later one,
 * which covers retries and delayed requests and replies. The get starts at any
 * time after the put returned success.
 */
bool put_succeeded;
byte saved_replica = NO_REPLICA;
byte saved_boot_id[REPLICA_COUNT];
bool get_returned_absent;

#ifdef MUTANT_BOOT_IDS_READ_BEFORE_WRITE
/* Boot IDs that replica 1 read for its reply before it applied the put. */
byte early_boot_id[REPLICA_COUNT];
#endif

#define has_announced_to_both(replica) \
	(is_announced(replica, get_next_peer(replica)) && is_announced(replica, get_previous_peer(replica)))
#ifdef MUTANT_CATCH_UP_FROM_ONE_PEER
#define is_serving(replica) (has_announced_to_both(replica) && \
	(is_merged(replica, get_next_peer(replica)) || is_merged(replica, get_previous_peer(replica))))
#else
#define is_serving(replica) (has_announced_to_both(replica) && \
	is_merged(replica, get_next_peer(replica)) && is_merged(replica, get_previous_peer(replica)))
#endif

#ifdef MUTANT_MERGE_BEFORE_ANNOUNCEMENT
#define can_merge(replica, peer) true
#else
#define can_merge(replica, peer) is_announced(replica, peer)
#endif

/* State reduction: replicas 1 and 2 are symmetric, so replica 1 restarts first. */
#define can_restart(replica) (restart_count < RESTART_LIMIT && ((replica) != 2 || get_boot_id(1) > 1))

#ifdef ANY_REPLICA_LOSES_DISK
#define can_lose_disk(replica) ((replica) == last_loss_replica || is_serving(last_loss_replica))
#else
#define can_lose_disk(replica) ((replica) == 0)
#endif

#define has_other_reply(replica) (saved_replica != NO_REPLICA && saved_replica != (replica))
#ifdef MUTANT_NO_BOOT_ID_AGREEMENT
#define forms_quorum(replica) has_other_reply(replica)
#else
#define forms_quorum(replica) (has_other_reply(replica) && \
	saved_boot_id[replica] == get_boot_id(replica) && \
	saved_boot_id[saved_replica] == get_known_boot_id(replica, saved_replica))
#endif

/*
 * State reduction: a peer's ID in the saved reply is compared only with that
 * peer's current ID, so an outdated one is stored as UNKNOWN_BOOT_ID.
 */
#define get_current_known_boot_id(replica, peer) \
	(get_known_boot_id(replica, peer) == get_boot_id(peer) -> get_boot_id(peer) : UNKNOWN_BOOT_ID)

inline save_reply(replica) {
	saved_replica = replica;
	saved_boot_id[0] = get_current_known_boot_id(replica, 0);
	saved_boot_id[1] = get_current_known_boot_id(replica, 1);
	saved_boot_id[2] = get_current_known_boot_id(replica, 2)
}

inline complete_put() {
	put_succeeded = true;
	saved_replica = NO_REPLICA;
	saved_boot_id[0] = UNKNOWN_BOOT_ID;
	saved_boot_id[1] = UNKNOWN_BOOT_ID;
	saved_boot_id[2] = UNKNOWN_BOOT_ID
}

inline reset_peer_state(replica, peer) {
	get_known_boot_id(replica, peer) = UNKNOWN_BOOT_ID;
	get_pending_boot_id(replica, peer) = UNKNOWN_BOOT_ID;
	is_announced(replica, peer) = false;
	is_merged(replica, peer) = false
}

inline restart_replica(replica) {
	restart_count++;
	get_boot_id(replica)++;
	saved_boot_id[replica] = (replica == saved_replica -> saved_boot_id[replica] : UNKNOWN_BOOT_ID);
	reset_peer_state(replica, get_next_peer(replica));
	reset_peer_state(replica, get_previous_peer(replica))
}

proctype run_replica(byte replica) {
	do
	:: d_step { can_restart(replica) -> restart_replica(replica) }
	:: d_step {
		can_restart(replica) && can_lose_disk(replica) ->
		has_value[replica] = false;
		last_loss_replica = replica;
		restart_replica(replica)
	}
	/* The write of the put. A write after put_succeeded only adds a copy and is omitted. */
	:: d_step { !put_succeeded && is_serving(replica) && !has_value[replica] -> has_value[replica] = true }
	/* A reply to the put. The boot IDs are read after the write. */
	:: d_step { !put_succeeded && is_serving(replica) && has_value[replica] -> save_reply(replica) }
	:: d_step { !put_succeeded && is_serving(replica) && has_value[replica] && forms_quorum(replica) -> complete_put() }
	/* A reply to the get. A quorum that includes the value satisfies the property. */
	:: d_step { put_succeeded && is_serving(replica) && !has_value[replica] -> save_reply(replica) }
	:: d_step {
		put_succeeded && is_serving(replica) && !has_value[replica] && forms_quorum(replica) ->
		get_returned_absent = true;
		assert(!get_returned_absent)
	}
#ifdef MUTANT_BOOT_IDS_READ_BEFORE_WRITE
	:: d_step {
		replica == 1 && is_serving(1) ->
		early_boot_id[0] = get_known_boot_id(1, 0);
		early_boot_id[1] = get_boot_id(1)
	}
	:: d_step {
		replica == 1 && !put_succeeded && saved_replica == 0 && early_boot_id[1] == get_boot_id(1) &&
		saved_boot_id[0] == early_boot_id[0] && saved_boot_id[1] == early_boot_id[1] ->
		has_value[1] = true;
		complete_put()
	}
#endif
	od
}

/* Requests from replica to peer. The peer answers them even while it is recovering. */
proctype synchronize_peer(byte replica; byte peer) {
	do
#ifdef FETCH_BOOT_ID
	:: d_step {
		get_known_boot_id(replica, peer) != get_boot_id(peer) ->
		get_pending_boot_id(replica, peer) = get_boot_id(peer)
	}
	:: d_step {
		get_pending_boot_id(replica, peer) != UNKNOWN_BOOT_ID ->
		get_known_boot_id(replica, peer) = get_pending_boot_id(replica, peer);
		get_pending_boot_id(replica, peer) = UNKNOWN_BOOT_ID
	}
	:: d_step {
		!is_announced(replica, peer) && get_known_boot_id(peer, replica) == get_boot_id(replica) ->
		is_announced(replica, peer) = true
	}
#elif defined(DELAYED_REPLIES)
	:: d_step {
		!is_announced(replica, peer) && get_pending_boot_id(replica, peer) == UNKNOWN_BOOT_ID ->
		get_known_boot_id(peer, replica) = get_boot_id(replica);
		get_pending_boot_id(replica, peer) = get_boot_id(peer)
	}
	:: d_step {
		get_pending_boot_id(replica, peer) != UNKNOWN_BOOT_ID ->
		get_known_boot_id(replica, peer) = get_pending_boot_id(replica, peer);
		get_pending_boot_id(replica, peer) = UNKNOWN_BOOT_ID;
		is_announced(replica, peer) = true
	}
#else
	:: d_step {
		!is_announced(replica, peer) ->
		get_known_boot_id(peer, replica) = get_boot_id(replica);
		get_known_boot_id(replica, peer) = get_boot_id(peer);
		is_announced(replica, peer) = true
	}
#endif
#if defined(DELAYED_ANNOUNCEMENTS) && !defined(FETCH_BOOT_ID)
	:: d_step { get_boot_id(replica) > 1 -> get_known_boot_id(peer, replica) = get_boot_id(replica) - 1 }
#endif
	:: d_step {
		!is_merged(replica, peer) && can_merge(replica, peer) ->
		has_value[replica] = has_value[replica] || has_value[peer];
		is_merged(replica, peer) = true
	}
	od
}

init {
	byte replica;
	atomic {
		for (replica : 0 .. REPLICA_COUNT - 1) {
			run run_replica(replica);
			run synchronize_peer(replica, get_next_peer(replica));
			run synchronize_peer(replica, get_previous_peer(replica))
		}
	}
}
