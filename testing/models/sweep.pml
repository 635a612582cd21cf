/*
 * A sweep deletes no volume that an app uses, and none that a restore has only left out.
 *
 * An app is deleted, comes back alone or with the whole fleet, and is dropped by the restore of a backup that lacks it. Its name plays no part,
 * since sweeps go by the id. Deleters and sweepers pause between any two calls, for any time, and a note may go at
 * any moment. So may a tombstone, after which the volume's first head can land again. Volumes are numbered as they are made, and a set of them is a bit mask.
 *
 * testing/models/check sets the size:
 *   CHANGES  how many deletions and restores there are in all
 */

#define bit(n) (1 << (n))
#define NONE   255

byte tag[CHANGES + 1];          /* of each volume's head */
byte made = 1, inUse;
byte buried;                    /* the heads that are tombstones, gone, or empty */
byte doomed;                    /* the volumes whose objects may be deleted at any later time */
byte unwanted;                  /* those that were there at a deletion, and have not been taken back */
bool isLive = true, isHalted;
byte floor, changes;
byte notes, notesOwed;          /* a bit for each floor */

inline check() {
    assert((doomed & ~unwanted) == 0);
    assert(!isLive || inUse == NONE || !(doomed & bit(inUse)))
}

/* The app is live, or the fleet halted, from before this until after it. */
inline takeAVolume() {
    if
    :: d_step {
#ifndef WITHOUT_PASSING_OVER_A_TOMBSTONE
        !(buried & bit(made - 1)) ->
#endif
        printf("it takes volume %d back\n", made - 1);
#ifndef WITHOUT_TAKING_BACK_BY_A_WRITE
        tag[made - 1]++;
#endif
        inUse = made - 1; unwanted = unwanted & ~bit(inUse); check()
    }
    :: d_step { printf("it makes volume %d\n", made); inUse = made; made++ }
    fi
}

active proctype Operator() {
end:
    do
    :: d_step {
        isLive && changes < CHANGES ->
        printf("the app is deleted, and a note is sent\n");
        changes++; notesOwed = notesOwed | bit(floor); isLive = false; inUse = NONE; unwanted = bit(made) - 1
    }
    :: d_step { !isLive && changes < CHANGES -> printf("the app's row is made again\n"); changes++; isLive = true };
        takeAVolume()
    :: d_step { changes < CHANGES -> printf("the fleet is halted for a restore\n"); changes++; isHalted = true };
        if
        :: takeAVolume(); isLive = true
        :: d_step { printf("the backup lacks the app\n"); isLive = false; inUse = NONE }
        fi;
        d_step { printf("the fleet runs again\n"); isHalted = false; floor++ }
    od
}

active proctype Notes() {
end:
    do
    :: d_step { notesOwed -> printf("a note lands\n"); notes = notes | notesOwed; notesOwed = 0 }
    :: d_step { notes -> printf("a note goes\n"); notes = notes & (notes - 1) }
    od
}

/* A put that expects no head. An empty head is not taken back, and its writer goes on only if the app has that volume. */
active proctype LateFirstHead() {
    byte volume;
end:
    atomic {
        buried -> select(volume : 0 .. made - 1);
        if
        :: buried & bit(volume) ->
            printf("the first head of volume %d lands after its tombstone has gone\n", volume);
#ifdef WITHOUT_AN_EMPTY_FIRST_HEAD
            buried = buried & ~bit(volume);
#endif
            tag[volume]++
        :: else
        fi;
        volume = 0
    }
}

#ifndef WITHOUT_A_RUNNING_FLEET
#define RUNS (!isHalted)
#else
#define RUNS true
#endif

#ifndef WITHOUT_THE_NOTES_FLOOR
#define IS_OF_THIS_FLEET (note == bit(floor))
#else
#define IS_OF_THIS_FLEET true
#endif

#ifndef WITHOUT_A_CONDITIONAL_TOMBSTONE
#define IS_AS_READ (tag[volume] == read)
#else
#define IS_AS_READ true
#endif

#define READ_THE_HEAD    atomic { select(volume : 0 .. made - 1); read = tag[volume]; printf("a sweep reads head %d\n", volume) }
#define READ_THE_CATALOG d_step { printf("it reads the catalog\n"); may = may && !isLive }
#define READ_THE_ROSTER  d_step { printf("it reads the roster\n"); may = may && RUNS && IS_OF_THIS_FLEET }

/* One will do, since it can repeat, and all that another could do to it is to bury a head first. */
active proctype Sweeper() {
    byte note, volume, read;
    bool may;
end:
    do
    :: atomic { notes -> if :: note = notes & -notes :: notes & (notes - 1) -> note = notes & (notes - 1); note = note & -note fi; may = true };
#if defined(WITHOUT_THE_HEAD_BEFORE_THE_CATALOG)
        READ_THE_CATALOG; READ_THE_HEAD; READ_THE_ROSTER;
#elif defined(WITHOUT_THE_ROSTER_AFTER_THE_CATALOG)
        READ_THE_HEAD; READ_THE_ROSTER; READ_THE_CATALOG;
#else
        READ_THE_HEAD; READ_THE_CATALOG; READ_THE_ROSTER;
#endif
        d_step {
            if
            :: may && IS_AS_READ ->
                printf("its tombstone lands on volume %d\n", volume);
                buried = buried | bit(volume); doomed = doomed | bit(volume); check()
            :: else
            fi;
            note = 0; volume = 0; read = 0; may = false
        }
    od
}
