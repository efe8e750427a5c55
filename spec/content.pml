/*
 * R41: under a content-addressed rule, only the bytes that a key names become its version.
 *
 * An operator sets the rule, which the owner has when the command returns, and the gateway at any later time. While the gateway
 * reads an upload's part for its SHA-256, a client uploads the part again. A put is the case in which that never happens.
 */
#define CHANGE_COUNT 3
#define ATTEMPT_COUNT 4
#define UNCHECKED 0
#define MATCHES 1
#define DIFFERS 2

bit owner_has_rule, gateway_has_rule, part_matches;
/* An ID names the request that wrote the part. The bytes of an ID never change. */
byte part_id = 1;

#define stores_named_bytes (!owner_has_rule || part_matches)
#define refusal_justified (!part_matches)

#ifdef MUTANT_ANY_PARTS
#define current_check check
#else
#define current_check (checked_part_id == part_id -> check : UNCHECKED)
#endif
#ifdef MUTANT_GATEWAY_DECIDES
#define is_admitted (current_check != DIFFERS)
#else
#define is_admitted (current_check == MATCHES)
#endif

active proctype operator() {
	owner_has_rule = 1;
	gateway_has_rule = 1
}

active proctype uploader() {
	do
	:: atomic { part_id <= CHANGE_COUNT -> part_id++; if :: part_matches = 0 :: part_matches = 1 fi }
	:: break
	od
}

active proctype completion() {
	byte attempt, check, checked_part_id;
	bit must_check;
	must_check = gateway_has_rule;
	for (attempt : 1 .. ATTEMPT_COUNT) {
		if
		:: atomic { must_check -> checked_part_id = part_id; check = (part_matches -> MATCHES : DIFFERS) }
		:: else
		fi;
		atomic { /* The owner decides. */
			if
			:: !owner_has_rule || is_admitted -> assert(stores_named_bytes); goto done
			:: owner_has_rule && current_check == DIFFERS -> assert(refusal_justified); goto done
			:: else -> must_check = 1
			fi
		}
	}
done:
	skip
}
