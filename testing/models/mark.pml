/*
 * The store takes a volume's head back to any earlier version, and its owner dies. No heir serves a head that lacks a save of which the app's
 * record, a beat or a surviving edge has told. Nor does the heir's own heir, which hears from neither. No sound head is refused.
 *
 * A witness may also come back from its disk after the heir has opened the volume, and has saved on top of it. From then on neither that
 * heir nor the next serves a head that lacks the witness's save. The heir's own marks may come back to it too. The app may have moved on
 * meanwhile, and the head then tells its next owner what the first heir found.
 *
 * testing/models/check sets the size:
 *   SAVES  the highest mark
 */

byte head = 1, acknowledged = 1;
byte recorded = 1, told, remembered;
byte held = 1;                  /* the saves that the head has */
byte owed = 1;                  /* those of which anybody that survives has been told */
byte onDisk;                    /* the mark that a witness which is away has kept */
bool wentBack;

#define FORKED 255

#define max(a, b) (a > b -> a : b)

inline open(floor) {
    assert(head >= floor || wentBack);
    assert(head < floor || held >= owed)
}

init {
    byte heard, found;
    bool refused;
    do
    :: d_step { head == acknowledged && !wentBack && head < SAVES -> printf("the owner saves\n"); head++; held++; acknowledged++ }
    :: d_step { printf("its mark is recorded\n"); recorded = acknowledged; owed = acknowledged }
    :: d_step {
        printf("a beat lands\n"); owed = acknowledged;
#ifndef WITHOUT_MARKS_IN_BEATS
        told = acknowledged
#endif
    }
    :: d_step {
        printf("a reply passes an edge\n"); owed = acknowledged;
#ifndef WITHOUT_MARKS_IN_REPLIES
        remembered = acknowledged
#endif
    }
    :: d_step { printf("a witness keeps the mark on its disk\n"); onDisk = acknowledged }
    :: d_step { head > 1 -> printf("the head goes back\n"); head--; held--; wentBack = true }
    :: printf("the owner dies\n"); break
    od;
    atomic {
        printf("an heir opens it\n");
        heard = max(recorded, max(told, remembered));
        open(heard);
        refused = head < heard;
        found = head;
#ifndef WITHOUT_RECORDING_A_TOLD_MARK
        recorded = (head < heard -> heard : recorded)
#endif
    };
    if
    :: !refused ->
        head++;
        do
        :: d_step { head <= SAVES -> printf("the heir saves\n"); head++ }
        :: d_step {
            printf("the heir hears of its own save\n");
#ifdef WITHOUT_SKIPPING_OWN_MARKS
            assert(head <= found || wentBack)
#endif
        }
        :: break
        od;
        if
        :: d_step {
            printf("the app moves on\n");
#ifdef WITHOUT_THE_LINEAGE
            found = head;
#endif
            head++
        }
        :: true
        fi;
        atomic {
            printf("the witness comes back\n");
            owed = max(owed, onDisk);
#ifndef WITHOUT_COMPARING_A_LATE_MARK
            refused = onDisk > found;
#endif
            assert((refused -> wentBack : held >= owed));
#ifdef WITHOUT_RECORDING_A_FORK
            recorded = (refused -> onDisk : recorded)
#else
            recorded = (refused -> FORKED : recorded)
#endif
        }
    :: else
    fi;
    if
    :: d_step {
        printf("a restore takes the volume back\n");
#ifdef WITHOUT_TAKING_BACK_AT_THE_SAME_MARK
        head++
#endif
    }
    :: true
    fi;
    atomic { printf("the next heir opens it\n"); open(recorded) }
}
