/*
 * An app moves between two slots, there and back, and may be deleted at any moment. It never runs twice at once, no confirmed
 * commit is lost, its generation rises with each move, a late order stops nothing, and a confirmed deletion leaves no state.
 *
 * Operators stall between any two calls, die, and take the same steps side by side. An edge routes by any catalog that there has
 * ever been. A write happens when it lands, so one that lands late is one whose writer stalled.
 *
 * An app also wakes with no visitor: by the route in a dead owner's beat, or by one that its box builds from any older catalog.
 *
 * A box here admits requests until it has carried an order out. A real one refuses them sooner, from when it sees the order.
 *
 * Commands set and deploy the app's definition meanwhile. Each adds a key of its own, so a definition is a set of bits. No confirmed
 * key is lost, and no run starts without one. A deploy that follows its app loses only its order at the stop, and stays stored. In the
 * next slot it is ordered again or ended, which here any command may do.
 *
 * Commits are not counted. A copy of the state is LATEST until another commit is saved, and OUTDATED from then on.
 *
 * testing/models/check sets the size:
 *   MOVES      how many moves are begun
 *   DELETES    1 if the app may be deleted
 *   RAISES     how many times an unsettled row gets a new version, as when the app takes a name meanwhile
 *   SEALS      how many owners are sealed. An heir may claim after each.
 *   FOLDS      how many times fences are folded
 *   OPERATORS  how many operators work at once
 *   EDITS      how many commands change the definition, side by side
 *   FOLLOWS    if defined, every deploy follows its app
 *   NO_BEATS   if defined, heirs wake nothing by a beat, which halves the states
 */

#define WAITING 2 /* The most orders in one binding. */
#define VERSIONS (3 * MOVES + RAISES + 4)
#define NOWHERE 2
#define max(a, b) ((a) > (b) -> (a) : (b))

mtype = { LIVE, MOVING, MOVED, DELETING, GONE, STOP, DROP, ADOPT, LATEST, OUTDATED, READ, CHECK, PLACE, WATCH, FETCH, COMMIT,
          DONE, APPLIED, FAILED, TRYING };

/* The catalog. The app's row is its only one, so they have one version. */
byte version = 1;
mtype status = LIVE;
bit home;
byte offset;
bool twoSlots; /* The row had a second slot when the deletion began. */
byte routeAt[VERSIONS] = NOWHERE, offsetAt[VERSIONS];
#ifdef WITHOUT_WAKING_BY_ROUTED_ROWS_ALONE
byte rowAt[VERSIONS] = NOWHERE;
#else
#define rowAt routeAt
#endif

typedef Order { mtype kind; byte v; mtype carried; byte keys };
typedef Slot {
    byte generation, claims, fence, folded, orders; mtype state; Order order[WAITING]; /* The binding. */
    byte keys, deploying, deployOffset; bool defining; /* Its definition, and the orders that wait for that. */
    byte unordered; /* A deploy that is stored with no order. It travels in the high bits of an ADOPT's keys. */
    byte ownKeys;   /* The definition that the owner would start the app with. */
    mtype trial;    /* How far it has got with the deploy. */
    bool owned, running;
    byte inBeat;    /* The catalog that routed the app to a sealed owner, until the heir has used it. */
    bool unheard;   /* The owner's write that carried out an ADOPT has landed, and it has yet to hear so. */
    mtype ownCopy;  /* The state that it would start the app with meanwhile. */
    bool lateCommit /* A sealed owner's commit is on its way, and its condition still holds. */
};
Slot slot[2];

typedef Operator {
    mtype next, row; byte v; bit from; /* The row that it read. */
    mtype kind, carried; byte keys; bit at; /* The order that it is working on. */
    byte generation, claims            /* Of the slot that the app leaves. */
};
Operator operator[OPERATORS];

typedef Editor { mtype next; bool deploys; byte v, keys; bit at };
Editor editor[EDITS + 1];
byte confirmedKeys;

/* The latest run. */
byte lastGeneration, lastClaims, lastSlot = NOWHERE;

byte moves, raises, seals, folds;

hidden byte i, above, named;

#define me operator[o]
#define there slot[me.at]
#define fenceOf(s) max(slot[s].fence, slot[s].folded)
#define canWrite(s) (slot[s].owned && !slot[s].unheard)
#define waits(s, k) (slot[s].order[0].kind == k || slot[s].order[1].kind == k)
#define isMine(n) (there.order[n].kind == me.kind && there.order[n].v == me.v)
#define mineWaits (isMine(0) || isMine(1))

#ifdef WITHOUT_READING_THE_ROW_AGAIN
#define AFTER_READING PLACE
#else
#define AFTER_READING CHECK
#endif

#ifdef WITHOUT_REFUSING_BY_FOLDED_FENCES
#define admits(s, v) (v >= slot[s].fence)
#else
#define admits(s, v) (v >= fenceOf(s))
#endif

#if defined(WITHOUT_THE_GATE_FOR_WAKES)
#define admitsWake(s) true
#elif defined(WITHOUT_THE_VERSION_IN_THE_BEAT)
#define admitsWake(s) admits(s, version)
#else
#define admitsWake(s) admits(s, slot[s].inBeat)
#endif

#ifdef WITHOUT_THE_OFFSET_IN_THE_BEAT
#define offsetInBeat(s) 0
#else
#define offsetInBeat(s) offsetAt[slot[s].inBeat]
#endif

/* A rival may place ADOPT a second time, just as the app is first routed to its new slot. */
#ifdef WITHOUT_ADOPTING_BEFORE_COMMITS
#define mayCommit(s) (canWrite(s) && slot[s].running && !waits(s, DROP))
#else
#define mayCommit(s) (canWrite(s) && slot[s].running && !waits(s, DROP) && !waits(s, ADOPT))
#endif

#ifdef WITHOUT_SETTLING_THE_SAME_VERSION
#define sameRow (status == me.row)
#else
#define sameRow (version == me.v)
#endif

#define hasConfirmedKeys(keys) (((keys) & confirmedKeys) == confirmedKeys)
#define routed (status == LIVE || status == MOVED)
#define deleted (status == DELETING || status == GONE)
#define holdsNothing(s) (!slot[s].state && !slot[s].keys && !slot[s].running && !waits(s, ADOPT))

inline publish(newStatus) {
    status = newStatus;
    version++;
#ifdef WITHOUT_WAKING_BY_ROUTED_ROWS_ALONE
    rowAt[version] = home; offsetAt[version] = offset;
#endif
    if
    :: routed -> routeAt[version] = home; offsetAt[version] = offset
    :: else
    fi;
    printf("catalog %d: the app is %e in slot %d\n", version, status, home)
}

/* Every write that was based on the version before will now be refused. */
inline written(s) {
    slot[s].lateCommit = false;
#ifndef WITHOUT_CONDITIONAL_ORDERS
    for (i : 0 .. OPERATORS - 1) {
        if
        :: operator[i].at == s && (operator[i].next == CHECK || operator[i].next == PLACE) -> operator[i].next = READ
        :: else
        fi
    }
#endif
#if EDITS && !defined(WITHOUT_CONDITIONAL_EDITS)
    for (i : 0 .. EDITS - 1) { editor[i].next = (editor[i].at == s && editor[i].next == PLACE -> READ : editor[i].next) }
#endif
}

/* Only the owner's own verdict makes the version current. */
inline endDeploy(s) {
    slot[s].keys = (slot[s].trial == APPLIED -> slot[s].deploying : slot[s].keys);
    slot[s].deploying = 0; slot[s].deployOffset = 0; slot[s].trial = 0
}

inline save(s) {
    printf("slot %d saves a commit\n", s);
    assert(s == home);
    for (i : 0 .. OPERATORS - 1) { operator[i].carried = (operator[i].carried -> OUTDATED : 0) }
    for (i : 0 .. 2 * WAITING - 1) { slot[i % 2].order[i / 2].carried = (slot[i % 2].order[i / 2].carried -> OUTDATED : 0) }
    slot[1 - s].state = (slot[1 - s].state -> OUTDATED : 0);
    slot[s].state = LATEST;
    written(s)
}

inline takeEffect(s, what, since, brought, itsKeys) {
    printf("%e of catalog %d takes effect in slot %d\n", what, since, s);
    assert(what == ADOPT || !(routed && s == home)); /* A late order stops nothing. */
    slot[s].fence = max(slot[s].fence, since);
#ifdef FOLLOWS
    slot[s].unordered = (what == STOP && slot[s].deploying && slot[s].trial != APPLIED && slot[s].trial != FAILED -> slot[s].deploying : slot[s].unordered);
#endif
#ifndef WITHOUT_ENDING_A_DEPLOY_AT_A_STOP
    if
    :: what != ADOPT -> endDeploy(s)
    :: else
    fi;
#endif
    if
    :: what == STOP -> slot[s].running = false
    :: what == DROP -> slot[s].running = false; slot[s].state = 0; slot[s].keys = 0; slot[s].ownKeys = 0; slot[s].unordered = 0
    :: what == ADOPT -> slot[s].state = brought; slot[s].keys = itsKeys & 15; slot[s].ownKeys = itsKeys & 15; slot[s].unordered = itsKeys >> 4
    fi
}

inline setOrder(s, n, what, since, brought, itsKeys) {
    slot[s].order[n].kind = what; slot[s].order[n].v = since; slot[s].order[n].carried = brought; slot[s].order[n].keys = itsKeys
}

inline carryOut(s, which) {
    takeEffect(s, slot[s].order[which].kind, slot[s].order[which].v, slot[s].order[which].carried, slot[s].order[which].keys);
    setOrder(s, which, slot[s].order[1].kind, slot[s].order[1].v, slot[s].order[1].carried, slot[s].order[1].keys);
    setOrder(s, 1, 0, 0, 0, 0);
    slot[s].orders--
}

inline carryOutAll(s) {
    do
    :: slot[s].orders > 0 -> carryOut(s, 0)
    :: else -> break
    od
}

inline request(s, v, itsOffset) {
    above = max(slot[s].generation, itsOffset + slot[s].claims);
    printf("slot %d runs the app at generation %d, by a route of catalog %d\n", s, above, v);
    assert(!slot[1 - s].running && slot[s].state == LATEST && (!slot[s].unheard || slot[s].ownCopy == LATEST));
    assert(above > lastGeneration || above == lastGeneration && s == lastSlot && slot[s].claims == lastClaims);
    assert(hasConfirmedKeys(slot[s].trial == TRYING -> slot[s].deploying : slot[s].ownKeys));
    slot[s].running = true;
    lastGeneration = above; lastSlot = s; lastClaims = slot[s].claims
}

/* The boxes that own one slot, one after another. */
proctype Owners(bit s) {
end:
    do
    :: d_step {
        slot[s].owned ->
        for (i : 1 .. version) {
            if
            :: rowAt[i] == s && admits(s, i) -> request(s, i, offsetAt[i])
            :: else
            fi
        }
        skip
    }
    :: d_step {
        slot[s].owned && slot[s].inBeat ->
        printf("the heir of slot %d wakes what was busy\n", s);
        if
        :: admitsWake(s) -> request(s, slot[s].inBeat, offsetInBeat(s))
        :: else
        fi;
        slot[s].inBeat = 0
    }
    :: d_step {
        canWrite(s) && slot[s].defining ->
        printf("the owner of slot %d takes the definition up, and answers\n", s);
        slot[s].ownKeys = (slot[s].trial == APPLIED -> slot[s].deploying : slot[s].keys); slot[s].defining = false; written(s); skip
        }
    :: d_step {
        slot[s].owned && slot[s].deploying && !slot[s].trial && !waits(s, STOP) && !waits(s, DROP) ->
        printf("slot %d tries a deploy\n", s);
        slot[s].trial = TRYING; slot[s].ownKeys = slot[s].keys; request(s, 0, slot[s].deployOffset)
        }
    :: d_step { slot[s].trial == TRYING -> slot[s].trial = APPLIED; slot[s].ownKeys = slot[s].deploying; printf("it is ready\n") }
    :: d_step { slot[s].trial == TRYING -> slot[s].trial = FAILED; slot[s].running = false; printf("it fails\n") }
    :: d_step { canWrite(s) && (slot[s].trial == APPLIED || slot[s].trial == FAILED) -> endDeploy(s); written(s); skip }
    :: d_step { mayCommit(s) || slot[s].lateCommit -> save(s); skip }
    :: d_step {
        canWrite(s) && slot[s].orders > 0 ->
        slot[s].unheard = slot[s].order[0].kind == ADOPT;
#ifdef WITHOUT_STARTING_FROM_A_WAITING_ADOPT
        slot[s].ownCopy = (slot[s].unheard -> slot[s].state : 0);
#else
        slot[s].ownCopy = slot[s].order[0].carried;
#endif
        carryOut(s, 0); written(s); skip
    }
    :: d_step { slot[s].unheard -> slot[s].unheard = false; slot[s].ownCopy = 0; printf("slot %d hears that its write landed\n", s) }
#ifdef WITHOUT_ORDERS_IN_TURN
    :: d_step { canWrite(s) && slot[s].order[1].kind == ADOPT -> carryOut(s, 1); written(s); skip }
#endif
    :: d_step {
        canWrite(s) && slot[s].fence > 0 && folds < FOLDS ->
        folds++; written(s); slot[s].folded = fenceOf(s); slot[s].fence = 0;
        printf("slot %d folds the app's fence\n", s)
        }
    :: d_step {
        canWrite(s) && slot[s].folded < version && folds < FOLDS ->
        folds++; written(s); slot[s].folded = version;
        printf("slot %d folds a neighbour's later fence\n", s)
        }
    :: d_step {
        canWrite(s) && seals < SEALS ->
        /* Its last beat may be from before the app stopped. */
#ifndef NO_BEATS
        for (i : 1 .. version) { slot[s].inBeat = (routeAt[i] == s -> i : slot[s].inBeat) }
#endif
        seals++; slot[s].lateCommit = mayCommit(s); slot[s].owned = false; slot[s].running = false; slot[s].trial = 0;
        printf("the owner of slot %d is sealed\n", s)
        }
    :: d_step {
        !slot[s].owned ->
        printf("slot %d is claimed\n", s);
        carryOutAll(s); endDeploy(s); slot[s].defining = false; slot[s].ownKeys = slot[s].keys;
        written(s); slot[s].owned = true; slot[s].claims++; slot[s].generation++
        }
    od
}

inline begin(what, where) {
    me.next = READ; me.kind = what; me.at = where
}

inline forget() {
    begin(0, 0);
    me.next = 0; me.row = 0; me.v = 0; me.from = 0; me.carried = 0; me.keys = 0; me.generation = 0; me.claims = 0
}

inline noteGeneration() {
    me.generation = there.generation; me.claims = there.claims
}

inline orderDone() {
    printf("operator %d finds %e done in slot %d\n", o, me.kind, me.at);
    me.carried = 0; me.keys = 0;
    if
    :: me.kind == STOP ->
#ifndef WITHOUT_THE_GENERATION_AFTER_THE_STOP
        noteGeneration();
#endif
        me.next = FETCH
#ifndef WITHOUT_DROPPING_IN_BOTH_SLOTS
    :: me.row == DELETING && me.at == me.from && twoSlots -> begin(DROP, 1 - me.from)
#endif
    :: else -> begin(0, 0); me.next = COMMIT
    fi
}

/* Idle operators are all alike, so the first of them takes the next job. */
#define isNext (!me.next && (o == 0 || operator[max(o, 1) - 1].next))

proctype Operators(byte o) {
end:
    do
    :: d_step {
        isNext && status != LIVE && status != GONE ->
        me.row = status; me.v = version; me.from = home;
        if
        :: status == MOVING -> begin(STOP, home)
#ifdef WITHOUT_THE_GENERATION_AFTER_THE_STOP
            noteGeneration()
#endif
        :: status == MOVED -> begin(DROP, 1 - home)
        :: status == DELETING -> begin(DROP, home)
        fi;
        printf("operator %d reads catalog %d\n", o, version)
        }
    :: d_step {
        me.next == READ ->
        printf("operator %d reads slot %d\n", o, me.at);
        if
        :: mineWaits -> me.next = WATCH
#ifdef WITHOUT_SEEING_THE_ORDER
        :: !mineWaits && fenceOf(me.at) >= me.v -> orderDone()
#endif
        :: else -> me.next = AFTER_READING
        fi
        }
    :: d_step { me.next == CHECK && version == me.v -> me.next = PLACE; printf("operator %d finds the row unchanged\n", o) }
    :: d_step {
        me.next == PLACE && there.orders < WAITING ->
        printf("operator %d places %e of catalog %d in slot %d\n", o, me.kind, me.v, me.at);
        above = there.orders;
        setOrder(me.at, above, me.kind, me.v, me.carried, me.keys); there.orders++; written(me.at); me.next = WATCH
        }
    :: d_step {
        me.next == PLACE && !there.owned ->
#ifndef WITHOUT_FINISHING_WAITING_ORDERS
        carryOutAll(me.at);
#endif
        takeEffect(me.at, me.kind, me.v, me.carried, me.keys); written(me.at); orderDone()
        }
    :: d_step {
        me.next == WATCH && !mineWaits ->
        if
        :: there.fence >= me.v -> orderDone()
        :: else -> me.next = READ
        fi
        }
#ifdef WITHOUT_WAITING_FOR_THE_OWNER
    :: d_step { me.next == WATCH -> orderDone() }
#endif
    :: d_step {
        me.next == FETCH ->
        printf("operator %d reads the state\n", o);
#ifndef WITHOUT_CARRYING_THE_DEFINITION
        me.keys = there.keys | there.unordered << 4;
#endif
        me.carried = there.state; begin(ADOPT, 1 - me.from)
        }
#ifdef WITHOUT_THE_STATE_BEFORE_THE_ROW
    :: d_step { me.next == PLACE && me.kind == ADOPT -> me.carried = slot[me.from].state; printf("operator %d reads the state\n", o) }
#endif
    :: d_step {
        me.next == COMMIT && sameRow ->
        if
        :: status == MOVING ->
            /* The latest count of claims gives the lowest offset that any read could. */
            above = max(me.generation, offset + me.claims) + 1;
            home = 1 - home;
            offset = max(above, slot[home].claims) - slot[home].claims;
            publish(MOVED)
        :: status == MOVED -> publish(LIVE)
        :: status == DELETING -> publish(GONE)
        fi;
        forget()
        }
    :: d_step { me.next -> forget() } /* It dies, or finds that the row has changed. */
    od
}

#define command editor[e]
#define target slot[command.at]

#ifdef WITHOUT_THE_FENCE_FOR_EDITS
#define isStillThere true
#else
#define isStillThere (fenceOf(command.at) <= command.v)
#endif

#if defined(WITHOUT_EDITING_AFTER_AN_ADOPT)
#define isFree (!target.deploying)
#elif defined(WITHOUT_EDITING_AFTER_A_DEPLOY)
#define isFree (!waits(command.at, ADOPT))
#elif defined(WITHOUT_EDITING_AFTER_A_FOLLOWING_DEPLOY)
#define isFree (!waits(command.at, ADOPT) && !target.deploying)
#else
#define isFree (!waits(command.at, ADOPT) && !target.deploying && !target.unordered)
#endif

#ifdef WITHOUT_THE_OWNERS_ANSWER_TO_AN_EDIT
#define isAnswered (!command.deploys || !target.deploying)
#else
#define isAnswered (command.deploys -> !target.deploying : !target.defining)
#endif

/* DefinitionChange. It begins again until the slot that it wrote to shows its key. */
proctype Editors(byte e) {
    if
    :: command.deploys = true
    :: skip
    fi;
end:
    do
    :: d_step {
        !command.next && status == LIVE ->
        command.next = READ; command.v = version; command.at = home;
        printf("command %d reads catalog %d\n", e, version)
        }
    :: d_step {
        command.next == READ ->
        printf("command %d reads slot %d\n", e, command.at);
        command.next = (isStillThere && isFree && (target.owned || !command.deploys) -> PLACE : 0);
        command.keys = (command.next -> target.keys | 1 << e : 0)
        }
    :: d_step {
        command.next == READ && isStillThere && !waits(command.at, ADOPT) && target.unordered ->
        printf("command %d finds a deploy with no order in slot %d\n", e, command.at);
        command.next = PLACE; command.keys = 0
        }
    :: d_step {
        command.next == PLACE && !command.keys && target.owned ->
        printf("command %d orders it again\n", e);
        target.deploying = target.unordered; target.deployOffset = offsetAt[command.v]; target.unordered = 0;
        written(command.at); command.next = 0
        }
    :: d_step {
        command.next == PLACE && !command.keys ->
        printf("command %d ends it\n", e);
        target.unordered = 0; written(command.at); command.next = 0
        }
    :: d_step {
        command.next == PLACE && command.keys ->
        printf("command %d places its edit\n", e);
        if
        :: command.deploys ->
#ifndef WITHOUT_THE_OFFSET_IN_THE_DEPLOY
            target.deployOffset = offsetAt[command.v];
#endif
            target.deploying = command.keys
        :: else -> target.keys = command.keys; target.defining = target.owned
        fi;
        written(command.at); command.keys = 0; command.next = WATCH
        }
    :: d_step {
        command.next == WATCH && isAnswered ->
        command.next = (target.keys & 1 << e -> DONE : 0);
        confirmedKeys = confirmedKeys | (command.next -> 1 << e : 0);
        printf("command %d is confirmed: %d\n", e, command.next == DONE);
        command.v = 0; command.at = 0
        }
    od
}

#define sound ((deleted || slot[home].state == LATEST && hasConfirmedKeys(slot[home].keys)) && (status != GONE || holdsNothing(0) && holdsNothing(1)))

/* A backup finds the app's slot in any older catalog, and then reads the binding. It never finds the app empty. */
inline readByEachCatalog() {
    for (i : 1 .. version) {
        named = (routeAt[i] == NOWHERE -> named : routeAt[i]);
#ifdef WITHOUT_THE_FENCE_FOR_READERS
        assert(deleted || slot[named].state)
#else
        assert(deleted || slot[named].state || fenceOf(named) > i)
#endif
    }
}

init {
    atomic {
        routeAt[1] = 0;
        slot[0].state = LATEST; slot[0].generation = 3; slot[1].generation = 1;
        for (i : 0 .. 1) { slot[i].owned = true; run Owners(i) }
        for (i : 0 .. OPERATORS - 1) { run Operators(i) }
#if EDITS
        for (i : 0 .. EDITS - 1) { run Editors(i) }
#endif
    }
end:
    do
    :: d_step { status == LIVE && moves < MOVES -> moves++; publish(MOVING) }
    :: d_step { DELETES && !deleted -> twoSlots = status != LIVE; publish(DELETING) }
    :: d_step { (status == MOVING || status == MOVED) && raises < RAISES -> raises++; publish(status) }
    :: d_step { readByEachCatalog(); assert(sound) }
    od
}
