# Tests that failed only now and then

## A log lags the replies

CI refused 54ab9c4b for one line of `ContainerImagesIT`. The test got `app-failed` from the edge, read the box's log at once, and found no reason there.
A node hands its lines to another thread, so that a blocked log cannot hold up a beat. On a busy machine the reply can come first.

To find the whole kind, a scratch build slept for 400 ms before each burst of lines. That test then failed, with two more of its class. Every test that expects a line now waits for it.
With the same sleep, the whole `process` tier then passed but for `LibraryIT`, which wanted the last line of a JVM that halts. A halt cannot wait, so a test with its own clock now checks that line.

## A fake app outlived its sockets

`ChangesInPlaceTest.andAnAppThatAnswersNoneIsHung` once found its killed app alive when the fence was done. By the code, the fake closed its sockets first, and counted as dead only a task later.
The box takes a probe's closed connection for an answer, and could finish in between. A real process is dead before its sockets close, and now the fake is too.

## A late loop that was not late

`ContainmentTest.aLoopThatIsLateMakesOneConnectionAtATime` once saw two connections. It was not reproduced, and the code allows two causes. The second request could come two passes after the first, when the loop is prompt again.
And `parkNanos`, which made the loop late, returns at once if its thread has a permit left over. The test now forwards both requests in one pass, with a sleep between.

## Two Mavens fetched one jar

On a new machine the first `.ci/run` failed in the build: `jackson-databind`'s jar was empty. The build and the lint run side by side, each with many threads, and Maven 3.8 has all who fetch a file share one `.part` (MRESOLVER-25, MNG-7545).
With three Mavens, an empty repository and a mirror on loopback, 2 rounds of 6 failed or left an empty file. `.mvn/maven.config` now turns resuming off, which gives each fetch its own file. 30 rounds of 30 then passed.
