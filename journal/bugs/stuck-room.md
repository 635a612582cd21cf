# One refusal kept an app's line narrow for good

**Found by** an independent test of the edge (`stuck-room.js`), before the line was released.

**How it showed.** Neighbours filled a box for a moment, and one request of an app with an open event stream was refused. The app was restarted 15 s later, on an idle box.
Sixty long polls then went to it one at a time, and 48 of them got 503 `overloaded` after 60 s.

**Cause.** Those who have waited get half of the room that the app had at the last refusal. That figure was kept for as long as the app had any request open at the edge.

**Fix.** The figure is part of the `Ceiling`. Once that has lapsed, the share doubles every half second.

**Also tried.** Dropping the limit when the ceiling lapses. The whole window then went at once every 3 s: 2,744 sends for 1,000 visitors, where the test allows 1,100.

**Cost.** A backlog that lasts tries the box's limit every few seconds, and newcomers may be refused just then.

**Test.** `LineTest.oneRefusalDoesNotKeepALineNarrow`.
