/*
 * An owner has died, and its slot passes from heir to heir. The first heir may serve before any beat has told of its claim. The store
 * takes the binding back to the dead owner's at any moment. Beats land late, boxes are sealed, and a sealed heir may ride on.
 *
 * A claim that is served is as safe as if a beat had told of it first. That is, take a box that had served when another began to claim,
 * and that either is the member which the other asks, or had left the roster. The two never serve at once, or with one generation.
 *
 * testing/models/check sets the size:
 *   BOXES   heirs
 *   BEATS   that the first may send. Each of the others sends only that which tells of its claim.
 */

#define DEAD_OWNER 0
#define NOBODY 255
#define EACH(i) for (i : 1 .. BOXES)

/* The binding */
byte generation = 1;
bool claimed;

/* The roster: whether a box that has left had told of a claim, and those that may ride on and whose departure names the slot */
byte heir = 1, former = DEAD_OWNER;
bool reached;
bool left[BOXES + 1], leftAsHeir[BOXES + 1], forgotten[BOXES + 1], rides[BOXES + 1];

/* Each box's stored beat, and the one on its way */
typedef Beat { byte number; bool atOnce, tells }
Beat stored[BOXES + 1], sent[BOXES + 1];

mtype = { idle, asking, writing, holding, over };
mtype step[BOXES + 1];
byte asked[BOXES + 1], lastHeard[BOXES + 1], changes[BOXES + 1], own[BOXES + 1];
bool isFirst[BOXES + 1], needsNoBeat[BOXES + 1], served[BOXES + 1];

/* As bits: the riders that its claim awaits, and the boxes of which the property speaks */
byte awaits[BOXES + 1], rivals[BOXES + 1];

#define BIT(i) (1 << i)
#define RUNS(i) (served[i] && (!left[i] || rides[i]))

#ifndef WITHOUT_ONLY_THE_FIRST_HEIR
#define FIRST(i) (heir == i && former == DEAD_OWNER)
#else
#define FIRST(i) (heir == i)
#endif

#ifndef WITHOUT_OBEYING_AN_UNSETTLED_RETRACTION
#define ALLOWED(i) (stored[i].atOnce && sent[i].atOnce)
#else
#define ALLOWED(i) stored[i].atOnce
#endif

#ifndef WITHOUT_A_STORED_INTENT
#define STATED(i) ALLOWED(i)
#else
#define STATED(i) sent[i].atOnce
#endif

#if defined(WITHOUT_AWAITING_THE_FIRST_HEIR)
#define MAY_BE_UNTOLD(i) false
#elif defined(WITHOUT_AWAITING_A_FORMER_HEIR)
#define MAY_BE_UNTOLD(i) (stored[i].atOnce && FIRST(i))
#else
#define MAY_BE_UNTOLD(i) (stored[i].atOnce && (FIRST(i) || former == i || heir != i))
#endif

#ifndef WITHOUT_A_SECOND_BEAT
#define ENOUGH 2
#else
#define ENOUGH 1
#endif

#ifndef WITHOUT_SKIPPING_A_GENERATION
#define RAISE(i) (isFirst[i] -> 1 : 2)
#else
#define RAISE(i) 1
#endif

#ifndef WITHOUT_AWAITING_A_RIDING_HEIR
#define AWAITED(i) (rides[i] && (leftAsHeir[i] || former == i))
#else
#define AWAITED(i) false
#endif

active [BOXES] proctype box() {
    byte me = _pid + 1, i;
    bool free;
    d_step { step[me] = idle; stored[me].atOnce = true; sent[me].atOnce = true }
end:
    do
    :: atomic {
        !left[me] && sent[me].number == stored[me].number && (me == 1 -> sent[me].number < BEATS : step[me] == holding && sent[me].number == 0) ->
        printf("%d sends a beat\n", me); sent[me].number++; sent[me].tells = step[me] == holding;
        if :: sent[me].atOnce = true :: me == 1 -> sent[me].atOnce = false fi
    }
    :: d_step {
        !left[me] && sent[me].number > stored[me].number -> printf("the beat of %d lands\n", me);
        stored[me].number = sent[me].number; stored[me].atOnce = sent[me].atOnce; stored[me].tells = sent[me].tells
    }
    :: d_step {
        !left[me] && step[me] == idle && !claimed && !reached && heir <= me ->
        asked[me] = (heir == me -> former : heir);
        asked[me] = (asked[me] == DEAD_OWNER || left[asked[me]] -> NOBODY : asked[me]);
        printf("%d finds an orphan, and asks %d\n", me, asked[me]);
        EACH(i) {
            rivals[me] = rivals[me] | (served[i] && (i == asked[me] || left[i]) -> BIT(i) : 0)
        }
        i = 0; lastHeard[me] = NOBODY; step[me] = (asked[me] == NOBODY -> writing : asking)
    }
    :: d_step {
        !left[me] && step[me] == asking -> i = asked[me]; printf("%d reads the beat of %d\n", me, i);
        changes[me] = changes[me] + (lastHeard[me] != NOBODY && lastHeard[me] != stored[i].number -> 1 : 0);
        lastHeard[me] = stored[i].number;
        step[me] = (stored[i].tells -> over : (left[i] || !MAY_BE_UNTOLD(i) || changes[me] >= ENOUGH -> writing : asking));
        if :: step[me] != asking -> asked[me] = 0; lastHeard[me] = 0; changes[me] = 0 :: else fi;
        i = 0
    }
    :: d_step {
        !left[me] && step[me] == writing && !claimed && !reached ->
        isFirst[me] = FIRST(me); generation = generation + RAISE(me); own[me] = generation; claimed = true;
        printf("%d claims generation %d\n", me, generation);
        EACH(i) {
            awaits[me] = awaits[me] | (!isFirst[me] && AWAITED(i) -> BIT(i) : 0);
            /* No record is kept of a box that was replaced twice while it was still a member. */
            rivals[me] = rivals[me] & ~(rides[i] && forgotten[i] -> BIT(i) : 0)
        }
        i = 0; needsNoBeat[me] = isFirst[me] && STATED(me); isFirst[me] = false; step[me] = holding
    }
    :: d_step {
        !left[me] && step[me] == holding && !served[me] && (needsNoBeat[me] || stored[me].tells) ->
        free = true;
        EACH(i) { free = free && !((awaits[me] & BIT(i)) && rides[i]) }
        if
        :: free -> printf("%d serves\n", me); served[me] = true;
            EACH(i) { assert(!(rivals[me] & BIT(i)) || (!RUNS(i) && own[i] < own[me])) }
            rivals[me] = 0; awaits[me] = 0; needsNoBeat[me] = false
        :: else
        fi;
        i = 0; free = false
    }
    :: atomic {
        !left[me] && me < BOXES -> printf("%d is sealed\n", me);
        left[me] = true; leftAsHeir[me] = heir == me; reached = reached || stored[me].tells;
        step[me] = over; asked[me] = 0; lastHeard[me] = 0; changes[me] = 0; awaits[me] = 0; rivals[me] = 0;
        needsNoBeat[me] = false; sent[me].number = 0; sent[me].atOnce = false; sent[me].tells = false; stored[me].number = 0;
        if :: served[me] -> rides[me] = true :: skip fi
    }
    :: d_step { rides[me] -> printf("the ride of %d ends\n", me); rides[me] = false }
    od
}

active proctype others() {
end:
    do
    :: d_step {
        heir < BOXES -> forgotten[former] = former != DEAD_OWNER && !left[former];
#ifndef WITHOUT_KEEPING_A_SEALED_FORMER_HEIR
        leftAsHeir[former] = left[former];
#endif
        former = heir; heir++; printf("the heir is %d\n", heir)
    }
    :: d_step { claimed -> printf("the binding goes back\n"); claimed = false; generation = 1 }
    od
}
