# 4123: A link delivers an awaited request, or says that it may not have

## The problem

Links were allowed to drop any request, and timers guessed which ones they had ([4122](4122-lost-requests-were-sent-again-at-a-trickle.md)). A quick guess sends copies into an overloaded network, and a slow one leaves guests waiting.
The guess that did the harm dates from before [reminders](3440-reminders-in-place-of-copies.md), when each repetition was a whole copy.

## The design

1. **One queue for each link** holds what the link cannot take yet, whether it is full, stalled or still without a format. Only what nobody awaits is ever dropped from it. What is awaited is in its task's budget, and shares its payload with the call.
2. **That queue is a map by id.** So the oldest request goes first, and each waits once. A liar that reads nothing and refuses everything cannot make it grow, and no reminder waits behind its own request.
3. **A link's end is noted, whatever its reason.** When its successor is up, the driver sends a reminder for each of that server's requests. The server says which are lost, and only those cross again.
4. **A reminder follows its request's link,** also if that went by the other lane because its own was away. It used to take the usual lane, where the server called the request lost.
5. **The timers remain for what a server swallows.** A silent server is reminded only of its latest request, and its answer releases all others together. No timer was added, and the guess's was deleted.
6. **The look for overdue calls keeps 2 µs of distance for each call.** It visits all of them, and could run every 5 ms.

## The options

None of these was built.

| option | why not |
|---|---|
| Only switch the guess off | The finder showed that it cures both scripts. But each drop still costs seconds, and reminders pile up behind a slow link. |
| Note the link of each request, and send the lost ones in full | It saves one round trip after an outage, and costs a map's entry for every request. A link that keeps failing would be given all the payloads each time. |
| Keep the queue across links | A dead server would have 32 MiB that nobody awaits kept for it. Its calls still have what is awaited. |
| No timers at all | A server that swallows one request and is correct afterwards would hold its round up for good. And a link is found silent only while something is sent on it. |
| Remind every overdue request | Simpler, but a dead rack would be sent a reminder for each of a fleet's requests every 4 s. |

## The cost

A request that finds room takes the same way as before. One that waits has its head encoded twice, since its size must be known before its format. No format changes, and servers of 0.3.0 answer reminders alike.
