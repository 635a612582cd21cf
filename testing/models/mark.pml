/*
 * The store takes a volume's head back to any earlier version, and its owner dies. No heir serves a head that lacks a save of which the app's
 * record, a beat or a surviving edge has told. Nor does the heir's own heir, which hears from neither. No sound head is refused.
 *
 * testing/models/check sets the size:
 *   SAVES  the highest mark
 */

byte head = 1, acknowledged = 1;
byte recorded = 1, told, remembered;
byte held = 1;                  /* the saves that the head has */
byte owed = 1;                  /* those of which anybody that survives has been told */
bool wentBack;

#define max(a, b) (a > b -> a : b)

inline open(floor) {
    assert(head >= floor || wentBack);
    assert(head < floor || held >= owed)
}

init {
    byte heard;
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
    :: d_step { head > 1 -> printf("the head goes back\n"); head--; held--; wentBack = true }
    :: printf("the owner dies\n"); break
    od;
    atomic {
        printf("an heir opens it\n");
        heard = max(recorded, max(told, remembered));
        open(heard);
#ifndef WITHOUT_RECORDING_A_TOLD_MARK
        recorded = (head < heard -> heard : recorded)
#endif
    };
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
