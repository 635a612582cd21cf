/*
 * An operator's edit has one maker. A snapshot shuts no run out, and no run serves a version that a confirmed restore has replaced.
 *
 * The operator reads the head, gives the slot's owner an order, and reads the head again once that is answered. If the head has not
 * changed, it makes the edit itself, by a put that may land at any later time. The owner opens the volume as its claim lands, or when
 * its app wakes. The app saves, sleeps and is forgotten, and its box may die, which answers the order too. Saves take any time.
 *
 * testing/models/check sets the size:
 *   WRITES  how many heads the owners write
 */

mtype = { snapshot, restore, reading, asking, sent, confirmed };

byte tag, writes;               /* the head's, and how many of them owners have used */
bool isEdited;                  /* the head lists the edit's snapshot */

/* The box's two openings: one that was made at the claim and waits for the app, and the app's own. Each has its last tag, or 0. */
byte ahead, held;
bool aheadIsEdited, heldIsEdited;
bool hasJustClaimed = true, runs;

mtype edit, stage = reading;
byte before;
bool isOrdered, closedAhead;

inline write(opening) {
    writes++; tag++; opening = tag
}

inline answer() {
    isOrdered = false; closedAhead = false
}

inline check() {
    assert(!(edit == snapshot && runs && held != tag));
    assert(!(edit == restore && stage == confirmed && runs && !heldIsEdited))
}

proctype Box() {
end:
    do
    :: d_step {
        hasJustClaimed && writes < WRITES ->
        printf("the box opens the volume as its claim lands\n");
        hasJustClaimed = false; write(ahead); aheadIsEdited = isEdited
    }
    :: d_step { hasJustClaimed -> hasJustClaimed = false }
    :: d_step {
        !hasJustClaimed && !runs && (held || ahead || writes < WRITES) ->
        printf("the app wakes\n");
        if
        :: held
        :: !held && ahead -> held = ahead; heldIsEdited = aheadIsEdited; ahead = 0
        :: else -> write(held); heldIsEdited = isEdited
        fi;
        runs = true; check()
    }
    :: d_step { runs && held == tag && writes < WRITES -> printf("it saves\n"); write(held) }
    :: d_step { runs -> printf("it sleeps\n"); runs = false }
    :: d_step { !runs && held -> printf("its volume is closed\n"); held = 0 }
    :: d_step {
        !hasJustClaimed ->
        printf("the box dies, and an heir claims\n");
        runs = false; held = 0; ahead = 0; hasJustClaimed = true; answer()
    }

#if defined(WITHOUT_CLOSING_WHAT_WAS_OPENED_AHEAD)
    :: d_step { isOrdered && !hasJustClaimed -> closedAhead = true }
#else
    :: d_step { isOrdered && !hasJustClaimed -> printf("the order closes what was opened ahead\n"); ahead = 0; closedAhead = true }
#endif
    :: d_step { closedAhead && !held -> printf("the owner answers, since the app has nothing open\n"); answer() }
    :: d_step {
        closedAhead && held == tag && edit == snapshot && !isEdited ->
        printf("the owner takes the snapshot, and answers\n");
        tag++; held = tag; isEdited = true; answer()
    }
#ifdef WITHOUT_WAITING_FOR_THE_SNAPSHOT
    :: d_step { closedAhead && held && edit == snapshot -> printf("the owner tires of waiting, and answers\n"); answer() }
#endif
    :: atomic {
        closedAhead && held && edit == restore && !runs ->
        if
        :: held == tag && !isEdited -> printf("the owner restores\n"); tag++; isEdited = true
        :: printf("the owner gives up\n")
        fi;
#ifndef WITHOUT_CLOSING_AFTER_A_RESTORE
        held = 0;
#endif
        answer()
    }
    od
}

proctype Operator() {
end:
    do
    :: d_step { stage == reading && isEdited -> printf("the edit is confirmed\n"); stage = confirmed; check() }
    :: d_step { stage == reading && !isEdited -> printf("the operator reads the head\n"); before = tag; stage = asking; isOrdered = true }
    :: d_step { stage == asking && !isOrdered -> printf("it reads the head again\n"); stage = (tag == before -> sent : reading) }
    :: d_step {
        stage == sent ->
        if
        :: tag == before -> printf("its own edit lands\n"); tag++; isEdited = true; check()
        :: else
        fi;
        stage = reading
    }
    od
}

init {
    atomic {
        tag = 1;
        if :: edit = snapshot :: edit = restore fi;
        run Box(); run Operator()
    }
}
