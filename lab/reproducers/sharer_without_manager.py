"""The manager dies just after it has detached a sharer, so the close of the log has begun and cannot end.

The remaining sharer may wait, but gets no error, and goes on by itself once a manager runs. After that it needs none.
Two servers are paused only so that the manager dies before its steward has closed the log. They are back at once.
"""

from concurrent.futures import ThreadPoolExecutor, wait

from rig import Cluster, Nbd, say, verdict

OLD, WAITING, NEW = (letter * 4096 for letter in (b"A", b"B", b"C"))

with ThreadPoolExecutor() as pool, Cluster(gateways=2) as cluster:
    cluster.sh("volume", "create", "shared", "--size", "4M")
    uri, _ = [cluster.attach("shared", gateway, "--mode", "shared") for gateway in (0, 1)]
    reader, writer = Nbd(uri, timeout=120), Nbd(uri, timeout=120)
    assert writer.write(0, OLD) == 0
    cluster.sh("status", "--wait-ok", "120")

    cluster.pause("s4", "s5")
    cluster.sh("volume", "detach", "shared", "--node", "g1")
    read = pool.submit(reader.read, 0, 4096)
    wait([read], 10)
    cluster.kill("manager")
    cluster.resume("s4", "s5")
    say("g1 is detached, the manager is dead, and every server is up")

    calls = [read, pool.submit(writer.write, 4096, WAITING)]
    say(len(wait(calls, 20).not_done), "calls wait for a manager")
    cluster.start("manager")
    if wait(calls, 60).not_done:
        verdict(True, "the remaining sharer still waits, although a manager runs")
    if [call.result() for call in calls] != [OLD, 0]:
        verdict(True, "the remaining sharer has got an error or a wrong answer")

    cluster.kill("manager")
    is_served = writer.write(0, NEW) == 0 and reader.read(0, 8192) == NEW + WAITING
    verdict(not is_served, "the remaining sharer fails without a manager")
