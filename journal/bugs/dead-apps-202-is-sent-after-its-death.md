# An app's 202 left after the app had died without the upload

**Found by** an independent test of the edge (`dead-apps-202-is-sent-after-its-death`).

**How it showed.** The client sent 200 MB with no error, and got a whole 202. The app had been killed after storing 20 to 37 MB.

**Cause.** The box holds the end of an early 2xx until the app has the body. When the connection closed, it let the end go, as it should for an app that turns the rest down. It did not ask whether the app had died.

**Fix.** It asks the guard, as it does for a reply that ends by closing. A death gives 502, or cuts a reply that has begun.

**Cost.** One question to the guard when an app closes on an upload that it has accepted.

**Test.** `DeliveryTest.aWithheldAnswerOfAnAppThatDiesDuringTheUploadIsNoSuccess`.
