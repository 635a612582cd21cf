/*
 * A quorum of witnesses, and riding out an outage: no app is woken on an heir while the old box can still serve it.
 *
 * lease.pml has the timing of beats and vouches: late messages, drift and evictions. Here a vouch arrives at once or
 * never, since a late one is only worth less. As there, no step is forced, so pauses, cuts and outages need no code,
 * and the bucket may be there for any node while it is away for the others.
 *
 * The store is the worst that we accept: If-Match creates a missing key, so a beat can land after its seal was collected.
 *
 * testing/models/check sets the size:
 *   EDGES  the witnesses of each term
 *   TERMS  how many terms the box may name
 */

#define SHORT 1
#define LONG  2
#define NONE  0

/* The quorums of WitnessTerm */
#ifndef WITHOUT_A_QUORUM_TO_SEAL
#define TO_SEAL (EDGES > 1 -> 2 : 1)
#else
#define TO_SEAL 1
#endif
#ifndef WITHOUT_A_QUORUM_TO_SERVE
#define TO_SERVE (EDGES > 2 -> 2 : 1)
#else
#define TO_SERVE 1
#endif
#ifndef WITHOUT_A_MAJORITY_TO_RIDE
#define TO_RIDE (EDGES / 2 + 1)
#else
#define TO_RIDE 1
#endif
#ifndef WITHOUT_A_QUORUM_TO_END_A_RIDE
#define TO_END_RIDE (EDGES - EDGES / 2)
#else
#define TO_END_RIDE 1
#endif

#define at(term, edge) (((term) - 1) * EDGES + (edge))
#define fall(n)        n = (n > 0 -> n - 1 : 0)

mtype = { LIVE, SEALED, COLLECTED };

typedef Beat {
    byte term;
    bool rides;
    bool onlyToRide;
    byte left
}

/* The box */
Beat acknowledged;
Beat unsettled;
bool sending;
bool landed;                     /* the unsettled beat has landed */
bool running;                    /* the lease proper: it stops when the beats allow no more, and needs a roster read to start */
bool named[TERMS + 1];           /* the terms of all beats since the last that was acknowledged while it ran */
bool allRode;                    /* all those beats said that the box rides out */
byte vouched[TERMS * EDGES];
bool down;

/* The witnesses. One that dies takes no more steps, and seats.pml has those that restart. */
byte promised[TERMS * EDGES];
bool withdrawn[TERMS * EDGES];

/* The bucket */
mtype state = LIVE;
bool stored;
byte storedTerm;
bool storedRides;
bool storedOnlyToRide;
byte watched;
bool proved;                     /* the seal says that the box is known to have stopped */
bool member = true;
bool listed;                     /* the roster lists the box as not known to have stopped */
byte listedTerm;

/* The slot's binding, and its heirs */
bool claimed;
bool marked;                     /* the binding names the old box as one to wait for */
bool woken;

hidden byte e, t, count, allows, serves;

inline vouches(which) {
    count = 0;
    for (e : 0 .. EDGES - 1) { count = count + (vouched[at(which, e)] > 0) }
}

inline withdrawals(which) {
    count = 0;
    if
    :: which != NONE -> for (e : 0 .. EDGES - 1) { count = count + withdrawn[at(which, e)] }
    :: else
    fi
}

inline obey(beat) {
    allows = allows && beat.left > 0;
    if
    :: beat.term != NONE && !beat.onlyToRide -> vouches(beat.term); allows = allows && count >= TO_SERVE
    :: else
    fi
}

/* BeatWriter.allowsUntil and Vouching.allowsUntil */
inline beatsAllow() {
    allows = true;
    obey(acknowledged);
    if :: sending -> obey(unsettled) :: else fi
}

inline lapseIfOver() {
    beatsAllow();
    running = running && allows
}

active proctype OneCopy() {
    do
    :: d_step {
        woken && !down;
        serves = allRode;
        for (t : 1 .. TERMS) { if :: named[t] -> vouches(t); serves = serves && count >= TO_RIDE :: else fi }
        assert(!running && !serves)
    }
    od
}

active proctype Time() {
    do
    :: d_step {
        printf("a tick\n");
        fall(acknowledged.left);
        fall(unsettled.left);
        for (e : 0 .. TERMS * EDGES - 1) { fall(vouched[e]); fall(promised[e]) }
        watched = (stored && watched < LONG -> watched + 1 : watched);
        lapseIfOver()
    }
    od
}

/* ---- The box ---- */

inline bind(beat) {
    named[beat.term] = true;
    allRode = allRode && beat.rides
}

inline forgetOlderBeats() {
    for (t : 0 .. TERMS) { named[t] = false }
    allRode = true;
    bind(acknowledged);
    if :: sending -> bind(unsettled) :: else fi
}

inline send(stating, riding) {
    printf("box sends a beat with term %d, riding %d\n", stating, riding);
    sending = true;
    unsettled.term = stating;
    unsettled.rides = riding;
    unsettled.left = LONG;
#ifndef WITHOUT_RIDING_ON_UNSETTLED_TERMS
    bind(unsettled);
#endif
    lapseIfOver()
}

inline settle() {
    printf("box learns that its beat landed\n");
    acknowledged.term = unsettled.term;
    acknowledged.rides = unsettled.rides;
    acknowledged.onlyToRide = unsettled.onlyToRide;
    acknowledged.left = unsettled.left;
    unsettled.term = NONE;
    unsettled.rides = false;
    unsettled.onlyToRide = false;
    unsettled.left = 0;
    sending = false;
    landed = false;
    lapseIfOver();
#ifndef WITHOUT_RIDING_ON_OLD_TERMS_UNTIL_A_READ
    if :: running -> forgetOlderBeats() :: else fi
#else
    forgetOlderBeats()
#endif
}

#ifndef WITHOUT_A_READ_AFTER_RIDING
#define STILL_A_MEMBER member
#else
#define STILL_A_MEMBER true
#endif

active proctype Box() {
    byte pick;
    do
    :: d_step { !sending -> send(NONE, false) }
    :: atomic {
        !sending;
        select(pick : 1 .. TERMS);
        if
        :: d_step { send(pick, false); pick = 0 }
        :: d_step { send(pick, true); pick = 0 }
        :: d_step { unsettled.onlyToRide = true; send(pick, true); pick = 0 }
        fi
    }
    :: d_step { landed -> settle() }
    :: d_step {
        !running && STILL_A_MEMBER;
        beatsAllow();
        if :: allows -> printf("box reads the roster, and its lease runs\n"); running = true; forgetOlderBeats() :: else fi
    }
    :: d_step { !down && listed -> printf("box loses power\n"); down = true }
    od
}

/* ---- The witnesses: they withdraw of their own accord, or because a warden asks ---- */

#ifndef WITHOUT_WAITING_OUT_A_REVOKED_VOUCH
#define PROMISE_OVER(one) (promised[one] == 0)
#else
#define PROMISE_OVER(one) true
#endif

active proctype Witnesses() {
    byte pick;
    do
    :: atomic {
        select(pick : 0 .. TERMS * EDGES - 1);
        if
        :: d_step {
            !withdrawn[pick] -> printf("witness %d vouches for term %d\n", pick % EDGES, pick / EDGES + 1);
            promised[pick] = SHORT; vouched[pick] = SHORT; pick = 0
        }
        :: d_step {
            !withdrawn[pick] && PROMISE_OVER(pick) -> printf("witness %d withdraws from term %d\n", pick % EDGES, pick / EDGES + 1);
            withdrawn[pick] = true; pick = 0
        }
        :: pick = 0
        fi
    }
    od
}

/* ---- The bucket and the wardens. A seal lands as it is sent: one that lands later has older grounds, which still hold. ---- */

inline seal(certain) {
    printf("the seal lands, with proof %d\n", certain);
    state = SEALED;
    proved = certain
}

#ifndef WITHOUT_DOUBT_OF_A_RIDING_BOX
#define RIDES storedRides
#else
#define RIDES false
#endif
#ifndef WITHOUT_THE_LONG_LEASE_BESIDE_AN_ENDED_RIDE
#define LONG_LEASE_OVER (watched >= LONG)
#else
#define LONG_LEASE_OVER true
#endif
#ifndef WITHOUT_WITHDRAWAL_FROM_THE_SEALED_TERM
#define SEALED_TERM listedTerm
#else
#define SEALED_TERM 1
#endif

active proctype Bucket() {
    do
    :: d_step {
        sending && !landed && state != SEALED -> printf("the beat lands\n");
        landed = true; state = LIVE; stored = true; storedTerm = unsettled.term; storedRides = unsettled.rides; watched = 0;
        storedOnlyToRide = unsettled.onlyToRide
    }
    :: d_step {
        stored && state == LIVE && member;
        withdrawals(storedTerm);
        if
        :: (count >= TO_SEAL && !storedOnlyToRide) || (count >= TO_END_RIDE && LONG_LEASE_OVER) -> seal(true)
        :: else -> if :: watched >= LONG -> seal(!RIDES) :: else fi
        fi
    }
    :: d_step {
        state == SEALED && member -> printf("the roster drops the box\n");
        member = false; listed = !proved; listedTerm = storedTerm
    }
    :: d_step { state == SEALED && !member -> printf("the beat is collected\n"); state = COLLECTED }
    :: d_step {
        listed;
        withdrawals(SEALED_TERM);
        if :: count >= TO_END_RIDE -> printf("withdrawals take the box off the list\n"); listed = false :: else fi
    }
    :: d_step { listed && down -> printf("an operator says that the box is down\n"); listed = false }
    od
}

/* ---- The heirs. The first claims from the old box, and any later one from the heir before it. ---- */

active proctype Heirs() {
    do
    :: d_step { !member && !claimed -> printf("an heir claims\n"); claimed = true; marked = listed }
    :: d_step {
        claimed -> printf("another heir claims\n");
#ifndef WITHOUT_CARRYING_THE_MARK
        marked = marked && listed
#else
        marked = false
#endif
    }
    :: d_step { claimed && !(marked && listed) -> printf("the heir wakes an app\n"); woken = true }
    od
}
