# 2109: A detached pod hung while its gateway was down

**Found** by an independent test of the CSI driver and the gateway, by a model. The pod's write stayed in the kernel, so the pod could not be stopped.

**Cause.** The fix of 2107 believed only the gateway, since the API gave no way to tell a detached volume from a renamed one. It also weakened the manual's promise, which is now restored.

**Fix.** The API shows a volume's `serial`. When the name is refused, the bridge looks for that serial among its host's volumes. That costs one request at each staging, and one list a second while a renamed volume's requests wait.
The field was first called `id`. Schemathesis then put it into paths, as a user might, but those take names.

**What is left,** by the code: a bridge still waits for its gateway if its token has ended too, or if the volume is attached to that host again before the bridge asks.

**Test:** `a_detached_pod_hangs_while_its_gateway_is_down.py`.
