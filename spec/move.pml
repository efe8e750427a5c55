/*
 * Moving a slot: R26 of docs/protocols, for one write-once key, such as a fence or a log batch.
 *
 * Replicas 0 to 2 are the source set, and 3 to 5 the target set. A server that is in both sets shares its value
 * between two replicas, which only adds copies. Layout 0 has the source in use, layout 1 is the switch, and layout 2
 * ends it. Each replica, and the client, learns of a committed layout at any time or never. The copy before the
 * switch only adds copies, and is omitted.
 *
 * The model takes R3 from quorum.pml: a replica that lost its disk announces its boot to each peer and then merges
 * that peer, value and layout alike, and two replies pair only if they agree on both boots.
 */

#ifndef LOSS_LIMIT
#define LOSS_LIMIT 1
#endif
#define NONE 6
#define OLD_LAYOUT 0
#define SWITCH_LAYOUT 1
#define FINAL_LAYOUT 2

#define is_source(replica) ((replica) < 3)
#define get_peer(replica, offset) ((replica) / 3 * 3 + ((replica) + (offset)) % 3)
#define get_record(replica, peer) record[(replica) * 3 + (peer) % 3]
#define is_caught_up(replica) ((replica) != recovering)

bool has_value[6];
byte layout[6];
byte record[18];
bool has_imported[6];
byte committed_layout;

/* At most one replica recovers from the loss of its disk. It has merged merged_count peers. */
byte recovering = NONE;
byte merged_count, loss_count;

/* A saved reply: its sender, and the sender's records. Index 0 is the client's, 1 the coordinator's, and 2 an importer's. */
#define CLIENT 0
#define COORDINATOR 1
#define IMPORTER 2
byte saved_replica[3] = NONE;
byte saved_record[9];
byte importer = NONE;

bool put_succeeded, get_returned_absent;

#ifdef MUTANT_SERVE_BEFORE_IMPORT
#define is_in_use(replica) (is_source(replica) -> layout[replica] == OLD_LAYOUT : layout[replica] >= SWITCH_LAYOUT)
#elif defined(MUTANT_SOURCE_KEEPS_SERVING)
#define is_in_use(replica) (is_source(replica) -> layout[replica] < FINAL_LAYOUT : has_imported[replica] || layout[replica] == FINAL_LAYOUT)
#else
#define is_in_use(replica) (is_source(replica) -> layout[replica] == OLD_LAYOUT : has_imported[replica] || layout[replica] == FINAL_LAYOUT)
#endif
#define is_serving(replica) (is_caught_up(replica) && is_in_use(replica))

#define has_other_reply(caller, replica) \
	(saved_replica[caller] != NONE && saved_replica[caller] != (replica) && is_source(saved_replica[caller]) == is_source(replica))
#define forms_quorum(caller, replica) (has_other_reply(caller, replica) && \
	saved_record[(caller) * 3 + (replica) % 3] == get_record(replica, replica) && \
	saved_record[(caller) * 3 + saved_replica[caller] % 3] == get_record(replica, saved_replica[caller]))

#ifdef MUTANT_IMPORT_BEFORE_SOURCE_STOPS
#define can_export(replica) (is_source(replica) && is_caught_up(replica) && layout[replica] < FINAL_LAYOUT)
#else
#define can_export(replica) (is_source(replica) && is_caught_up(replica) && layout[replica] == SWITCH_LAYOUT)
#endif
#ifdef MUTANT_IMPORT_FROM_ONE_SOURCE
#define completes_import(replica) true
#elif defined(MUTANT_IMPORT_WITHOUT_BOOT_ID_AGREEMENT)
#define completes_import(replica) has_other_reply(IMPORTER, replica)
#else
#define completes_import(replica) forms_quorum(IMPORTER, replica)
#endif
#ifdef MUTANT_FINISH_AFTER_ONE_IMPORT
#define completes_move(replica) true
#elif defined(MUTANT_FINISH_WITHOUT_BOOT_ID_AGREEMENT)
#define completes_move(replica) has_other_reply(COORDINATOR, replica)
#else
#define completes_move(replica) forms_quorum(COORDINATOR, replica)
#endif

inline save_reply(caller, replica) {
	saved_replica[caller] = replica;
	saved_record[caller * 3] = get_record(replica, 0);
	saved_record[caller * 3 + 1] = get_record(replica, 1);
	saved_record[caller * 3 + 2] = get_record(replica, 2)
}

inline discard_reply(caller) {
	saved_replica[caller] = NONE;
	saved_record[caller * 3] = 0;
	saved_record[caller * 3 + 1] = 0;
	saved_record[caller * 3 + 2] = 0
}

/* A source deletes its keys once the move has ended. */
inline adopt_layout(replica, version) {
	layout[replica] = (version > layout[replica] -> version : layout[replica]);
	has_value[replica] = has_value[replica] && !(is_source(replica) && layout[replica] == FINAL_LAYOUT)
}

proctype run_replica(byte replica) {
	byte peer;
	do
	:: d_step { layout[replica] < committed_layout -> layout[replica]++; adopt_layout(replica, OLD_LAYOUT) }
	/* State reduction: the replicas of a set are symmetric, so only the first loses its disk. */
	:: d_step {
		replica % 3 == 0 && recovering == NONE && loss_count < LOSS_LIMIT && importer != replica ->
		loss_count++;
		recovering = replica;
		get_record(replica, replica)++;
		has_value[replica] = false;
		has_imported[replica] = false;
		layout[replica] = OLD_LAYOUT
	}
	:: d_step {
		recovering == replica ->
		merged_count++;
		peer = get_peer(replica, merged_count);
		get_record(peer, replica) = get_record(replica, replica);
		has_value[replica] = has_value[replica] || has_value[peer];
#ifndef MUTANT_CATCH_UP_IGNORES_LAYOUT
		adopt_layout(replica, layout[peer]);
#endif
		recovering = (merged_count == 2 -> NONE : replica);
		merged_count = merged_count % 2;
		peer = 0
	}
	/* The write of the put, and a reply to the put or one to the get that lacks the value. The layout is read after the write. */
	:: d_step { !put_succeeded && is_serving(replica) && !has_value[replica] -> has_value[replica] = true }
	:: d_step { is_serving(replica) && has_value[replica] != put_succeeded -> save_reply(CLIENT, replica) }
	:: d_step {
		is_serving(replica) && has_value[replica] != put_succeeded && forms_quorum(CLIENT, replica) ->
		get_returned_absent = put_succeeded;
		assert(!get_returned_absent);
		put_succeeded = true;
		discard_reply(CLIENT)
	}
#ifdef MUTANT_LAYOUT_READ_BEFORE_WRITE
	/* The replica read the old layout, and writes only now. */
	:: d_step {
		!put_succeeded && is_source(replica) && loss_count == 0 && forms_quorum(CLIENT, replica) ->
		has_value[replica] = true;
		put_succeeded = true;
		discard_reply(CLIENT)
	}
#endif
	/* An import. State reduction: one runs at a time, since imports do not interact. */
	:: d_step { !is_source(replica) && importer == NONE && layout[replica] == SWITCH_LAYOUT && !has_imported[replica] -> importer = replica }
	:: d_step { importer != NONE && can_export(replica) -> has_value[importer] = has_value[importer] || has_value[replica]; save_reply(IMPORTER, replica) }
	:: d_step {
		importer != NONE && can_export(replica) && completes_import(replica) ->
		has_value[importer] = has_value[importer] || has_value[replica];
		has_imported[importer] = true;
		importer = NONE;
		discard_reply(IMPORTER)
	}
	/* The replies from which the coordinator concludes that the move has ended. */
	:: d_step { committed_layout == SWITCH_LAYOUT && is_caught_up(replica) && has_imported[replica] -> save_reply(COORDINATOR, replica) }
	:: d_step {
		committed_layout == SWITCH_LAYOUT && is_caught_up(replica) && has_imported[replica] && completes_move(replica) ->
		committed_layout = FINAL_LAYOUT;
		discard_reply(COORDINATOR)
	}
	od
}

init {
	byte replica;
	atomic {
		for (replica : 0 .. 5) { run run_replica(replica) }
		committed_layout = SWITCH_LAYOUT
	}
}
