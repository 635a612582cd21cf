/*
 * A move carries no volume, so none may be confirmed in the bucket that the cluster leaves.
 *
 * A mover proposes, looks for volumes, and begins by a write over its proposal. A maker, which is a box or a command, stores a first head,
 * and then confirms the volume. Either may pause anywhere, and the mover may die. The maker may never have heard of the proposal.
 *
 * testing/models/check sets the size:
 *   MOVERS  how many proposals are made in turn
 */

mtype = { none, proposed, withdrawn, begun };
mtype stage = none;
byte tag;
bool hasHead, isConfirmed, hasHeard;

inline check() {
    assert(!(isConfirmed && stage == begun))
}

active [MOVERS] proctype Mover() {
    byte mine;
    bool sawOne;
#ifdef WITHOUT_A_LOOK_AFTER_THE_PROPOSAL
    sawOne = hasHead;
#endif
end:
    d_step { stage != begun -> printf("a move is proposed\n"); stage = proposed; tag++; mine = tag };
    if :: hasHeard = true :: true fi;
#ifndef WITHOUT_A_LOOK_AFTER_THE_PROPOSAL
    sawOne = hasHead;
#endif
    d_step {
        if
        :: tag == mine -> stage = (sawOne -> withdrawn : begun); tag++; printf("the mover decides: %e\n", stage); check()
        :: else
        fi
    }
}

#if defined(WITHOUT_READING_THE_MOVE_UNASKED)
#define SEES_A_MOVE (hasHeard && (stage == proposed || stage == begun))
#elif defined(WITHOUT_YIELDING_TO_A_PROPOSAL)
#define SEES_A_MOVE (stage == begun)
#else
#define SEES_A_MOVE (stage == proposed || stage == begun)
#endif

active proctype Maker() {
    d_step { printf("a first head lands\n"); hasHead = true };
    if
    :: SEES_A_MOVE -> printf("the maker gives up\n")
    :: else -> d_step { printf("the volume is confirmed\n"); isConfirmed = true; check() }
    fi
}
