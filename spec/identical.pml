/*
 * R31: under a create-only rule, a completion succeeds beside an existing version only if it has that version's bytes.
 *
 * All bodies have one size and one MD5. While a gateway compares the upload's part with the key's version, a client
 * uploads the part again, and an administrator deletes the key, which another client creates again. A put is the
 * case in which the part is never uploaded again. Each decision of the owner is atomic.
 */
#define CHANGE_COUNT 4
#define ATTEMPT_COUNT 4

/* An ID names the request that wrote a version or a part. version_id is 0 while the key is absent. */
byte version_id = 1, part_id = 2, last_id = 2;
bit version_bytes, part_bytes;

#define bytes_unchanged (part_bytes == version_bytes)
#define refusal_justified (part_bytes != version_bytes)

#ifdef MUTANT_ANY_VERSION
#define is_version_compared (compared_version_id != 0)
#else
#define is_version_compared (compared_version_id == version_id)
#endif
#ifdef MUTANT_ANY_PARTS
#define is_part_compared true
#else
#define is_part_compared (compared_part_id == part_id)
#endif

active proctype other_clients() {
	do
	:: atomic {
		last_id < 2 + CHANGE_COUNT -> last_id++;
		if
		:: part_id = last_id; if :: part_bytes = 0 :: part_bytes = 1 fi
		:: version_id != 0 -> version_id = 0
		:: version_id == 0 -> version_id = last_id; if :: version_bytes = 0 :: version_bytes = 1 fi
		fi
	}
	:: break
	od
}

active proctype completion() {
	byte attempt, compared_version_id, compared_part_id;
	bit read_bytes, has_equal_bytes;
	for (attempt : 1 .. ATTEMPT_COUNT) {
		atomic { /* The owner decides. */
			if
			:: version_id == 0 -> goto done
			:: version_id != 0 && is_version_compared && is_part_compared ->
				if
				:: has_equal_bytes -> assert(bytes_unchanged)
				:: else -> assert(refusal_justified)
				fi;
				goto done
			:: else
			fi
		}
		/* The gateway reads the part, and then the version. The bytes of an ID never change. */
		atomic { compared_part_id = part_id; read_bytes = part_bytes }
		atomic { compared_version_id = version_id; has_equal_bytes = (read_bytes == version_bytes) }
	}
done:
	skip
}
