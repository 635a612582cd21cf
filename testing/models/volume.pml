/*
 * A volume is one head and immutable objects. No confirmed save is lost, whatever the head names can be read, no save lands after a
 * later opening, and nobody takes a collected object for a lost one.
 *
 * Owners open the volume in any order, with any generations, and by a head that they read any time before. They add and drop objects,
 * take, drop and restore a snapshot, and save. There is no lease, so every owner may be a paused one, and may never learn what became
 * of its put. A reader goes by any older head.
 *
 * The bucket and the collector do their worst. An object is stored only at the moment when its owner hears so. Every head has a collector,
 * and a delete may land at any later time, so no head may ever name an object that anybody has set out to delete.
 *
 * Sets of objects are bit masks, in which a later object has a higher bit. The manifest's base and a snapshot's list are folded into the head.
 *
 * testing/models/check sets the size:
 *   OWNERS   how many open the volume
 *   OBJECTS  how many each may add
 *   SAVES    how many saves are tried in all
 *   READER   1 if there is a reader
 *   EDITOR   defined if there is an operator, who takes a snapshot, restores one or imports, by one put on any older head
 */

#ifdef EDITOR
#define ALL         8
#else
#define ALL         (OWNERS * OBJECTS)
#endif
#define STAGED      128         /* the operator's upload */
#define bit(n)      (1 << (n))
#define below(n)    (bit(n) - 1)
#define named(h)    (h.live | h.snapshot)

typedef Head {
    byte tag;                   /* follows the body, as an ETag does */
    byte generation, opening;
    byte next;                  /* the opener's next object */
    byte live, snapshot, carried;
    byte saves                  /* the saves that led to it */
}
Head head;

mtype = { idle, asking, open, sent, ended };

typedef Owner {
    mtype phase = idle;
    byte generation;
    byte expects;               /* the tag of the last head that it read or had acknowledged */
    Head draft;
    byte unsent;
    byte dropped, garbage;      /* to delete after the next save, and after the one under way */
    byte snapshotsNext;         /* the snapshot names only objects below this */
    byte listRead;              /* the objects of the last snapshot that it has seen */
    bool landed
}
Owner owner[OWNERS];

byte stored, doomed;            /* objects whose put has landed; whose delete has been sent */
byte made;
byte confirmed, saves;
byte highest;                   /* of the generations that have opened it */

/* The operator */
byte stagedFor;                 /* the opening that its upload belongs to */
Head edited;
byte editExpects;
bool hasRead, hasEdited;

/* The reader */
byte seenLive;
bool missed;

#define me owner[w]

inline copy(to, from) {
    to.tag = from.tag; to.generation = from.generation; to.opening = from.opening; to.next = from.next;
    to.live = from.live; to.snapshot = from.snapshot; to.carried = from.carried; to.saves = from.saves
}

#ifndef WITHOUT_READING_THE_SNAPSHOTS
#define KEPT named(head)
#else
#define KEPT head.live
#endif

#ifndef WITHOUT_SPARING_NEWER_OBJECTS
#define JUDGED (below(head.next) | (stagedFor && head.opening >= stagedFor -> STAGED : 0))
#else
#define JUDGED made
#endif

inline check() {
    doomed = doomed | (JUDGED & ~KEPT);
    assert((named(head) & doomed) == 0);
    assert((confirmed & ~head.saves) == 0);
    assert((named(head) & ~(stored | head.carried)) == 0)
}

inline stop() {
    me.phase = ended; me.generation = 0; me.expects = 0; me.unsent = 0; me.dropped = 0; me.garbage = 0;
    me.snapshotsNext = 0; me.listRead = 0; me.landed = false;
    me.draft.tag = 0; me.draft.generation = 0; me.draft.opening = 0; me.draft.next = 0;
    me.draft.live = 0; me.draft.snapshot = 0; me.draft.carried = 0; me.draft.saves = 0
}

inline drop(objects) {
    me.draft.live = me.draft.live & ~(objects);
#ifndef WITHOUT_SPARING_A_SNAPSHOTS_OBJECTS
    me.dropped = me.dropped | ((objects) & ~(below(me.snapshotsNext) | (me.snapshotsNext -> STAGED : 0)))
#else
    me.dropped = me.dropped | (objects)
#endif
}

#ifndef WITHOUT_A_CONDITIONAL_OPENING
#define MAY_OPEN (head.tag == me.expects)
#else
#define MAY_OPEN true
#endif

#ifndef WITHOUT_A_CONDITIONAL_SAVE
#define MAY_SAVE (head.tag == me.expects)
#else
#define MAY_SAVE true
#endif

#ifndef WITHOUT_COMPARING_THE_HEADS_BODY
#define IS_MINE (head.tag == me.draft.tag)
#else
#define IS_MINE (head.tag != me.expects)
#endif

#ifndef WITHOUT_A_LISTED_SNAPSHOT
#define MAY_RESTORE (me.listRead == me.draft.snapshot)
#else
#define MAY_RESTORE true
#endif

#ifndef WITHOUT_A_READ_AFTER_THE_MISS
#define STILL_NEEDED (head.live == seenLive)
#else
#define STILL_NEEDED (seenLive != 0)
#endif

proctype Opener(byte w) {
    byte o;
end:
    do
    :: atomic {
        me.phase == idle ->
        if :: me.generation = 1 :: me.generation = 2 fi;
        printf("owner %d reads the head, for generation %d\n", w, me.generation);
        if
#ifndef WITHOUT_REFUSING_A_HIGHER_GENERATION
        :: head.generation > me.generation -> stop()
#endif
        :: else ->
            copy(me.draft, head);
            me.expects = head.tag;
            me.draft.generation = me.generation;
            me.draft.next = head.opening * OBJECTS;
            me.draft.opening++;
#ifndef WITHOUT_THE_OPENERS_TOKEN
            me.draft.tag = 16 + w;
#else
            me.draft.tag = 32 + 4 * me.draft.opening + me.generation;
#endif
            me.generation = 0;
            me.phase = asking
        fi
    }
    :: d_step {
        me.phase == asking && !me.landed && MAY_OPEN ->
        printf("owner %d's opening lands\n", w);
        assert(me.draft.generation >= highest);
        highest = me.draft.generation;
#ifndef WITHOUT_OPENING_BY_A_WRITE
        copy(head, me.draft);
#else
        me.draft.tag = head.tag;
#endif
        me.landed = true;
        check()
    }
    :: d_step {
        me.phase == asking && (me.landed || IS_MINE) ->
        printf("owner %d has the volume open\n", w);
        me.phase = open; me.landed = false; me.expects = me.draft.tag;
        me.listRead = me.draft.snapshot;
        me.snapshotsNext = (me.draft.snapshot -> me.draft.next : 0);
#ifndef WITHOUT_UPLOADING_WHAT_WAS_CARRIED
        me.unsent = me.draft.carried;
#endif
        me.draft.carried = 0
    }

    /* Nobody else sees a change until it is saved, so a save and the changes before it are one step. */
    :: atomic {
        me.phase == open && saves < SAVES ->
        select(o : 0 .. ALL - 1);
        if
        :: me.draft.live & bit(o) -> printf("owner %d drops object %d\n", w, o); drop(bit(o))
        :: true
        fi;
        if
        :: me.draft.next < me.draft.opening * OBJECTS ->
            printf("owner %d adds object %d\n", w, me.draft.next);
            assert(!(made & bit(me.draft.next)));       /* a name has one body */
            made = made | bit(me.draft.next);
            me.draft.live = me.draft.live | bit(me.draft.next);
            me.unsent = me.unsent | bit(me.draft.next);
            me.draft.next++
        :: true
        fi;
        if
        :: !me.draft.snapshot && me.draft.live ->
            printf("owner %d takes a snapshot\n", w);
            me.draft.snapshot = me.draft.live; me.listRead = me.draft.live; me.snapshotsNext = me.draft.next
        :: me.draft.snapshot ->
            printf("owner %d drops the snapshot\n", w);
            me.draft.snapshot = 0; me.snapshotsNext = 0
        :: me.listRead && MAY_RESTORE ->
            printf("owner %d restores a snapshot\n", w);
            o = me.draft.live & ~me.listRead;
            drop(o);
            me.draft.live = me.listRead
        :: true
        fi;
        if
        :: me.unsent -> printf("owner %d has put its objects\n", w); stored = stored | me.unsent; me.unsent = 0
        :: true
        fi;
        o = 0;
        printf("owner %d sends save %d\n", w, saves);
        me.draft.saves = me.draft.saves | bit(saves);
        saves++;
        me.draft.tag = saves;
        me.garbage = me.dropped; me.dropped = 0;
#ifndef WITHOUT_CARRYING_UNSENT_OBJECTS
        me.draft.carried = me.unsent & ~me.garbage;
#endif
#ifdef WITHOUT_A_SAVE_BEFORE_DELETING
        doomed = doomed | me.garbage;
        check();
#endif
        me.phase = sent
    }
    :: d_step {
        me.phase == sent && !me.landed && MAY_SAVE ->
        printf("owner %d's save lands\n", w);
        assert(me.draft.generation == highest && me.draft.opening >= head.opening);
        copy(head, me.draft);
        me.landed = true;
        check()
    }
    :: d_step {
        me.phase == sent && (me.landed || IS_MINE) ->
        printf("owner %d confirms its save\n", w);
        confirmed = confirmed | me.draft.saves;
        doomed = doomed | me.garbage;
        me.unsent = me.unsent & ~me.garbage;
        me.phase = open; me.landed = false; me.expects = me.draft.tag; me.garbage = 0; me.draft.carried = 0;
        check()
    }
    :: d_step {
        (me.phase == asking || me.phase == sent) && head.tag != me.expects && head.tag != me.draft.tag ->
        printf("owner %d is refused\n", w);
        stop()
    }
    od
}

#ifndef WITHOUT_A_CONDITIONAL_EDIT
#define MAY_EDIT (head.tag == editExpects)
#else
#define MAY_EDIT true
#endif

#ifndef WITHOUT_REFUSING_AN_OVERTAKEN_UPLOAD
#define IS_AHEAD (stagedFor > head.opening)
#else
#define IS_AHEAD true
#endif

/* There is room for one snapshot, so the one that an edit takes pushes out the one that it restores. */
proctype Editor() {
end:
    do
    :: d_step {
        !stagedFor && !hasRead ->
        printf("an operator uploads\n");
        stagedFor = head.opening + 2; stored = stored | STAGED; made = made | STAGED
    }
    :: atomic {
        !hasRead ->
        hasRead = true; editExpects = head.tag;
        copy(edited, head);
        edited.tag = 48; edited.opening++; edited.snapshot = head.live;
        if
        :: head.snapshot -> printf("it sends a restore\n"); edited.live = head.snapshot
        :: stagedFor && IS_AHEAD -> printf("it sends an import\n"); edited.live = STAGED; edited.opening = stagedFor
        :: printf("it sends a snapshot\n")
        fi;
        edited.next = edited.opening * OBJECTS
    }
    :: d_step {
        hasRead && !hasEdited && MAY_EDIT ->
        printf("its edit lands\n");
        hasEdited = true;
        copy(head, edited);
        check()
    }
    od
}

init {
    byte o;
    atomic {
        for (o : 0 .. OWNERS - 1) { run Opener(o) }
#ifdef EDITOR
        run Editor();
#endif
        o = 0
    }
#if READER
end:
    do
    :: d_step { !seenLive && head.live -> printf("a reader reads the head\n"); seenLive = head.live }
    :: d_step { !missed && (seenLive & doomed) -> printf("it misses an object\n"); missed = true }
    :: d_step { missed -> printf("it asks whether that is still needed\n"); assert(!STILL_NEEDED); seenLive = 0; missed = false }
    od
#endif
}
