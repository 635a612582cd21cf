/*
 * The sweeps for a deleted app never reach the volume of an app that has been restored.
 *
 * An app is deleted, and restored alone or with the whole fleet, in any order. The deleter, the sweepers and their deletes may each pause
 * for any time. Volumes and notes are bits, and each new one has a bit of its own.
 *
 * testing/models/check sets the size:
 *   CHANGES  how many deletions and restores there are in all
 */

byte stored = 1, doomed, inUse = 1, fresh = 2;
bool isLive = true, isHalted;
byte changes, notes, notesOwed;

inline check() {
    assert(!isLive || isHalted || (inUse & doomed) == 0)
}

inline makeAnother() {
    inUse = fresh; stored = stored | fresh; fresh = fresh << 1
}

#ifndef WITHOUT_A_NEW_VOLUME_AFTER_A_NOTE
#define MAY_REUSE (!sawNote)
#else
#define MAY_REUSE true
#endif

active proctype Operator() {
    bool sawNote;
end:
    do
    :: atomic { isLive && changes < CHANGES -> printf("the app is deleted\n"); notes = notes | 1 << changes; changes++; isLive = false }
    :: atomic { isLive && changes < CHANGES -> printf("a deletion stalls before its note\n"); notesOwed = notesOwed | 1 << changes; changes++ }
    :: atomic { changes < CHANGES -> changes++ };
        if
        :: atomic { printf("the fleet is halted for a restore\n"); isHalted = true }
        :: atomic { !isLive -> printf("the app's row is made again\n"); isLive = true; inUse = 0 }
        fi;
        sawNote = notes != 0;
        atomic {
            if
            :: MAY_REUSE && stored ->
                printf("the restore writes to a volume that is there\n");
                inUse = stored & -stored
            :: else -> printf("the restore makes a volume\n"); makeAnother()
            fi
        };
        isLive = true;
        atomic { isHalted = false; sawNote = false; check() }
    od
}

active proctype StalledDeleter() {
end:
    do
    :: atomic { notesOwed -> printf("a late note lands\n"); notes = notes | notesOwed; notesOwed = 0 }
    od
}

#ifndef WITHOUT_KEEPING_A_NOTE_FOR_OLD_VOLUMES
#define IS_SETTLED (mayDelete || (listed & ~inUse) == 0)
#else
#define IS_SETTLED true
#endif

active [2] proctype Sweeper() {
    byte note, listed;
    bool mayDelete;
end:
    do
    :: atomic { notes -> note = notes & -notes };
#ifndef WITHOUT_LISTING_BEFORE_THE_CATALOG
        listed = stored;
#endif
#ifndef WITHOUT_A_RUNNING_FLEET
        !isHalted;
#endif
        mayDelete = !isLive;
#ifdef WITHOUT_LISTING_BEFORE_THE_CATALOG
        listed = stored;
#endif
        atomic {
            if
            :: mayDelete -> printf("a sweep deletes %d\n", listed); doomed = doomed | listed; stored = stored & ~listed; check()
            :: else
            fi;
            if
            :: IS_SETTLED -> printf("the note goes\n"); notes = notes & ~note
            :: true
            fi;
            note = 0; listed = 0; mayDelete = false
        }
    od
}
