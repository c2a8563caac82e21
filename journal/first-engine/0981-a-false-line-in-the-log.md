# 0981. N981: a gateway's log called a volume closed that it went on serving

**How it showed.** After a fence by the steward, the log said that the volume "is closed", though [the gateway hid that fence](0164-a-fence-gave-io-errors.md) and the guest kept its connections.

**Fix.** The line says that the volume was fenced, and when the gateway opens it again.

**Test.** `lab/reproducers/fence_is_a_pause.py` also reads the log. It fails without the fix and passes with it.

**Cost.** None.
