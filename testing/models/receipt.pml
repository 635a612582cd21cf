/*
 * The claim on a seal (rules 9 and 13). One slot. A warden signs a receipt for a seal, and may die before it writes the roster. Edges
 * deliver any receipt to any box, at any time and any number of times, and make up their own. Any box may be named as the heir.
 *
 * lease.pml and quorum.pml show that a sealed box has stopped, unless its seal says that it may be riding. That is assumed here.
 * Checked: no two boxes serve, no saved commit is lost, and no box takes a lawful claim for a bucket that went back.
 *
 *   BOXES     incarnations. 0 owns the slot and may ride, 1 is a member, and the rest join later.
 *   SEALS     how many of the first ones a warden may seal
 *   RECOVERY  1 if the fleet may be recovered once. Members' numbers then begin again.
 */
#define NOBODY 9

/* The bucket. Each change to the roster is kept as the epoch that made it, or 0. */
byte epoch = 1, floor, admissions = 2, joined = 2;
byte admitted[BOXES], dropped[BOXES], confirmed[BOXES], number[BOXES];
bool sealed[BOXES], mayRide[BOXES];
byte owner, tag, state, awaits; /* awaits has a bit for each earlier owner that may be riding */

bool receipt[BOXES];
bool riding;
byte saved;

/* Each box's own. */
byte view[BOXES], heard[BOXES]; /* heard has a bit for each member that it takes for sealed */
bool leased[BOXES], serves[BOXES];

#define BIT(i) (1 << (i))
#define BY(when, me) ((when) != 0 && (when) <= view[me])
#define LISTS(me, i) (BY(admitted[i], me) && !BY(dropped[i], me))
#define HEARD(me, i) ((heard[me] & BIT(i)) != 0)

#ifdef WITHOUT_KEEPING_THE_EPOCH
#define SEEMS_GONE(me, i) (heard[me] != 0 && admitted[i] == view[me] + 1)
#else
#define SEEMS_GONE(me, i) false
#endif
#define HAS_LEFT(me, i) (BY(dropped[i], me) || HEARD(me, i) || SEEMS_GONE(me, i))

#ifdef WITHOUT_THE_RIDE_IN_THE_RECEIPT
#define HAS_STOPPED(me, i) (BY(confirmed[i], me) || HEARD(me, i))
#else
#define HAS_STOPPED(me, i) (BY(confirmed[i], me) || (HEARD(me, i) && !mayRide[i]) || SEEMS_GONE(me, i))
#endif

#ifdef WITHOUT_A_SIGNATURE
#define ARRIVES(i) true
#else
#define ARRIVES(i) receipt[i]
#endif

#ifdef WITHOUT_THE_INCARNATION_IN_THE_RECEIPT
#define NAMES(i, member) (number[i] == number[member])
#else
#define NAMES(i, member) ((i) == (member))
#endif

#define SERVING(i) (serves[i] && (leased[i] || ((i) == 0 && riding)))

active [BOXES] proctype Box() {
  byte me = _pid, readTag = NOBODY, readOwner, readState, readAwaits, heldTag = NOBODY;
end:
  do
  :: d_step { admitted[me] != 0 && dropped[me] == 0 && view[me] < epoch -> view[me] = epoch }

  /* A beat lands, and then a read of the roster shows the box. */
  :: d_step { admitted[me] != 0 && !leased[me] && !sealed[me] ->
       leased[me] = true; view[me] = epoch;
       if :: me == 0 && heldTag == NOBODY -> heldTag = 0; serves[0] = true :: else fi;
       if :: me == 0 -> riding = false :: else fi }
  :: d_step { me < SEALS && leased[me] -> leased[me] = false; riding = riding || me == 0 }
  :: d_step { me == 0 && riding -> riding = false }

  /* A commit lands however late. */
  :: d_step { me == 0 && heldTag == tag && saved == 0 -> tag++; heldTag = tag; state++; saved = state }

  /* It finds that its slot has another owner, and halts the fleet if it is surely alive. */
  :: d_step { heldTag != NOBODY && owner != me && dropped[me] == 0 ->
#ifdef WITHOUT_A_LOOK_AT_ITS_OWN_BEAT
       assert(false)
#else
       assert(sealed[me])
#endif
     }

  :: d_step { me != 0 && leased[me] && heldTag == NOBODY && readTag != tag ->
       readTag = tag; readOwner = owner; readState = state; readAwaits = awaits }
  :: d_step { readTag != NOBODY && readOwner != NOBODY && LISTS(me, readOwner) && !HEARD(me, readOwner) &&
              ((ARRIVES(0) && NAMES(0, readOwner)) || (ARRIVES(1) && NAMES(1, readOwner))) ->
       heard[me] = heard[me] | BIT(readOwner) }

  /* A claim lands however late too. */
  :: d_step { readTag != NOBODY && (readOwner == NOBODY || HAS_LEFT(me, readOwner)) ->
       if
#ifdef WITHOUT_A_CONDITIONAL_CLAIM
       :: true ->
#else
       :: readTag == tag ->
#endif
          if :: readOwner != NOBODY && !HAS_STOPPED(me, readOwner) -> readAwaits = readAwaits | BIT(readOwner) :: else fi;
          tag++; heldTag = tag; owner = me; state = readState; awaits = readAwaits;
          assert(state == saved)
       :: else -> readAwaits = 0
       fi;
       readTag = NOBODY; readOwner = 0; readState = 0 }
  :: d_step { heldTag != NOBODY && !serves[me] && (readAwaits == 0 || (readAwaits == BIT(0) && HAS_STOPPED(me, 0))) ->
       serves[me] = true; readAwaits = 0 }
  od
}

active [SEALS] proctype Warden() {
  byte box = _pid - BOXES;
end:
  do
  :: d_step { admitted[box] != 0 && !leased[box] && !sealed[box] -> sealed[box] = true; mayRide[box] = box == 0 && riding }
#ifdef WITHOUT_THE_SEALS_VERDICT
  :: d_step { !leased[box] && !receipt[box] -> receipt[box] = true }
#else
  :: d_step { sealed[box] && !receipt[box] -> receipt[box] = true }
#endif
  :: d_step { sealed[box] && dropped[box] == 0 -> epoch++; dropped[box] = epoch; confirmed[box] = (mayRide[box] -> 0 : epoch) }
  :: d_step { dropped[box] != 0 && confirmed[box] == 0 && !riding -> epoch++; confirmed[box] = epoch }
  od
}

active proctype Fleet() {
  byte i;
  d_step { admitted[0] = 1; admitted[1] = 1; number[0] = 1; number[1] = 2 };
end:
  do
  :: d_step { joined < BOXES && (!RECOVERY || floor != 0) ->
       epoch++; admissions++; admitted[joined] = epoch; number[joined] = admissions; joined++ }

  /* `recover` seals every member, waits until none serves or rides, and releases the slot. */
  :: d_step { RECOVERY && floor == 0 ->
       epoch++; floor = epoch; admissions = 0; riding = false; tag++; owner = NOBODY; awaits = 0;
       for (i : 0 .. 1) {
         leased[i] = false; sealed[i] = true;
         dropped[i] = (dropped[i] == 0 -> epoch : dropped[i]);
         confirmed[i] = (confirmed[i] == 0 -> epoch : confirmed[i])
       };
       i = 0 }
  :: assert(SERVING(0) + SERVING(1) + SERVING(2) + (BOXES > 3 && SERVING(BOXES - 1)) <= 1)
  od
}
