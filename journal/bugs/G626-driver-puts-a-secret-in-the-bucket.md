# G626: a driver's output put a secret in the bucket

**Found by** an independent test (`driver-puts-a-secret-in-the-bucket`). It is [G589's](G589-library-stores-a-secret-in-the-clear.md) mistake in another place.

**How it showed.** A driver did not redirect its app's output, whose first line had a database's URL. The password reached the bucket, `apps show` and the deploy's error.

**Cause.** A first line that was no address was quoted in the run's ending.

**Fix.** The ending and the log quote the line only if it is an address of the machine. The other endings were read: none quotes the output of a program that is given secrets.

**Cost.** A driver's author no longer sees the wrong line.

**Test.** `GuardedDriverTest.anEndingDoesNotQuoteALineThatIsNoAddress`.
